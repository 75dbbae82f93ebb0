package org.accrete.control.gateway;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.control.api.DatasetStatus;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.Reservation;
import org.accrete.core.storage.PartLease;
import org.accrete.core.table.CorruptBlock;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.Part;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableFile;
import org.accrete.storage.Storage;

/**
 * Counts the distinct rows of small stored relations, for listings. A load keeps repeated rows,
 * since finding them would take an exchange of the whole relation at every append.
 *
 * <p>It counts one relation at a time, and remembers the counts. Safe for any thread.
 */
public final class DistinctRowCounter {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);

  private static final Duration PAUSE = Duration.ofMinutes(10);
  private static final int MOST_REMEMBERED = 1000;

  private final LeaderClient leaderClient;
  private final Scheduler scheduler;
  private final Memory memory;
  private final HeapBudget heap;
  private final Storage storage;
  private final Map<List<Part>, CompletableFuture<Long>> counts = new HashMap<>();
  private CompletableFuture<?> last = CompletableFuture.completedFuture(null);
  private long countedAtNanos;

  public DistinctRowCounter(
      LeaderClient leaderClient,
      Scheduler scheduler,
      Memory memory,
      HeapBudget heap,
      Storage storage) {
    this.leaderClient = leaderClient;
    this.scheduler = scheduler;
    this.memory = memory;
    this.heap = heap;
    this.storage = storage;
  }

  /** All data sets, with exact counts for the relations that can be counted in a few seconds. */
  CompletableFuture<List<DatasetStatus>> count(List<DatasetStatus> datasets) {
    return count(datasets, 0);
  }

  CompletableFuture<DatasetStatus> countOne(DatasetStatus dataset) {
    return count(List.of(dataset), MOST_REMEMBERED).thenApply(List::getFirst);
  }

  private synchronized CompletableFuture<List<DatasetStatus>> count(
      List<DatasetStatus> datasets, int mostOthers) {
    Map<List<Part>, CompletableFuture<Long>> wanted = new HashMap<>();
    datasets.stream()
        .flatMap(dataset -> dataset.relations().stream())
        .filter(relation -> !relation.uncounted().isEmpty())
        .forEach(relation -> wanted.put(relation.uncounted(), countOf(relation)));
    if (counts.size() > wanted.size() + mostOthers) {
      counts.keySet().retainAll(wanted.keySet());
    }
    CompletableFuture<Void> all =
        CompletableFuture.allOf(wanted.values().toArray(CompletableFuture<?>[]::new));
    return (all.isDone() ? all : leaderClient.within(TIMEOUT, "rows are still being counted", all))
        .handle((_, _) -> datasets.stream().map(dataset -> withCounts(dataset, wanted)).toList());
  }

  private static DatasetStatus withCounts(
      DatasetStatus dataset, Map<List<Part>, CompletableFuture<Long>> counts) {
    return dataset.with(
        dataset.relations().stream()
            .map(relation ->
                Optional.ofNullable(counts.get(relation.uncounted()))
                    .filter(count -> count.state() == Future.State.SUCCESS)
                    .map(count -> relation.counted(count.resultNow()))
                    .orElse(relation))
            .toList());
  }

  private CompletableFuture<Long> countOf(DatasetStatus.Relation relation) {
    CompletableFuture<Long> count = counts.get(relation.uncounted());
    if (count == null || isWorthRepeating(count)) {
      count = last.handle((_, _) -> relation).thenCompose(this::readAndCount);
      counts.put(relation.uncounted(), count);
      last = count;
      countedAtNanos = scheduler.nanos();
    }
    return count;
  }

  /** A count that ran out of memory took the room of other requests first, and would again. */
  private boolean isWorthRepeating(CompletableFuture<Long> count) {
    if (!count.isCompletedExceptionally()) {
      return false;
    }
    Throwable cause = count.exceptionNow();
    return !(cause instanceof LimitExceeded || cause instanceof MemoryExhausted)
        || scheduler.nanos() - countedAtNanos > PAUSE.toNanos();
  }

  private CompletableFuture<Long> readAndCount(DatasetStatus.Relation relation) {
    List<Type> types = relation.schema().types();
    Reservation room = heap.lease();
    SymbolDictionary symbols = new SymbolDictionary(room::grow);
    RunSorter rows =
        new RunSorter(new RunSchema(types, List.of()), new RunContext(memory, symbols));
    CompletableFuture<Void> read = CompletableFuture.completedFuture(null);
    for (Part part : relation.uncounted()) {
      read =
          read.thenCompose(_ -> storage.read(part))
              .thenAcceptAsync(lease -> append(part, lease, symbols, rows), scheduler::compute);
    }
    return read.thenApplyAsync(_ -> distinct(rows), scheduler::compute)
        .whenComplete((_, _) -> {
          rows.close();
          room.close();
        });
  }

  private void append(Part part, PartLease lease, SymbolDictionary symbols, RunSorter rows) {
    try (lease) {
      TableFile.open(part, lease.bytes(), symbols).cursor(HashRange.ALL).drainTo(rows);
    } catch (CorruptBlock corrupt) {
      storage.suspect(part);
      throw corrupt;
    }
  }

  private long distinct(RunSorter rows) {
    AtomicLong distinct = new AtomicLong();
    rows.sorted(RowMerge.SET).drainTo((_, count) -> distinct.addAndGet(count));
    return distinct.get();
  }
}
