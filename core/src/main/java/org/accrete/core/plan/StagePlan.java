package org.accrete.core.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * The unit that the engine runs to a fixpoint, recovers and seals: a stratum, an index build, or a
 * phase of an aggregate. A query is a series of stages, each planned when the one before has sealed
 * and its statistics are known.
 *
 * @param title for progress displays
 * @param inputs every table that a pipeline reads
 */
public record StagePlan(
    String title,
    List<Table> inputs,
    List<Store> stores,
    List<Pipeline> pipelines,
    Depth depth,
    Recovery recovery) {
  /** How many steps of the stage wait for each other, which decides the order of firing. */
  public enum Depth {
    /**
     * A few dozen at most, whatever the data. No fact improves often, so facts fire as they came.
     */
    SHALLOW,
    /** It is a recursion of unknown depth, whose best facts fire first. */
    DEEP
  }

  /** How the stage prepares for the loss of a node. */
  public enum Recovery {
    /** While it is young, doing lost work again costs less than saving it. */
    RECOMPUTE,

    /** It is checkpointed from the start. */
    CHECKPOINT,
    /** It has no recursion and runs as passes, of which only the lost node's tasks are repeated. */
    REPEAT_TASKS
  }

  public StagePlan(String title, List<Table> inputs, List<Store> stores, List<Pipeline> pipelines) {
    this(title, inputs, stores, pipelines, Depth.DEEP, Recovery.CHECKPOINT);
  }

  public Table input(long table) {
    return inputs.stream().filter(each -> each.id() == table).findAny().orElseThrow();
  }

  public StagePlan withTitle(String newTitle) {
    return new StagePlan(newTitle, inputs, stores, pipelines, depth, recovery);
  }

  public StagePlan withRecovery(Recovery other) {
    return new StagePlan(title, inputs, stores, pipelines, depth, other);
  }

  /** Whether it only moves tables' rows to their partitions, as an index build does. */
  public boolean onlyRepartitions() {
    return pipelines.stream()
            .allMatch(each ->
                each.source() instanceof Source.Scan
                    && each.steps().stream().allMatch(Step.Emit.class::isInstance))
        && stores.stream()
            .allMatch(store ->
                store
                    .seal()
                    .filter(seal -> seal.derivation() instanceof Derivation.ByIndexing)
                    .isPresent());
  }

  /**
   * Whether the pipeline does not run, since its store is {@linkplain Seal.Method#STREAMED
   * streamed}.
   */
  public boolean isStreamed(Pipeline pipeline) {
    return pipeline.steps().size() == 1
        && pipeline.steps().getFirst() instanceof Step.Emit emit
        && stores.get(emit.store()).isSealedBy(Seal.Method.STREAMED);
  }

  /** The sources of a store, if it is streamed. */
  public List<Source.Cells> streamedTo(int store) {
    return pipelines.stream()
        .filter(each -> isStreamed(each) && ((Step.Emit) each.steps().getFirst()).store() == store)
        .map(each -> (Source.Cells) each.source())
        .toList();
  }

  public List<Relabelling> relabellings() {
    return pipelines.stream()
        .flatMap(each -> each.source().relabelling().stream())
        .distinct()
        .toList();
  }

  public boolean runsAsTasks() {
    return recovery == Recovery.REPEAT_TASKS;
  }

  public boolean recursive() {
    return pipelines.stream().anyMatch(pipeline -> pipeline.source() instanceof Source.Fired);
  }

  /** The rows of the tables that it scans. */
  public long scannedRows() {
    return inputs.stream().filter(this::scans).mapToLong(table -> table.statistics().rows()).sum();
  }

  private boolean scans(Table table) {
    return pipelines.stream()
        .map(pipeline -> pipeline.source().underlying())
        .anyMatch(source -> source instanceof Source.Scan scan && scan.table() == table.id());
  }

  /** Whether every schedule ends with the same rows in its stores. */
  public boolean hasUniqueFixpoint() {
    return stores.stream()
        .noneMatch(
            store -> store.merge() == Store.Merge.LINK || store.merge() == Store.Merge.FIRST);
  }

  /** How many keys its stores and exchanges treat as hubs. */
  public int hubs() {
    Stream<Route> exchanges =
        pipelines.stream()
            .flatMap(pipeline -> pipeline.steps().stream())
            .flatMap(step ->
                step instanceof Step.Exchange(Route route) ? Stream.of(route) : Stream.empty());
    return (int)
        Stream.concat(stores.stream().map(Store::route), exchanges)
            .flatMap(route ->
                route instanceof Route.Sliced sliced ? sliced.hubs().stream() : Stream.empty())
            .distinct()
            .count();
  }
}
