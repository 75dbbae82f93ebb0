package org.accrete.engine.store;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Store;

/** For each key, the sum of the greatest count that each of its slices has reported. */
final class TotalStore extends DerivedCounts<ValueStore> {
  private final int countColumn;

  TotalStore(List<Type> types, boolean fires, Scratch scratch) {
    super(
        new ValueStore(types, Store.Merge.MAX, false, scratch),
        types.subList(0, types.size() - 2),
        fires,
        scratch);
    countColumn = types.size() - 1;
  }

  @Override
  public void merge(long[][] columns, int count) {
    evidence.raise(columns, count);
    counts.add(columns, columns[countColumn], count);
  }

  @Override
  void restoreEvidence(ByteBuffer section) {
    int count = section.getInt();
    merge(evidence.unpackSaved(section, count), count);
  }
}
