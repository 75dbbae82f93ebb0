package org.accrete.runtime.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store;

/**
 * A count for each key, beside the evidence for it. A count only ever rises by evidence that is
 * new, here and when restoring, so nothing that is replayed counts twice.
 */
abstract sealed class DerivedCounts<E extends StoreState> implements StoreState
    permits CountStore, SlicedCountStore {
  private static final int EVIDENCE = 0;
  private static final int COUNTS = 1;

  final E evidence;
  final BestValueStore counts;
  final ScratchBuffers scratch;

  DerivedCounts(E evidence, List<Type> keyTypes, boolean fires, ScratchBuffers scratch) {
    this.evidence = evidence;
    this.scratch = scratch;
    List<Type> counted = new ArrayList<>(keyTypes);
    counted.add(Type.NUMBER);
    counts = new BestValueStore(counted, Store.Merge.COUNT, fires, scratch);
  }

  /** Applies a section that the evidence saved, and counts what is new in it. */
  abstract void restoreEvidence(ByteBuffer section);

  @Override
  public RowList facts() {
    return counts.facts();
  }

  @Override
  public PendingFacts pending() {
    return counts.pending();
  }

  @Override
  public void beginCheckpoint() {
    evidence.beginCheckpoint();
    counts.beginCheckpoint();
  }

  @Override
  public boolean save(ByteSink out) {
    int kindAt = out.size();
    out.putInt(EVIDENCE);
    if (evidence.save(out)) {
      return true;
    }
    out.patchInt(kindAt, COUNTS);
    return counts.save(out);
  }

  @Override
  public void markAllDirty() {
    evidence.markAllDirty();
    counts.markAllDirty();
  }

  @Override
  public void restore(ByteBuffer section) {
    if (section.getInt() == COUNTS) {
      counts.restore(section);
    } else {
      restoreEvidence(section);
    }
  }

  @Override
  public void close() {
    evidence.close();
    counts.close();
  }
}
