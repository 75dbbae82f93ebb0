package org.accrete.compiler.planner.stage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.KeyedProbe;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/** A {@link StagePlan} being put together, with what is needed besides to explain it. */
public final class StageBuilder {
  /** Begins a part of a relation's name that is only there to tell versions apart. */
  public static final String VERSION = "~";

  private final Map<Long, Table> inputs = new TreeMap<>();
  private final Map<Long, String> inputNames = new HashMap<>();
  private final List<Store> stores = new ArrayList<>();
  private final List<Double> expectedRows = new ArrayList<>();
  private final Set<Integer> shallowStores = new HashSet<>();
  private final List<Pipeline> pipelines = new ArrayList<>();
  private final List<Names> names = new ArrayList<>();
  private StateEstimate state = StateEstimate.NOTHING;

  /** What a pipeline calls its registers, and the table it scans, which may have several names. */
  public record Names(List<String> registers, String scanned) {}

  /** A part of a name that tells it from those made for other contents. */
  public static String version(String contents) {
    return VERSION + UUID.nameUUIDFromBytes(contents.getBytes(UTF_8));
  }

  /** What people are shown of a relation's name. */
  public static String displayName(String name) {
    return name.replaceAll(
        VERSION + "[\\w-]+|^" + RelationStats.CACHED_PREFIX + "(.*\\)|[^.]*)\\.", "");
  }

  /** What a cached table holds, in a few words. */
  public static String describeCached(Table table) {
    return switch (table.derivation().orElseThrow()) {
      case Derivation.ByRules rules -> displayName(rules.relation());
      case Derivation.ByIndexing _ when table.key().isEmpty() -> "index";
      case Derivation.ByIndexing index ->
          Lists.pick(index.columns(), table.key()).stream()
              .map(column -> Integer.toString(column + 1))
              .collect(joining(", ", "index by column ", ""));
    };
  }

  int nextStore() {
    return stores.size();
  }

  public int add(Store store, double rows) {
    return add(store, rows, rows);
  }

  /** Adds a store that later stages should expect to have {@code rows}, if it grows that far. */
  int add(Store store, double rows, double reachableRows) {
    state = state.plus(store, Math.min(rows, reachableRows));
    stores.add(store);
    expectedRows.add(rows);
    return stores.size() - 1;
  }

  public void add(Pipeline pipeline, List<String> registers) {
    pipelines.add(pipeline);
    names.add(
        new Names(
            registers,
            pipeline.source().underlying() instanceof Source.Scan scan
                ? inputName(scan.table())
                : ""));
  }

  /** Says that the recursion through a store is only a few dozen steps deep, whatever the data. */
  public void markShallow(int store) {
    shallowStores.add(store);
  }

  public void read(Table table, String name) {
    inputs.put(table.id(), table);
    inputNames.put(table.id(), displayName(name));
  }

  void read(Index index) {
    read(index.table(), index.stats().name());
  }

  public List<Source> scan(RelationStats stats, List<Binding> bindings) {
    return scan(stats.name(), stats.rowSources(), bindings);
  }

  private List<Source> scan(String name, List<RelationSource> sources, List<Binding> bindings) {
    Lists.ofKind(RelationSource.OfTable.class, sources).forEach(each -> read(each.table(), name));
    return sources.stream().map(source -> source.source(bindings)).toList();
  }

  /** Adds pipelines that emit some columns of their sources as they are. */
  void copy(
      List<Type> types,
      List<Integer> columns,
      Function<List<Binding>, List<Source>> sources,
      int store) {
    copy(types, columns, sources, _ -> List.of(new Step.Emit(store, Lists.upTo(columns.size()))));
  }

  private void copy(
      List<Type> types,
      List<Integer> columns,
      Function<List<Binding>, List<Source>> sources,
      Function<Source, List<Step>> steps) {
    List<Integer> registers = Lists.upTo(columns.size());
    List<Binding> bindings =
        registers.stream().map(register -> new Binding(columns.get(register), register)).toList();
    for (Source source : sources.apply(bindings)) {
      add(
          new Pipeline(Clause.NO_RULE, types, source, steps.apply(source)),
          columns.stream().map(column -> "column " + (column + 1)).toList());
    }
  }

  public void build(Index index) {

    int store = add(storeOf(index), index.ownRows());
    List<Integer> row = Lists.upTo(index.columns().size());
    Step last =
        PartialAggregation.removesRepeatsOf(index)
            ? new Step.Accumulate(store, row)
            : new Step.Emit(store, row);
    copy(
        index.table().types(),
        index.columns(),
        bindings -> scan(index.stats().name(), index.ownRowSources(), bindings),
        _ -> List.of(last));
  }

  /** A stage with no other work has room for any index. */
  public boolean hasRoomFor(Index index, double memoryBytes) {
    return stores.isEmpty()
        || state.plus(storeOf(index), index.ownRows()).memoryBytes() <= memoryBytes;
  }

  public boolean isRecursive() {
    return pipelines.stream().anyMatch(pipeline -> pipeline.source() instanceof Source.Fired);
  }

  private static Store storeOf(Index index) {
    RelationStats stats = index.stats();
    Table table = index.table();
    Seal.Role role =
        stats.isShared()
            ? new Seal.Cached(stats.sources(), index.derivation().state())
            : new Seal.Temporary();
    return new Store(
        "index of " + displayName(stats.name()),
        table.types(),
        index.rows() * AccessPathEnumerator.MANY_REPEATS < stats.rows()
                && !PartialAggregation.removesRepeatsOf(index)
            ? Merge.SET
            : Merge.COLLECT,
        table.route(),
        List.of(),
        Optional.of(
            new Seal(index.name(), table.key(), role, Optional.empty(), index.derivation())));
  }

  public StagePlan plan() {
    String title =
        stores.stream()
            .filter(store -> store.seal().isPresent())
            .map(Store::name)
            .distinct()
            .collect(joining(", "));
    List<Integer> deepStores =
        Lists.ofKind(Source.Fired.class, pipelines.stream().map(Pipeline::source).toList()).stream()
            .map(Source.Fired::store)
            .filter(store -> !shallowStores.contains(store))
            .distinct()
            .toList();
    StagePlan plan =
        new StagePlan(
            title,
            List.copyOf(inputs.values()),
            List.copyOf(stores),
            List.copyOf(pipelines),
            deepStores.isEmpty() ? StagePlan.Depth.SHALLOW : StagePlan.Depth.DEEP,
            StagePlan.Recovery.RECOMPUTE);
    // State that lies beside an index is recomputed by one sweep, however deep the recursion is.
    return deepStores.stream().allMatch(store -> KeyedProbe.allowsSweep(plan, store))
        ? plan
        : plan.withRecovery(StagePlan.Recovery.CHECKPOINT);
  }

  public List<Pipeline> pipelines() {
    return List.copyOf(pipelines);
  }

  public StateEstimate state() {
    return state;
  }

  public String inputName(long table) {
    return Objects.requireNonNull(inputNames.get(table));
  }

  public long expectedRows(int store) {
    return Math.max(2, Math.round(expectedRows.get(store)));
  }

  public Names names(int pipeline) {
    return names.get(pipeline);
  }
}
