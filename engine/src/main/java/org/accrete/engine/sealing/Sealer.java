package org.accrete.engine.sealing;

import java.util.List;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Memory;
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
  private static final int MERGE_ROWS = 1024;

  /** The facts must not change meanwhile. */
  TableImage seal(Store store, Rows facts, int partition) {
    Seal seal = store.seal().orElseThrow();
    List<Type> types = store.readTypes();
    boolean distinct = store.merge() != Store.Merge.COLLECT;
    if (seal.reduction().isEmpty()) {
      return write(facts, types, seal.key(), distinct);
    }
    Reduction reduction = seal.reduction().get();
    List<Type> reducedTypes = reduction.reducedTypes(types.subList(0, seal.key().size()));
    try (Rows grouped = Grouping.of(facts, types, seal.key(), distinct, memory);
        Rows reduced = new Rows(memory, reducedTypes.size())) {
      Reducer.reduce(reduction, seal.key().size(), partition, grouped, reduced);
      return writeGrouped(reduced, reducedTypes, seal.key());
    }
  }

  /** Merges the facts with the previous snapshot's, so the result is at least as good as either. */
  TableImage snapshot(Store store, Rows facts, List<TableFile> previous) {
    Store.Merge merge = store.merge() == Store.Merge.COUNT ? Store.Merge.MAX : store.merge();
    Scratch scratch = new Scratch(memory, symbols, MERGE_ROWS);
    try (StoreState merged = StoreState.of(merge, store.readTypes(), false, scratch)) {
      long[][] columns = scratch.columns(facts.width());
      for (int first = 0; first < facts.size(); first += MERGE_ROWS) {
        int count = Math.min(MERGE_ROWS, facts.size() - first);
        for (int column = 0; column < facts.width(); column++) {
          facts.read(column, first, count, columns[column]);
        }
        merged.merge(columns, count);
      }
      for (TableFile file : previous) {
        for (int first = 0; first < file.rows(); first += MERGE_ROWS) {
          int count = Math.min(MERGE_ROWS, file.rows() - first);
          merged.merge(file.read(first, count).columns(), count);
        }
      }
      return write(merged.facts(), store.readTypes(), List.of(), merge != Store.Merge.COLLECT);
    }
  }

  private TableImage write(Rows facts, List<Type> types, List<Integer> key, boolean distinct) {
    if (distinct && key.isEmpty()) {
      return writeGrouped(facts, types, key);
    }
    try (Rows grouped = Grouping.of(facts, types, key, distinct, memory)) {
      return writeGrouped(grouped, types, key);
    }
  }

  private TableImage writeGrouped(Rows rows, List<Type> types, List<Integer> key) {
    return TableWriter.write(rows, types, key, symbols, memory);
  }
}
