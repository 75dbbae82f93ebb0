package org.accrete.runtime.output;

import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store;
import org.accrete.core.query.Cancellation;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.StoreState;

/** Turns one partition's facts into a table file. It keeps no state, so any thread may use it. */
public record PartBuilder(RunContext context) {
  public PartBuilder(Memory memory, SymbolDictionary symbols) {
    this(new RunContext(memory, symbols));
  }

  Memory memory() {
    return context.memory();
  }

  /** The facts must not change meanwhile. */
  TableImage seal(Store store, RowList facts, int partition) {
    Seal seal = store.seal().orElseThrow();
    List<Type> types = store.readTypes();
    boolean distinct = store.merge() != Store.Merge.COLLECT;
    if (seal.reduction().isEmpty()) {
      return write(facts, types, seal.key(), distinct);
    }
    Reduction reduction = seal.reduction().get();
    List<Type> reducedTypes = reduction.reducedTypes(types);
    try (Rows reduced = new Rows(memory(), reducedTypes.size())) {
      GroupAggregator aggregator = new GroupAggregator(reduction, types.size(), partition, reduced);
      try (RunSorter sorter = new RunSorter(new RunSchema(types, seal.key()), context)) {
        RowCursor.of(facts).drainTo(sorter);
        sorter.sorted(RowMerge.SET).drainTo(aggregator);
      }
      aggregator.finish();
      return TableImage.ordered(
          RowCursor.of(reduced), new RunSchema(reducedTypes, seal.key()), context);
    }
  }

  /** Merges the facts with the previous snapshot's, so the result is at least as good as either. */
  TableImage snapshot(Store store, RowList facts, List<TableFile> previous) {
    Store.Merge merge =
        store.seal().orElseThrow().role() instanceof Seal.Preview preview
            ? preview.merge()
            : store.merge().ofFacts();
    ScratchBuffers scratch = new ScratchBuffers(memory(), context.symbols(), RowList.BLOCK_ROWS);
    try (StoreState merged = StoreState.of(merge, store.readTypes(), false, scratch)) {
      RowList.Sink sink =
          (columns, count) -> {
            Cancellation.check();
            merged.merge(columns, count);
          };
      facts.forEachBlock(0, sink);
      for (TableFile file : previous) {
        file.cursor(HashRange.ALL).drainTo(sink);
      }
      return write(merged.facts(), store.readTypes(), List.of(), merge != Store.Merge.COLLECT);
    }
  }

  private TableImage write(RowList facts, List<Type> types, List<Integer> key, boolean distinct) {
    RowCursor rows = RowCursor.of(facts);
    return distinct && key.isEmpty()
        ? TableImage.unordered(rows, types, context)
        : TableImage.sorted(
            rows, new RunSchema(types, key), distinct ? RowMerge.ALL : RowMerge.SET, context);
  }
}
