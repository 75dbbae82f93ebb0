package org.accrete.runtime.output;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.WrittenRun;
import org.accrete.runtime.state.IndexedFactList;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.StoreState;

/** Turns one partition's facts into a table file. It keeps no state, so any thread may use it. */
public record PartBuilder(RunContext context) {
  /**
   * The facts must not change meanwhile. An answer is never rebuilt, so its rows may be in any
   * order.
   */
  WrittenRun seal(Store store, RowList facts, int partition, Consumer<MemorySegment> output) {
    Seal seal = store.seal().orElseThrow();
    boolean distinct = store.merge() != Store.Merge.COLLECT;
    if (distinct
        && seal.key().isEmpty()
        && seal.onlyMerges()
        && seal.role() instanceof Seal.Visible) {
      return write(RowCursor.of(facts), RunWriter.unordered(store.readTypes(), context, output));
    }
    RunSchema schema = new RunSchema(store.readTypes(), seal.key());
    try (ExternalSort sort = new ExternalSort(schema, context)) {
      RowCursor ordered =
          distinct ? inOrder(facts, schema, sort) : sort.of(RowCursor.of(facts), RowMerge.SET);
      return sealOrdered(store, ordered, partition, output);
    }
  }

  /** Facts that lie beside an index are in its order, so only the others need be sorted. */
  private RowCursor inOrder(RowList facts, RunSchema schema, ExternalSort sort) {
    if (facts instanceof IndexedFactList list) {
      Optional<RowList> ordered = list.indexedInOrderOf(schema.key());
      if (ordered.isPresent()) {
        RowCursor others = sort.of(RowCursor.of(list.hashed()), RowMerge.ALL);
        return RunMerger.merge(
            List.of(RowCursor.of(ordered.get()), others), schema, RowMerge.ALL, context);
      }
    }
    return sort.of(RowCursor.of(facts), RowMerge.ALL);
  }

  /** For rows that are distinct, and in the order of the seal's key. */
  WrittenRun sealOrdered(
      Store store, RowCursor rows, int partition, Consumer<MemorySegment> output) {
    Seal seal = store.seal().orElseThrow();
    RunWriter writer =
        seal.window().isPresent()
            ? RunWriter.unordered(store.sealedTypes(), context, output)
            : new RunWriter(new RunSchema(store.sealedTypes(), seal.key()), context, output);
    if (seal.window().isPresent()) {
      Window window = seal.window().get();
      try (writer;
          WindowSorter sorter = new WindowSorter(store.types(), window, context)) {
        sorter
            .reordered(rows)
            .drainTo(
                window instanceof Window.RunningTotal total
                    ? new RunningTotals(total, writer)
                    : writer);
        return writer.finish();
      }
    }
    if (seal.reduction().isEmpty()) {
      return write(rows, writer);
    }
    try (writer;
        Rows reduced = new Rows(context.memory(), store.sealedTypes().size())) {
      GroupAggregator aggregator =
          new GroupAggregator(seal.reduction().get(), rows.width(), partition, reduced);
      rows.drainTo((columns, count) -> {
        aggregator.add(columns, count);
        if (reduced.size() >= context.limits().blockRows()) {
          reduced.forEachBlock(0, writer);
          reduced.truncate(0);
        }
      });
      aggregator.finish();
      reduced.forEachBlock(0, writer);
      return writer.finish();
    }
  }

  /** Merges the facts with the previous snapshot's, so the result is at least as good as either. */
  WrittenRun snapshot(
      Store store, RowCursor facts, List<TableFile> previous, Consumer<MemorySegment> output) {
    Store.Merge merge = store.merge().ofFacts();
    ScratchBuffers scratch =
        new ScratchBuffers(context.memory(), context.symbols(), RowList.BLOCK_ROWS);
    try (StoreState merged = StoreState.of(merge, store.readTypes(), false, scratch)) {
      facts.drainTo(merged::merge);
      for (TableFile file : previous) {
        file.cursor(HashRange.ALL).drainTo(merged::merge);
      }
      try (ExternalSort sort =
          new ExternalSort(new RunSchema(store.readTypes(), List.of()), context)) {
        RowCursor rows = RowCursor.of(merged.facts());
        return write(
            merge == Store.Merge.COLLECT ? sort.of(rows, RowMerge.SET) : rows,
            RunWriter.unordered(store.readTypes(), context, output));
      }
    }
  }

  /** Closes the writer. */
  static WrittenRun write(RowCursor rows, RunWriter writer) {
    try (writer) {
      rows.drainTo(writer);
      return writer.finish();
    }
  }
}
