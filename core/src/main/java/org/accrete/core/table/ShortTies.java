package org.accrete.core.table;

import static org.accrete.core.table.BatchSorter.ROW_BITS;
import static org.accrete.core.table.BatchSorter.ROW_MASK;

/**
 * Sorts all the short ties among a {@link BatchSorter}'s entries together, a level at a time. Most
 * keys have a few rows, and sorting each key's by themselves would be all mispredicted branches. A
 * tied entry gets the number of its tie above the leading bits of its next sort key, so that one
 * insertion sort orders them all.
 */
final class ShortTies {
  private static final int TIE_SHIFT = Long.SIZE - 2 - ROW_BITS;
  private static final int KEY_BITS = TIE_SHIFT - ROW_BITS;

  private final RowOrder order;
  private final RowBatch rows;
  private final long[] entries;
  private final long[] keys;

  /** Where the entries are that still tie with a neighbour. */
  private final int[] places;

  private final ValueRange range = new ValueRange();

  /** The last two arrays are room to work in. */
  ShortTies(RowOrder order, RowBatch rows, long[] entries, long[] keys, int[] places) {
    this.order = order;
    this.rows = rows;
    this.entries = entries;
    this.keys = keys;
    this.places = places;
  }

  /**
   * Says false if it has left ties that need more than the leading bits of a sort key.
   *
   * @param exact whether entries that tie are known to agree at the level that they are sorted by
   */
  boolean sort(int from, int to, int sortedLevel, boolean exact) {
    if (exact && sortedLevel == order.levels() - 1) {
      return true;
    }
    int count = list(from, to);
    if (!exact && !agree(sortedLevel, count)) {
      return false;
    }
    for (int level = sortedLevel + 1; level < order.levels() && count > 0; level++) {
      if (agree(level, count)) {
        continue;
      } else if (order.needsRanks(level)) {
        return false;
      }
      boolean usedWholeKeys = sortByKeys(count);
      count = relist(count);
      if (!usedWholeKeys && !agree(level, count)) {
        return false;
      }
    }
    return true;
  }

  private int list(int from, int to) {
    int count = 0;
    int withLast = 0;
    for (int i = from; i < to - 1; i++) {
      int withNext = tie(entries[i], entries[i + 1]);
      places[count] = i;
      count += withLast | withNext;
      withLast = withNext;
    }
    places[count] = to - 1;
    return count + withLast;
  }

  private int relist(int before) {
    int count = 0;
    int withLast = 0;
    for (int i = 0; i < before - 1; i++) {
      int withNext = tie(keys[i], keys[i + 1]);
      places[count] = places[i];
      count += withLast | withNext;
      withLast = withNext;
    }
    places[count] = places[before - 1];
    return count + withLast;
  }

  /** 1 if so, and otherwise 0. */
  private static int tie(long entry, long other) {
    return (int) ((((entry ^ other) >>> ROW_BITS) - 1) >>> 63);
  }

  /** Loads the sort keys of a level, and says whether each tie has only one. */
  private boolean agree(int level, int count) {
    long[] values = rows.values(order.column(level));
    for (int i = 0; i < count; i++) {
      keys[i] = values[(int) (entries[places[i]] & ROW_MASK)];
    }
    order.toSortKeys(level, keys, 0, count);
    for (int i = 1; i < count; i++) {
      if (((keys[i] ^ keys[i - 1]) & -tie(entries[places[i]], entries[places[i - 1]])) != 0) {
        return false;
      }
    }
    return true;
  }

  /** The new entries begin with the bits 10, so they tie with no others. */
  private boolean sortByKeys(int count) {
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(range.clear().widen(keys, 0, count).span());
    long least = range.least;
    long number = 0;
    long last = ~entries[places[0]];
    for (int i = 0; i < count; i++) {
      long entry = entries[places[i]];
      number += 1 - tie(entry, last);
      last = entry;
      long key = (keys[i] - least) << -keyBits >>> -KEY_BITS;
      keys[i] = Long.MIN_VALUE | number << TIE_SHIFT | key << ROW_BITS | (entry & ROW_MASK);
    }
    BatchSorter.insert(keys, keys, 0, count);
    for (int i = 0; i < count; i++) {
      entries[places[i]] = keys[i];
    }
    return keyBits <= KEY_BITS;
  }
}
