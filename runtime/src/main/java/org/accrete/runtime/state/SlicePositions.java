package org.accrete.runtime.state;

import org.accrete.core.table.HashRange;

/**
 * Which of a partition's keys have been aggregated. Its range of hashes is cut into as many equal
 * positions as it has rows, and those are pending or stamped as a scan's rows would be.
 */
public final class SlicePositions implements FactSource {
  private final long size;
  private final SequentialPending pending = new SequentialPending(this);

  public SlicePositions(long rows) {
    size = rows;
  }

  public SequentialPending pending() {
    return pending;
  }

  @Override
  public long size() {
    return size;
  }

  /** Positions have no columns to copy. */
  @Override
  public int read(long from, int limit, long[][] columns) {
    return (int) Math.min(limit, size - from);
  }

  public long firstPending() {
    return size - pending.count();
  }

  /**
   * Begins to fire so many pending positions. Says whether only restored partitions lack what
   * follows from them.
   */
  public boolean take(int count) {
    return pending.take(count, new long[0][]) == count && pending.takenOnlyForRestored();
  }

  /** Stamps all positions before this one. */
  public void fired(long end, int generation) {
    while (firstPending() < end) {
      take(Math.toIntExact(end - firstPending()));
      pending.fired(generation);
    }
  }

  /** The hashes of some positions, given those of all. */
  public HashRange hashes(HashRange all, long from, long to) {
    long step = Long.divideUnsigned(all.last() - all.first(), size);
    return new HashRange(
        from == 0 ? HashRange.ALL.first() : all.first() + from * step,
        to == size ? HashRange.ALL.last() : all.first() + to * step - 1);
  }
}
