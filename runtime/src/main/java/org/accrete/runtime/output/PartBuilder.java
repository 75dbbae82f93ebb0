package org.accrete.runtime.output;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Window;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunList;
import org.accrete.core.table.RunMerger;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunWriter;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.WrittenRun;
import org.accrete.runtime.components.CellScan;
import org.accrete.runtime.state.FactSchema;
import org.accrete.runtime.state.FactsByOrdinal;
import org.accrete.runtime.state.IndexedFactList;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.StoreState;
import org.accrete.runtime.state.StoredRun;

/** Turns one partition's facts into a table file. It keeps no state, so any thread may use it. */
record PartBuilder(RunContext context, Optional<PiecewiseReduction.Pieces> pieces) {
  /** For work that is too short to be saved. */
  PartBuilder(RunContext context) {
    this(context, Optional.empty());
  }

  /**
   * The facts must not change meanwhile. An answer is never rebuilt, so its rows may be in any
   * order.
   */
  WrittenRun seal(Store store, RowList facts, int partition, Consumer<MemorySegment> output) {
    Seal seal = store.seal().orElseThrow();
    if (seal.method() == Seal.Method.BESIDE_INDEX) {
      return write(
          RowCursor.of(new FactsByOrdinal(facts)),
          RunWriter.unordered(store.sealedTypes(), context, output));
    }
    boolean distinct = store.merge() != Store.Merge.COLLECT;

    if (distinct && mayBeUnordered(seal)) {

      return write(RowCursor.of(facts), RunWriter.unordered(store.readTypes(), context, output));
    }
    RunSchema schema = new RunSchema(store.readTypes(), seal.key());
    try (ExternalSort sort = new ExternalSort(schema, context)) {
      RowCursor ordered =
          distinct ? inOrder(facts, schema, sort) : sort.of(RowCursor.of(facts), RowMerge.SET);
      return sealOrdered(store, ordered, partition, output);
    }
  }

  private static boolean mayBeUnordered(Seal seal) {
    return seal.key().isEmpty() && seal.onlyMerges() && seal.role() instanceof Seal.Visible;
  }

  /** Merges a memtable and its runs as a stream. */
  WrittenRun sealSpilled(
      Store store,
      FactSchema schema,
      RowList memtable,
      List<StoredRun> runs,
      int partition,
      Consumer<MemorySegment> output) {
    Seal seal = store.seal().orElseThrow();
    RunSchema sealed = new RunSchema(store.readTypes(), seal.key());
    try (ExternalSort sort = new ExternalSort(schema.unstamped(), context);
        ExternalSort reorder = new ExternalSort(sealed, context)) {
      RowCursor rows = merge(schema, sort.of(RowCursor.of(memtable), RowMerge.ALL), runs);
      if (mayBeUnordered(seal)) {
        return write(rows, RunWriter.unordered(store.readTypes(), context, output));
      }
      return sealOrdered(
          store,
          sealed.equals(schema.unstamped()) ? rows : reorder.of(rows, RowMerge.ALL),
          partition,
          output);
    }
  }

  /** The best fact for each key. All the rows must be in the schema's order. */
  private RowCursor merge(FactSchema schema, RowCursor facts, List<StoredRun> runs) {
    List<Integer> columns = IntStream.range(0, facts.width()).boxed().toList();
    List<RowCursor> cursors = new ArrayList<>(List.of(facts));
    for (StoredRun run : runs) {
      TableFile file = run.open(context);
      file.shareReadAhead(runs.size());
      cursors.add(RunList.of(List.of(file)).cursor(columns, HashRange.ALL));
    }
    return RunMerger.merge(cursors, schema.unstamped(), schema.merge(), context);
  }

  /** Writes a store that is {@linkplain Seal.Method#STREAMED streamed} from these scans. */
  WrittenRun stream(
      Store store,
      List<CellScan> scans,
      UnaryOperator<RunWriter> options,
      Consumer<MemorySegment> output) {
    RunSchema schema = new RunSchema(store.types(), store.seal().orElseThrow().key());
    if (schema.key().isEmpty()) {
      try (RunWriter writer =
          options.apply(RunWriter.unordered(store.types(), context, output).mostlyInHashOrder())) {
        scans.forEach(scan -> scan.drainByLabel(context, writer));
        return writer.finish();
      }
    }
    try (ExternalSort sort = new ExternalSort(schema, context)) {
      List<RowCursor> cursors = new ArrayList<>();
      for (CellScan scan : scans) {
        long unordered = scan.rowsOutOfOrder();
        if (unordered > 0) {
          cursors.add(sort.of(scan.cursor(0, unordered), RowMerge.ALL));
        }
        cursors.add(scan.cursor(unordered, scan.size()));
      }
      return write(
          RunMerger.merge(cursors, schema, RowMerge.ALL, context),
          options.apply(new RunWriter(schema, context, output)));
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
        PiecewiseReduction reduction =
            new PiecewiseReduction(store, rows, partition, context, writer)) {
      pieces.ifPresentOrElse(reduction::run, reduction::run);
      return writer.finish();
    }
  }

  /** Merges the facts with the previous snapshot's, so the result is at least as good as either. */
  WrittenRun snapshot(
      Store store,
      RowCursor facts,
      List<StoredRun> runs,
      List<TableFile> previous,
      Consumer<MemorySegment> output) {
    Store.Merge merge = store.merge().ofFacts();
    List<RowCursor> unsorted = new ArrayList<>(List.of(facts));
    previous.forEach(file -> unsorted.add(file.cursor(HashRange.ALL)));
    Optional<FactSchema> schema = FactSchema.of(merge, store.readTypes());
    if (schema.isPresent()) {
      try (ExternalSort sort = new ExternalSort(schema.get().unstamped(), context)) {
        RowCursor rows = merge(schema.get(), sort.of(unsorted, schema.get().merge()), runs);
        return write(rows, RunWriter.unordered(store.readTypes(), context, output));
      }
    }
    // Runs do not order symbols alphabetically, so only a store can choose among them.
    ScratchBuffers scratch =
        new ScratchBuffers(context.memory(), context.symbols(), RowList.BLOCK_ROWS);
    try (StoreState merged = StoreState.of(merge, store.readTypes(), false, scratch)) {
      unsorted.forEach(rows -> rows.drainTo(merged::merge));
      return write(
          RowCursor.of(merged.facts()), RunWriter.unordered(store.readTypes(), context, output));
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
