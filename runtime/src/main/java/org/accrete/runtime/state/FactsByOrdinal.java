package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.memory.RowList;

/**
 * A store's facts as they are sealed {@linkplain Seal.Method#BESIDE_INDEX beside an index}. Those
 * that have an ordinal all get the last one's key, and a run packs both a constant and a count into
 * no bits.
 */
public final class FactsByOrdinal implements RowList {
  private final RowList facts;
  private final int unindexed;
  private final long[][] last;

  /** There must be a fact. */
  public FactsByOrdinal(RowList facts) {
    this.facts = facts;
    unindexed = facts instanceof IndexedFactList list ? list.hashed().size() : facts.size();
    last = new long[facts.width() - 1][1];
    if (unindexed < facts.size()) {
      ((IndexedFactList) facts).readLastKey(last);
    }
  }

  @Override
  public int size() {
    return facts.size();
  }

  @Override
  public int width() {
    return facts.width() + 1;
  }

  @Override
  public long bytes() {
    return facts.bytes();
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    int withKeys = Math.clamp(unindexed - firstRow, 0, count);
    if (column < last.length) {
      if (withKeys > 0) {
        facts.read(column, firstRow, withKeys, out);
      }
      Arrays.fill(out, withKeys, count, last[column][0]);
    } else if (column == last.length) {
      facts.read(column, firstRow, count, out);
    } else {
      Arrays.fill(out, 0, withKeys, -1);
      if (withKeys < count) {
        ((IndexedFactList) facts)
            .readOrdinals(firstRow + withKeys, count - withKeys, out, withKeys);
      }
    }
  }
}
