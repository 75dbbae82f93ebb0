package org.accrete.runtime.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.accrete.core.plan.Store;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.core.table.DistinctCursor;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a {@link SpillingStore}. Tiered compaction keeps their number logarithmic, and the
 * runs that it reads stay in use until their successor is ready.
 */
final class SpilledRuns implements AutoCloseable {
  private static final int MERGED_AT_ONCE = 8;

  private record Compaction(List<SpilledRun> inputs, SpilledRun output) {}

  private final Store store;
  private final FactSchema schema;
  private final RunFlusher flusher;
  private final List<SpilledRun> runs = new ArrayList<>();
  private @Nullable Compaction compaction;
  private int nextNumber;

  SpilledRuns(Store store, FactSchema schema, RunFlusher flusher) {
    this.store = store;
    this.schema = schema;
    this.flusher = flusher;
  }

  /** Roughly the oldest first. */
  List<SpilledRun> all() {
    return runs;
  }

  long sum(ToLongFunction<SpilledRun> measure) {
    long sum = 0;
    for (int i = 0; i < runs.size(); i++) {
      sum += measure.applyAsLong(runs.get(i));
    }
    return sum;
  }

  /** Sorts and writes stamped facts on another thread, and then closes the sorter. */
  SpilledRun add(RunSorter facts, int latestStamp, boolean hasUnfired) {
    SpilledRun run =
        write(0, facts.size(), latestStamp, hasUnfired, () -> facts.sorted(RowMerge.ALL));
    var _ = run.stored.whenComplete((_, _) -> facts.close());
    runs.add(run);
    return run;
  }

  private SpilledRun write(
      int level, int rows, int latestStamp, boolean hasUnfired, Supplier<RowCursor> facts) {
    int number = nextNumber++;
    return new SpilledRun(
        new SpilledRun.Entry(number, level, rows, RunScan.of(latestStamp, hasUnfired)),
        flusher.write(store, number, schema.stamped(), facts),
        schema,
        flusher);
  }

  /** Keeps searches cheap: gives each run a filter, and ends or begins a compaction. */
  void maintain() {
    runs.forEach(SpilledRun::requestFilter);
    if (compaction == null) {
      compaction = runs.size() < MERGED_AT_ONCE ? null : dueCompaction();
    } else if (compaction.output.isReady()) {
      runs.add(runs.indexOf(compaction.inputs.getFirst()), compaction.output);
      runs.removeAll(compaction.inputs);
      for (SpilledRun input : compaction.inputs) {
        input.close();
        flusher.discard(input.stored.resultNow());
      }
      compaction = null;
    }
  }

  private @Nullable Compaction dueCompaction() {
    List<SpilledRun> inputs = new ArrayList<>();
    long rows = 0;
    for (SpilledRun run : runs) {
      if (!inputs.isEmpty() && run.level != inputs.getFirst().level) {
        inputs.clear();
        rows = 0;
      }
      rows += run.rows();
      if (run.isReady() && rows <= flusher.context().limits().runRows()) {
        inputs.add(run);
      }
      if (inputs.size() == MERGED_AT_ONCE) {
        SpilledRun output = merge(inputs, (int) rows);
        output.requestFilter();
        return new Compaction(inputs, output);
      }
    }
    return null;
  }

  private SpilledRun merge(List<SpilledRun> inputs, int rows) {
    RunContext context = flusher.context();
    List<RunScan> scans = inputs.stream().map(run -> run.entry().scan()).toList();
    return write(
        inputs.getFirst().level + 1,
        rows,
        scans.stream().mapToInt(RunScan::validUpTo).max().orElseThrow(),
        !scans.stream().allMatch(RunScan::isOver),
        () -> {
          List<RowCursor> cursors = new ArrayList<>();
          for (int i = 0; i < inputs.size(); i++) {
            TableFile file = inputs.get(i).stored.resultNow().open(context);
            file.shareReadAhead(inputs.size());
            cursors.add(new LiveFacts(file.cursor(HashRange.ALL), scans.get(i), schema.ranks()));
          }
          RowCursor merged = RunMerger.merge(cursors, schema.stamped(), RowMerge.ALL, context);
          return DistinctCursor.of(merged, schema.unstamped(), schema.merge());
        });
  }

  /** Says in how many runs that may have voided stamps. */
  int rewind(int point) {
    if (compaction != null) {
      compaction.output.rewind(point);
    }
    int voided = 0;
    for (SpilledRun run : runs) {
      voided += run.rewind(point) ? 1 : 0;
    }
    return voided;
  }

  /** Makes the runs those that a checkpoint lists. It has the files of the new ones, by ordinal. */
  void restore(List<SpilledRun.Entry> entries, Map<Integer, StoredRun> files) {
    Map<Integer, SpilledRun> known = new TreeMap<>();
    runs.forEach(run -> known.put(run.number, run));
    runs.clear();
    for (SpilledRun.Entry entry : entries) {
      SpilledRun run = known.remove(entry.number());
      if (run == null) {
        StoredRun file = Objects.requireNonNull(files.get(TemporaryRuns.ordinal(entry.number())));
        run = new SpilledRun(entry, CompletableFuture.completedFuture(file), schema, flusher);
      }
      run.restore(entry);
      runs.add(run);
      nextNumber = Math.max(nextNumber, entry.number() + 1);
    }
    known.values().forEach(SpilledRun::close);
  }

  @Override
  public void close() {
    runs.forEach(SpilledRun::close);
    runs.clear();
    Optional.ofNullable(compaction).ifPresent(each -> each.output.close());
    compaction = null;
  }
}
