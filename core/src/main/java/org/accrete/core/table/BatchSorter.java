package org.accrete.core.table;

import java.util.Arrays;
import java.util.Objects;

/**
 * Sorts rows that fit the processor's cache, and then gives them out. The rows never move: an
 * <i>entry</i> holds the leading bits of a row's sort key above the row's number.
 *
 * <p>It is a most-significant-digit radix sort with about one bucket for each row. Hashes are
 * uniform, so one counting pass and a few insertions order them. Rows that still tie are sorted
 * again, on the range of keys that is left or on the next level.
 */
final class BatchSorter {
  static final int ROW_BITS = 16;
  static final long ROW_MASK = (1 << ROW_BITS) - 1;
  private static final int KEY_BITS = Long.SIZE - 1 - ROW_BITS;
  private static final int MOST_INSERTED = 12;

  final RowBatch rows;
  private final RowOrder order;
  private final long[] entries;
  private final long[] spare;
  private final int[] counts;
  private final ShortTies shortTies;
  private final GroupMerger groups;
  private final ValueRange range = new ValueRange();
  private int size;
  private int next;
  private boolean inPlace;

  BatchSorter(RowOrder order, int width, int capacity) {
    this.order = order;
    rows = new RowBatch(width, Objects.checkIndex(capacity, (1 << ROW_BITS) + 1));
    entries = new long[capacity];
    spare = new long[capacity];
    counts = new int[1 << KeyColumns.bitsFor(capacity)];
    groups = new GroupMerger(order, rows, counts);
    shortTies = new ShortTies(order, rows, entries, spare, counts);
  }

  /** Sorts the first rows, which must have their hashes, and agree at all earlier levels. */
  void sort(int count, int firstLevel) {
    accept(count);
    inPlace = false;
    for (int row = 0; row < count; row++) {
      entries[row] = row;
    }
    if (count > 1) {
      sort(0, count, firstLevel);
    }
  }

  /** The same for rows that are in sorted pieces, which end at these places. */
  void merge(int[] ends) {
    accept(ends.length == 0 ? 0 : ends[ends.length - 1]);
    inPlace = ends.length < 2;
    if (!inPlace
        && !StretchMerger.merge(order, rows, ends, entries)
        && !groups.merge(ends, entries, spare)) {
      sort(size, 0);
    }
  }

  /** Takes the first rows to be in order already. */
  void accept(int count) {
    size = count;
    next = 0;
    inPlace = true;
  }

  int remaining() {
    return size - next;
  }

  /** As {@link RowCursor#read}. */
  int read(long[][] into, int at, int limit) {
    int count = Math.min(limit, size - next);
    for (int column = 0; column < rows.columns.length; column++) {
      if (inPlace) {
        System.arraycopy(rows.columns[column], next, into[column], at, count);
      } else {
        gather(rows.columns[column], next, count, into[column], at);
      }
    }
    next += count;
    return count;
  }

  private void gather(long[] values, int from, int count, long[] out, int at) {
    for (int i = 0; i < count; i++) {
      out[at + i] = values[(int) (entries[from + i] & ROW_MASK)];
    }
  }

  private void sort(int from, int to, int firstLevel) {
    int level = firstLevel;
    while (level < order.levels() && !loadSortKeys(from, to, level)) {
      level++;
    }
    if (level == order.levels()) {
      return;
    }
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(range.span());
    int sortedBits = KEY_BITS;
    if (to - from <= MOST_INSERTED) {
      makeEntries(from, to, keyBits, spare);
    } else {
      makeEntries(from, to, keyBits, entries);
      int bits = Math.min(keyBits, KeyColumns.bitsFor(to - from));
      sortedBits = distribute(from, to, bits) ? KEY_BITS : bits;
    }
    insert(spare, entries, from, to);
    if (sortedBits < KEY_BITS) {
      sortTiesOver(MOST_INSERTED, from, to, keyBits <= sortedBits ? level + 1 : level);
    }
    if (!shortTies.sort(from, to, level, keyBits <= KEY_BITS)) {
      sortTiesOver(1, from, to, level);
    }
  }

  /** Puts the sort keys in {@link #spare} and their range in {@link #range}; says if any differ. */
  private boolean loadSortKeys(int from, int to, int level) {
    gather(rows.values(order.column(level)), from, to - from, spare, from);
    order.toSortKeys(level, spare, from, to);
    if (range.clear().widen(spare, from, to).span() != 0 && order.needsRanks(level)) {
      SymbolRanks ranks = order.ranks();
      ranks.add(spare, from, to);
      ranks.replace(spare, from, to);
      range.set(0, ranks.size() - 1L);
    }
    return range.span() != 0;
  }

  private void makeEntries(int from, int to, int keyBits, long[] out) {
    long least = range.least;
    for (int i = from; i < to; i++) {
      out[i] = (((spare[i] - least) << -keyBits >>> 1) & ~ROW_MASK) | (entries[i] & ROW_MASK);
    }
  }

  /**
   * Moves the entries to {@link #spare}, in order of their leading bits. Those of a bucket that is
   * too full for insertion lose the rest of their keys, and so tie. Says whether none did.
   */
  private boolean distribute(int from, int to, int bits) {
    int shift = Long.SIZE - 1 - bits;
    Arrays.fill(counts, 0, 1 << bits, 0);
    count(from, to, shift);
    boolean crowded = startBuckets(from, 1 << bits);
    scatter(from, to, shift);
    long kept = (-1L << shift) | ROW_MASK;
    for (int bucket = 0, start = from; crowded && bucket < 1 << bits; start = counts[bucket++]) {
      if (counts[bucket] - start > MOST_INSERTED) {
        for (int i = start; i < counts[bucket]; i++) {
          spare[i] &= kept;
        }
      }
    }
    return !crowded;
  }

  private void count(int from, int to, int shift) {
    for (int i = from; i < to; i++) {
      counts[(int) (entries[i] >>> shift)]++;
    }
  }

  private boolean startBuckets(int from, int buckets) {
    int room = 0;
    for (int bucket = 0, start = from; bucket < buckets; bucket++) {
      int count = counts[bucket];
      counts[bucket] = start;
      start += count;
      room |= MOST_INSERTED - count;
    }
    return room < 0;
  }

  private void scatter(int from, int to, int shift) {
    for (int i = from; i < to; i++) {
      spare[counts[(int) (entries[i] >>> shift)]++] = entries[i];
    }
  }

  /** An insertion sort. The two arrays may be one. */
  static void insert(long[] unsorted, long[] sorted, int from, int to) {
    long greatest = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      long entry = unsorted[i];
      if (entry >= greatest) {
        sorted[i] = entry;
        greatest = entry;
        continue;
      }
      int at = i;
      do {
        sorted[at] = sorted[at - 1];
      } while (--at > from && sorted[at - 1] > entry);
      sorted[at] = entry;
    }
  }

  static boolean tie(long entry, long other) {
    return (entry ^ other) >>> ROW_BITS == 0;
  }

  /** Sorts each tie of more than so many entries by itself. Afterwards they tie with nothing. */
  private void sortTiesOver(int length, int from, int to, int level) {
    for (int start = nextTie(length, from, to), end; start < to; start = nextTie(length, end, to)) {
      end = start + length + 1;
      while (end < to && tie(entries[start], entries[end])) {
        end++;
      }
      sort(start, end, level);
      for (int i = start; i < end; i++) {
        entries[i] = (~(long) i << ROW_BITS) | (entries[i] & ROW_MASK);
      }
    }
  }

  private int nextTie(int length, int from, int to) {
    for (int i = from; i < to - length; i++) {
      if (tie(entries[i], entries[i + length])) {
        return i;
      }
    }
    return to;
  }
}
