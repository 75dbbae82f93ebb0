package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.List;
/**
 * Names, in one number, the part of a table that a partial aggregate covers: a range of positions
 * in one partition, or several whole partitions.
 *
 * <p>Invariant: any two slices of one stage are disjoint, or one contains the other. A range's
 * length is a power of two that divides its start, and whole partitions are put together only in a
 * stage's first epoch, where each has one owner. In ascending order, a slice comes before those that
 * it contains.
 */
public final class Slice {
  private static final int LENGTH_BITS = 6;
  private static final int POSITION_BITS = 38;

  /** A slice of whole partitions lists them, each in so many bits. */
  private static final int MEMBER_BITS = 15;

  private static final int MOST_MEMBERS = 4;

  private Slice() {}

  /** The range may reach beyond the partition's last position. */
  public static long ofRange(int partition, long start, long length) {
    if (Long.bitCount(length) != 1 || start % length != 0 || start + length > 1L << POSITION_BITS) {
      throw new IllegalArgumentException("no slice has %d positions from %d".formatted(length, start));
    }
    return (firstOf(partition) + start) << LENGTH_BITS | Long.numberOfLeadingZeros(length);
  }

  public static long ofPartition(int partition) {
    return ofRange(partition, 0, 1L << POSITION_BITS);
  }

  public static boolean canUnite(List<Integer> partitions) {
    return partitions.size() <= MOST_MEMBERS
        && partitions.stream().allMatch(partition -> partition + 1 < 1 << MEMBER_BITS);
  }

  /** Only for partitions that it {@link #canUnite}. */
  public static long ofPartitions(List<Integer> partitions) {
    long members = 0;
    for (int partition : partitions) {
      members = members << MEMBER_BITS | (partition + 1);
    }
    return members | Long.MIN_VALUE;
  }

  private static long firstOf(int partition) {
    return (long) partition << POSITION_BITS;
  }

  /**
   * Picks, from the slices that have reported on one group, those that lie in no other. Every row
   * of the table is in some slice that has reported in full, so these cover each row once.
   */
  public static final class Cover {
    /** For each partition, the last group for which it came whole among others. */
    private long[] unitedIn = new long[0];

    private long group = 1;
    private long coveredUpTo;

    /** Goes on to the next group. */
    public void clear() {
      group++;
      coveredUpTo = 0;
    }

    /** Takes a group's slices in ascending order, each once, and says whether this one counts. */
    public boolean add(long slice) {
      if (slice < 0) {
        for (long rest = slice & Long.MAX_VALUE; rest != 0; rest >>>= MEMBER_BITS) {
          addUnited((int) (rest & ((1 << MEMBER_BITS) - 1)) - 1);
        }
        return true;
      }
      long start = slice >>> LENGTH_BITS;
      int partition = (int) (start >>> POSITION_BITS);
      if (start < coveredUpTo || (partition < unitedIn.length && unitedIn[partition] == group)) {
        return false;
      }
      coveredUpTo = start + (Long.MIN_VALUE >>> (slice & ((1 << LENGTH_BITS) - 1)));
      return true;
    }

    private void addUnited(int partition) {
      if (partition >= unitedIn.length) {
        unitedIn = Arrays.copyOf(unitedIn, 2 * partition + 1);
      } else if (unitedIn[partition] == group) {
        throw new IllegalStateException("two workers have both aggregated partition " + partition);
      }
      unitedIn[partition] = group;
    }
  }
}
