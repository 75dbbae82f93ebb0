package org.accrete.runtime.state;

import java.util.Arrays;
import java.util.List;

/**
 * Names, in one number, the part of a table that a partial aggregate covers: a range of positions
 * in one partition, or several whole partitions.
 *
 * <p>Invariant: any two slices of one stage are disjoint, or one contains the other. A range's
 * length is a power of two that divides its start, and whole partitions are put together only in a
 * stage's first epoch, where each has one owner. In ascending order, a slice comes before those
 * that it contains.
 */
public final class Slice {
  private static final int LENGTH_BITS = 6;
  private static final int POSITION_BITS = 38;

  /** A slice of whole partitions lists them, and ends with how many bits each takes. */
  private static final int LIST_BITS = Long.SIZE - 1 - LENGTH_BITS;

  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  private Slice() {}

  /** The range may reach beyond the partition's last position. */
  public static long ofRange(int partition, long start, long length) {
    if (Long.bitCount(length) != 1 || start % length != 0 || start + length > 1L << POSITION_BITS) {
      throw new IllegalArgumentException(
          "no slice has %d positions from %d".formatted(length, start));
    }
    return (firstOf(partition) + start) << LENGTH_BITS | Long.numberOfLeadingZeros(length);
  }

  public static long ofPartition(int partition) {
    return ofRange(partition, 0, 1L << POSITION_BITS);
  }

  /** Whether so many of a cluster's partitions can be one slice. */
  public static boolean canUnite(int members, int partitions) {
    return members * bitsPerMember(partitions) <= LIST_BITS;
  }

  /** Only for as many members as it {@link #canUnite}. */
  public static long ofPartitions(List<Integer> members, int partitions) {
    long list = 0;
    for (int member : members) {
      list = list << bitsPerMember(partitions) | (member + 1);
    }
    return Long.MIN_VALUE | list << LENGTH_BITS | bitsPerMember(partitions);
  }

  private static int bitsPerMember(int partitions) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(partitions);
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
        int bits = (int) slice & LENGTH_MASK;
        for (long list = (slice & Long.MAX_VALUE) >>> LENGTH_BITS; list != 0; list >>>= bits) {
          addUnited((int) (list & ((1L << bits) - 1)) - 1);
        }
        return true;
      }
      long start = slice >>> LENGTH_BITS;
      int partition = (int) (start >>> POSITION_BITS);
      if (start < coveredUpTo || (partition < unitedIn.length && unitedIn[partition] == group)) {
        return false;
      }
      coveredUpTo = start + (Long.MIN_VALUE >>> (slice & LENGTH_MASK));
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
