package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.Rows;
import org.accrete.core.columns.SelectionVectors;
/**
 * Numbers groups in order of arrival, and keeps a count for each.
 *
 * <p>A scan often meets the same groups in the same order again: particles that stay together pass
 * through the same haloes. So each group remembers which came next, and that guess is tried before
 * the hash table. Such groups also lie side by side, so following them seldom waits for memory.
 */
final class GroupCounts implements AutoCloseable {
  private static final int UNKNOWN = RowHashIndex.ABSENT;

  /** Guessing starts from one row in this many, and those are looked up together. */
  private static final int ROWS_PER_START = 32;

  /** How often guessing starts again from where it went wrong, before the rest are looked up. */
  private static final int RESTARTS = 3;

  /** After a vector for which guessing did not pay, so many go without. */
  private static final int VECTORS_UNGUESSED = 8;

  /** A group's columns, and then its successor in the high half of a word and its count in the low. */
  private final Rows groups;

  private final int width;
  private final RowHashIndex index;
  private final long[][] keys;
  private final int[] chosen;
  private final int[] looked;

  /** Rises by what guessing has saved and falls by what it has cost, within bounds. */
  private int credit;

  GroupCounts(int width, ScratchBuffers scratch) {
    this.width = width;
    groups = new Rows(scratch.memory, width + 1);
    index = new RowHashIndex(groups, width, scratch);
    keys = new long[width][scratch.vectorRows];
    chosen = new int[scratch.vectorRows];
    looked = new int[scratch.vectorRows];
  }

  int size() {
    return groups.size();
  }

  /** With its hash table at its emptiest. */
  long bytes() {
    return groups.bytes() + 3L * Integer.BYTES * groups.size();
  }

  /** Gives the number of each row's group. New groups have a count of 0. */
  void findOrAdd(long[][] columns, int count, int[] found) {
    if (credit < 0) {
      credit += count / VECTORS_UNGUESSED + 1;
      index.findOrAdd(columns, count, found);
      for (int row = 1; row < count; row++) {
        link(found[row - 1], found[row]);
      }
      return;
    }
    Arrays.fill(found, 0, count, UNKNOWN);
    int starts = Math.ceilDiv(count, ROWS_PER_START);
    for (int i = 0; i < starts; i++) {
      chosen[i] = i * ROWS_PER_START;
    }
    int lookups = 0;
    for (int round = 0; round <= RESTARTS && starts > 0; round++) {
      lookups += starts;
      starts = guessFrom(starts, columns, count, found);
    }
    lookups += findTheRest(columns, count, found);
    credit = Math.min(credit + count * 3 / 4 - lookups, VECTORS_UNGUESSED * chosen.length);
  }

  /** Looks up the chosen rows and follows their successors. Chooses the rows where that fails. */
  private int guessFrom(int starts, long[][] columns, int count, int[] found) {
    SelectionVectors.gather(columns, chosen, starts, keys);
    index.find(keys, starts, looked);
    int failures = 0;
    for (int i = 0; i < starts; i++) {
      if (looked[i] != UNKNOWN) {
        int end = Math.min(count, (chosen[i] / ROWS_PER_START + 1) * ROWS_PER_START);
        int reached = follow(looked[i], columns, chosen[i], end, found);
        if (reached < end) {
          chosen[failures++] = reached;
        }
      }
    }
    return failures;
  }

  /** Returns the first row that is not its predecessor's successor. */
  private int follow(int first, long[][] columns, int from, int to, int[] found) {
    int group = first;
    found[from] = group;
    for (int row = from + 1; row < to; row++) {
      group = (int) (groups.get(group, width) >>> Integer.SIZE);
      long difference = 0;
      for (int column = 0; column < width; column++) {
        difference |= groups.get(group, column) ^ columns[column][row];
      }
      if (difference != 0) {
        return row;
      }
      found[row] = group;
    }
    return to;
  }

  private int findTheRest(long[][] columns, int count, int[] found) {
    int rest = 0;
    for (int row = 0; row < count; row++) {
      chosen[rest] = row;
      rest += found[row] >>> 31;
    }
    SelectionVectors.gather(columns, chosen, rest, keys);
    index.findOrAdd(keys, rest, looked);
    for (int i = 0; i < rest; i++) {
      int row = chosen[i];
      found[row] = looked[i];
      if (row > 0) {
        link(found[row - 1], found[row]);
      }
    }
    return rest;
  }

  private void link(int group, int successor) {
    groups.set(group, width, (long) successor << Integer.SIZE | (int) groups.get(group, width));
  }

  void increment(int group) {
    long word = groups.get(group, width) + 1;
    if ((int) word < 0) {
      throw MemoryExhausted.ofRows();
    }
    groups.set(group, width, word);
  }

  /** Gives these groups' columns, and after them their counts. */
  void gather(int[] numbers, int count, long[][] columns, long[] counts) {
    for (int column = 0; column < width; column++) {
      groups.gather(column, numbers, count, columns[column]);
    }
    groups.gather(width, numbers, count, counts);
    for (int i = 0; i < count; i++) {
      counts[i] = (int) counts[i];
    }
  }

  @Override
  public void close() {
    groups.close();
    index.close();
  }
}
