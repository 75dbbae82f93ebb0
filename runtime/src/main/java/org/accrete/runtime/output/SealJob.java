package org.accrete.runtime.output;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;
import org.accrete.runtime.components.CellScan;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.port.StageDecisions.WrittenTable;
import org.accrete.runtime.port.StageOrder;
import org.accrete.runtime.recovery.SealEntry;

/** One partition's stores on their way to being tables: final ones, or a snapshot. */
public final class SealJob {
  private static final long COPY_WAIT_NANOS = 10_000_000_000L;

  /** About how many parts of each table wait with their samples on one heap. */
  private static final int PARTS_PER_NODE = 8;

  private final List<Store> stores;
  private final int partition;
  private final PartPublisher publisher;
  private final Map<Integer, Supplier<CompletableFuture<WrittenTable>>> builders = new TreeMap<>();
  private final Map<Integer, CompletableFuture<WrittenTable>> results = new TreeMap<>();
  private final Set<Integer> unconfirmed = new TreeSet<>();
  private OptionalLong republishingSinceNanos = OptionalLong.empty();

  private SealJob(List<Store> stores, int partition, PartPublisher publisher) {
    this.stores = stores;
    this.partition = partition;
    this.publisher = publisher;
  }

  /** Seals a finished partition. It must stay open until this has {@link #finished}. */
  public static SealJob ofFinal(StageOrder order, Partition from, PartitionWriter writer) {
    int number = from.number();
    List<Store> stores = order.plan().stores();
    SealJob sealJob = new SealJob(stores, number, writer.publisher());
    int tables =
        (int) stores.stream().filter(store -> store.seal().isPresent()).count() * PARTS_PER_NODE;
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      RowList facts = from.stores().get(i).facts();

      if (order.seals(i, number)) {
        List<CellScan> scans = order.plan().streamedTo(i).stream().map(from::scan).toList();
        sealJob.start(
            i,
            from.frozenAt(),
            writer.progress(),
            () ->
                (scans.isEmpty() ? writer.seal(store, facts) : writer.stream(store, scans))
                    .thenApply(written -> written.asOneOf(tables)));
      }
    }
    return sealJob;
  }

  /** Copies the output stores as they are now, so that the partition can work on. */
  public static SealJob ofSnapshot(
      List<Store> stores,
      Partition from,
      long firstTable,
      Map<Integer, List<TableFile>> previous,
      PartitionWriter writer) {
    SealJob sealJob = new SealJob(stores, from.number(), writer.publisher());
    for (int i = 0; i < stores.size(); i++) {
      Store store = stores.get(i);
      if (store.seal().filter(SealJob::isShown).isEmpty()) {
        continue;
      }
      RowList facts = from.stores().get(i).facts();
      List<TableFile> before = previous.getOrDefault(i, List.of());
      if (facts.size() == 0 && before.isEmpty()) {
        sealJob.results.put(i, PartPublisher.NOTHING);
      } else {
        sealJob.results.put(i, writer.snapshot(store, facts, before, firstTable + i));
      }
    }
    return sealJob;
  }

  private static boolean isShown(Seal seal) {
    return seal.role() instanceof Seal.Visible && seal.reduction().isEmpty();
  }

  /** A part that an earlier owner made from the same rows is only published again. */
  private void start(
      int store,
      int frozenAt,
      SealProgress progress,
      Supplier<CompletableFuture<WrittenTable>> build) {
    Supplier<CompletableFuture<WrittenTable>> builder =
        () ->
            build
                .get()
                .thenApply(written -> {
                  written
                      .parts()
                      .forEach(durable ->
                          progress.save(
                              new SealEntry.Whole(
                                  store, durable.part(), written.statistics(), frozenAt)));
                  return written;
                });
    builders.put(store, builder);
    results.put(
        store,
        progress.take(SealEntry.Whole.class, store).entrySet().stream()
            .filter(kept -> kept.getKey().frozenAt() == frozenAt)
            .findFirst()
            .map(kept -> publisher.republish(kept.getValue(), kept.getKey().statistics()))
            .orElseGet(builder));
  }

  /**
   * After a change of epoch, a holder of a final part may be gone. An index does not wait for its
   * replacement, which repair will bring.
   */
  public void markUnconfirmed() {
    republishingSinceNanos = OptionalLong.empty();
    results.forEach((store, result) -> {
      boolean isIndex = stores.get(store).seal().orElseThrow().role() instanceof Seal.Cached;
      if (isIndex ? result.isCompletedExceptionally() : result.isDone()) {
        unconfirmed.add(store);
      }
    });
  }

  /** Publishes unconfirmed parts again: from this node's copy, or failing that from the facts. */
  public void republish(long nowNanos) {
    // The copy is first asked for here, however long the recovery took.
    republishingSinceNanos = OptionalLong.of(republishingSinceNanos.orElse(nowNanos));
    boolean overdue = nowNanos - republishingSinceNanos.getAsLong() > COPY_WAIT_NANOS;
    builders.forEach((store, builder) -> {
      CompletableFuture<WrittenTable> result = results.get(store);
      if (result == null || !unconfirmed.contains(store)) {
        return;
      }
      boolean rebuild = result.isCompletedExceptionally() || overdue;
      (rebuild ? Optional.of(builder.get()) : publisher.republish(result.resultNow()))
          .ifPresent(republished -> {
            results.put(store, republished);
            unconfirmed.remove(store);
          });
    });
  }

  /** Completes when nothing is reading the partition any more, whatever the outcome. */
  public CompletableFuture<Void> finished() {
    return CompletableFuture.allOf(results.values().toArray(CompletableFuture[]::new));
  }

  public boolean isDurable() {
    return unconfirmed.isEmpty()
        && results.values().stream()
            .allMatch(result -> result.isDone() && !result.isCompletedExceptionally());
  }

  public Optional<Throwable> failure() {
    return results.values().stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(result -> result.handle((_, error) -> error).join())
        .map(error -> error instanceof CompletionException ? error.getCause() : error)
        .findFirst();
  }

  /** Only once it {@link #isDurable}. */
  public StageOutput output(Set<EvaluationError> errors) {
    Map<Integer, WrittenTable> written = new TreeMap<>();
    results.forEach((store, result) -> {
      WrittenTable part = result.resultNow();
      boolean isCopy = stores.get(store).route() instanceof Route.Everywhere && partition > 0;
      written.put(store, isCopy ? new WrittenTable(part.parts(), Statistics.EMPTY) : part);
    });
    return new StageOutput(written, List.of(), errors);
  }
}
