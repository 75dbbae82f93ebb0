package org.accrete.runtime.state;

import org.accrete.core.memory.Rows;
import org.accrete.runtime.expression.ExactSum;

/**
 * Adds up terms of an {@link ExactSum} for numbered groups. A group's terms are usually of like
 * size, so it has a few adjacent limbs in one row, round those of its first term. Any other limb is
 * looked up in a hash table.
 *
 * <p>A limb is read if any term has added to it, even if it has come to 0.
 */
final class LimbWindows implements AutoCloseable {
  /**
   * A row's first word has a bit for each limb that is used, and above them the first one's number.
   */
  private static final int USED_BITS = 16;

  private final int limbs;
  private final Rows windows;

  /** By group and limb. */
  private final GroupTotals outliers;

  private final long[][] outlier = new long[3][1];

  /** Where reading has got to: each window's limbs in turn, and then the outliers. */
  private long position;

  LimbWindows(int limbs, ScratchBuffers scratch) {
    this.limbs = limbs;
    windows = new Rows(scratch.memory, 1 + limbs);
    outliers = new GroupTotals(2, scratch);
  }

  /** Makes room for so many groups. */
  void reserve(int groups) {
    windows.extend(groups - windows.size());
  }

  /** Adds to three limbs. An amount of 0 is left out. */
  void add(int group, int limb, long low, long middle, long high) {
    long used = isNonZero(low) | isNonZero(middle) << 1 | isNonZero(high) << 2;
    long header = windows.get(group, 0);
    int spare = limbs - ExactSum.TERM_DIGITS;
    int first = header == 0 ? limb - spare / 2 : (int) (header >> USED_BITS);
    int offset = limb - first;
    if (used != 0 && offset >= 0 && offset <= spare) {
      windows.set(group, 0, header | (long) first << USED_BITS | used << offset);
      windows.add(group, 1 + offset, low, middle, high);
    } else {
      addLimb(group, limb, low);
      addLimb(group, limb + 1, middle);
      addLimb(group, limb + 2, high);
    }
  }

  private static long isNonZero(long amount) {
    return (amount | -amount) >>> 63;
  }

  private void addLimb(int group, int limb, long amount) {
    if (amount == 0) {
      return;
    }
    long header = windows.get(group, 0);
    int offset = limb - (int) (header >> USED_BITS);
    if (offset >= 0 && offset < limbs) {
      windows.set(group, 0, header | 1L << offset);
      windows.set(group, 1 + offset, Math.addExact(windows.get(group, 1 + offset), amount));
    } else {
      outlier[0][0] = group;
      outlier[1][0] = limb;
      outlier[2][0] = amount;
      outliers.add(outlier, outlier[2], 1);
    }
  }

  void beginReading() {
    position = 0;
  }

  /** Reads as many limbs as there is room for, and says how many: 0 at the end. */
  int read(int[] groups, long[] numbers, long[] amounts) {
    long end = (long) windows.size() * limbs;
    int count = 0;
    for (; position < end && count < groups.length; position++) {
      int group = (int) (position / limbs);
      int offset = (int) (position - (long) group * limbs);
      long header = windows.get(group, 0);
      groups[count] = group;
      numbers[count] = (header >> USED_BITS) + offset;
      amounts[count] = windows.get(group, 1 + offset);
      count += (int) (header >>> offset & 1);
    }
    Rows rest = outliers.rows();
    for (; position < end + rest.size() && count < groups.length; position++) {
      int row = (int) (position - end);
      groups[count] = (int) rest.get(row, 0);
      numbers[count] = rest.get(row, 1);
      amounts[count++] = rest.get(row, 2);
    }
    return count;
  }

  long bytes() {
    return windows.bytes() + outliers.bytes();
  }

  @Override
  public void close() {
    windows.close();
    outliers.close();
  }
}
