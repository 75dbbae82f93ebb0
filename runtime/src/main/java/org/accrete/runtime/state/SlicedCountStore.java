package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store;

/** For each key, the sum of the greatest count that each of its slices has reported. */
final class SlicedCountStore extends DerivedCounts<BestValueStore> {
  private final int countColumn;

  SlicedCountStore(List<Type> types, boolean fires, ScratchBuffers scratch) {
    super(
        new BestValueStore(types, Store.Merge.MAX, false, scratch),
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
