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
import org.accrete.core.table.RowGrouper;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.accrete.core.table.TableWriter;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.StoreState;

/** Turns one partition's facts into a table file. It keeps no state, so any thread may use it. */
public record PartBuilder(Memory memory, SymbolDictionary symbols) {
  /** The facts must not change meanwhile. */
  TableImage seal(Store store, RowList facts, int partition) {
    Seal seal = store.seal().orElseThrow();
    List<Type> types = store.readTypes();
    boolean distinct = store.merge() != Store.Merge.COLLECT;
    if (seal.reduction().isEmpty()) {
      return write(facts, types, seal.key(), distinct);
    }
    Reduction reduction = seal.reduction().get();
    List<Type> reducedTypes = reduction.reducedTypes(types.subList(0, seal.key().size()));
    try (Rows reduced = new Rows(memory, reducedTypes.size())) {
      GroupAggregator aggregator =
          new GroupAggregator(reduction, seal.key().size(), types.size(), partition, reduced);
      RowGrouper.of(facts, types, seal.key(), distinct, memory, aggregator);
      aggregator.finish();
      return TableWriter.write(reduced, reducedTypes, seal.key(), symbols, memory);
    }
  }

  /** Merges the facts with the previous snapshot's, so the result is at least as good as either. */
  TableImage snapshot(Store store, RowList facts, List<TableFile> previous) {
    Store.Merge merge =
        store.seal().orElseThrow().role() instanceof Seal.Preview preview
            ? preview.merge()
            : store.merge().ofFacts();
    ScratchBuffers scratch = new ScratchBuffers(memory, symbols, RowList.BLOCK_ROWS);
    try (StoreState merged = StoreState.of(merge, store.readTypes(), false, scratch)) {
      RowList.Sink sink =
          (columns, count) -> {
            Cancellation.check();
            merged.merge(columns, count);
          };
      facts.forEachBlock(0, sink);
      for (TableFile file : previous) {
        for (int first = 0; first < file.rows(); first += RowList.BLOCK_ROWS) {
          int count = Math.min(RowList.BLOCK_ROWS, file.rows() - first);
          sink.add(file.read(first, count).columns(), count);
        }
      }
      return write(merged.facts(), store.readTypes(), List.of(), merge != Store.Merge.COLLECT);
    }
  }

  private TableImage write(RowList facts, List<Type> types, List<Integer> key, boolean distinct) {
    if (distinct && key.isEmpty()) {
      return TableWriter.write(facts, types, key, symbols, memory);
    }
    try (TableWriter writer = new TableWriter(types, key, facts.size(), symbols, memory)) {
      RowGrouper.of(facts, types, key, distinct, memory, writer);
      return writer.finish();
    }
  }
}
