package org.accrete.runtime.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.accrete.core.table.HashRange;
import org.accrete.runtime.state.SequentialPending.Mark;

/**
 * Which of a partition's keys have been aggregated. Its range of hashes is cut into as many equal
 * positions as it has rows, and those are pending or stamped as a scan's rows would be.
 */
public final class SlicePositions implements FactSource {
  /** A rewind that undoes more slices than this finds them short. */
  private static final int MOST_BEGINNINGS = 16;

  private final long size;
  private final SequentialPending pending = new SequentialPending(this);

  /** Where the latest slices begin, and the generations in which they did. */
  private final List<Mark> beginnings = new ArrayList<>();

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

  /** A slice begins at the first pending position. */
  public void beginSlice(int generation) {
    beginnings.removeIf(each -> each.position() >= firstPending());
    beginnings.add(new Mark(generation, firstPending()));
    if (beginnings.size() > MOST_BEGINNINGS) {
      beginnings.removeFirst();
    }
  }

  /** Forgets any work on the first pending position, and gives the last generation before it. */
  public OptionalInt writeOffNextSlice() {
    Optional<Mark> begun =
        beginnings.stream().filter(each -> each.position() == firstPending()).findFirst();
    begun.ifPresent(beginnings::remove);
    return begun.stream().mapToInt(each -> each.generation() - 1).findFirst();
  }

  public List<Mark> beginnings() {
    return List.copyOf(beginnings);
  }

  public void restoreBeginnings(List<Mark> saved) {
    beginnings.clear();
    beginnings.addAll(saved);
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
