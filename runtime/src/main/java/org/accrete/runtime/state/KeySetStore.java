package org.accrete.runtime.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;

/** A set of rows that are the keys of an index, such as the vertices that a search has reached. */
final class KeySetStore extends KeyedStore {
  KeySetStore(List<Type> types, IndexKeys index, ScratchBuffers scratch) {
    super(types, types.size(), null, true, Optional.of(index), scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    int added = facts.findOrAdd(columns, count, scratch.rows);
    for (int i = 0; i < added; i++) {
      int fact = scratch.rows[scratch.chosen[i]];
      facts.changed(fact);
      firingQueue.improved(fact);
    }
  }
}
