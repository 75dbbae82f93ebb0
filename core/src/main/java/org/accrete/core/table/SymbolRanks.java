package org.accrete.core.table;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.accrete.core.columns.SymbolDictionary;

/** Numbers some symbols in the order of their bytes. It is needed only where their hashes tie. */
final class SymbolRanks {
  private final Map<Long, Integer> ranks;
  private boolean numbered;

  SymbolRanks(SymbolDictionary symbols) {
    ranks = new TreeMap<>(symbols::compare);
  }

  void add(long[] ids, int from, int to) {
    for (int i = from; i < to; i++) {
      ranks.put(ids[i], 0);
    }
  }

  int size() {
    return ranks.size();
  }

  /** Replaces ids by their ranks, once all have been added. */
  void replace(long[] ids, int from, int to) {
    if (!numbered) {
      int rank = 0;
      for (Map.Entry<Long, Integer> entry : ranks.entrySet()) {
        entry.setValue(rank++);
      }
      numbered = true;
    }
    for (int i = from; i < to; i++) {
      ids[i] = Objects.requireNonNull(ranks.get(ids[i]));
    }
  }
}
