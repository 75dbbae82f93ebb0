package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store;

/** How many distinct witnesses each key has. */
final class CountStore extends DerivedCounts<RowStore> {
  CountStore(List<Type> types, boolean fires, ScratchBuffers scratch) {
    super(
        new RowStore(types, Store.Merge.SET, scratch),
        types.subList(0, types.size() - 1),
        fires,
        scratch);
  }

  @Override
  public void merge(long[][] columns, int count) {
    long known = evidence.size();
    evidence.merge(columns, count);
    countFrom(known);
  }

  @Override
  void restoreEvidence(ByteBuffer section) {
    long known = evidence.size();
    evidence.restore(section);
    countFrom(known);
  }

  private void countFrom(long firstNew) {
    if (firstNew < evidence.size()) {
      long[][] fresh = scratch.columns(evidence.facts().width());
      counts.increment(fresh, evidence.read(firstNew, scratch.vectorRows, fresh));
    }
  }
}
