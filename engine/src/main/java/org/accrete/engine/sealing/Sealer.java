package org.accrete.engine.sealing;

import java.util.List;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
import org.accrete.base.memory.RowList;
import org.accrete.base.memory.Rows;
import org.accrete.base.table.Grouping;
import org.accrete.base.table.TableFile;
import org.accrete.base.table.TableImage;
import org.accrete.base.table.TableWriter;
import org.accrete.engine.store.Scratch;
import org.accrete.engine.store.StoreState;
import org.accrete.language.plan.Reduction;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store;

/** Turns one partition's facts into a table file. It keeps no state, so any thread may use it. */
public record Sealer(Memory memory, Symbols symbols) {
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
      Reducer reducer = new Reducer(reduction, seal.key().size(), types.size(), partition, reduced);
      Grouping.of(facts, types, seal.key(), distinct, memory, reducer);
      reducer.finish();
      return TableWriter.write(reduced, reducedTypes, seal.key(), symbols, memory);
    }
  }

  /** Merges the facts with the previous snapshot's, so the result is at least as good as either. */
  TableImage snapshot(Store store, RowList facts, List<TableFile> previous) {
    Store.Merge merge =
        store.seal().orElseThrow().role() instanceof Seal.Preview preview
            ? preview.merge()
            : store.merge().ofFacts();
    Scratch scratch = new Scratch(memory, symbols, RowList.BLOCK_ROWS);
    try (StoreState merged = StoreState.of(merge, store.readTypes(), false, scratch)) {
      facts.forEachBlock(0, merged::merge);
      for (TableFile file : previous) {
        for (int first = 0; first < file.rows(); first += RowList.BLOCK_ROWS) {
          int count = Math.min(RowList.BLOCK_ROWS, file.rows() - first);
          merged.merge(file.read(first, count).columns(), count);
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
      Grouping.of(facts, types, key, distinct, memory, writer);
      return writer.finish();
    }
  }
}
