package org.accrete.engine.store;

import org.accrete.base.columns.Hashing;
import org.accrete.base.columns.Selection;
import org.accrete.base.memory.Rows;
import org.accrete.base.memory.Span;
import org.accrete.base.table.Key;

/**
 * Numbers values as they first appear. A slot holds a value beside its number plus one, so a search
 * misses the cache once where a {@link KeyIndex} does twice, for four times the memory. Slots are
 * in order of their hashes, so growing reads and writes them in order.
 */
final class Numbering implements AutoCloseable {
  private static final long SALT = 0xA4093822299F31D0L;
  private static final int MOST_BITS_AHEAD = 2;

  private final Rows values;
  private final Scratch scratch;
  private final int[] places;
  private Span slots;
  private int bits;

  /** New values are appended to the rows, which have one column. */
  Numbering(Rows values, Scratch scratch) {
    this.values = values;
    this.scratch = scratch;
    places = new int[scratch.vectorRows];
    slots = new Span(scratch.memory);
  }

  /** Makes room for some more values, and if it must grow, for as many as are expected in all. */
  void reserve(int more, long expected) {
    if (2L * (values.size() + more) > 1L << bits) {
      int needed = Key.bitsFor(2 * (values.size() + more));
      grow(Math.clamp(Key.bitsFor((int) (2 * expected)), needed, needed + MOST_BITS_AHEAD));
    }
  }

  void number(long[] wanted, int count, int[] numbers) {
    int[] chosen = scratch.chosen;
    for (int i = 0; i < count; i++) {
      places[i] = home(wanted[i]);
    }
    int doubtful = Selection.nonZero(guess(wanted, count, numbers), count, chosen);
    int known = values.size();
    int added = 0;
    for (int next = 0; next < doubtful; next++) {
      int i = chosen[next];
      int place = search(places[i], wanted[i]);
      if (slots.get(place + 1) == 0) {
        chosen[added++] = i;
        slots.set(place, wanted[i]);
        slots.set(place + 1, known + added);
      }
      numbers[i] = (int) slots.get(place + 1) - 1;
    }
    values.write(0, values.extend(added), wanted, chosen, added);
  }

  /** Takes each value to be in its first slot, and gives zero where it is. It has no branches. */
  private long[] guess(long[] wanted, int count, int[] numbers) {
    long[] doubts = scratch.doubts;
    for (int i = 0; i < count; i++) {
      doubts[i] = slots.get(places[i]);
    }
    for (int i = 0; i < count; i++) {
      long number = slots.get(places[i] + 1) - 1;
      numbers[i] = (int) number;
      doubts[i] = (doubts[i] ^ wanted[i]) | (number >>> 63);
    }
    return doubts;
  }

  private int home(long value) {
    return (int) (Hashing.extend(SALT, value) >>> (Long.SIZE - bits)) * 2;
  }

  /** The value's slot, or the free one where it belongs. */
  private int search(int from, long value) {
    int place = from;
    while (slots.get(place + 1) != 0 && slots.get(place) != value) {
      place = (place + 2) & ((2 << bits) - 1);
    }
    return place;
  }

  private void grow(int newBits) {
    int oldEnd = bits == 0 ? 0 : 2 << bits;
    Span larger = new Span(scratch.memory);
    larger.reserve(2 << newBits);
    try (Span old = slots) {
      slots = larger;
      bits = newBits;
      for (int from = 0; from < oldEnd; from += 2) {
        if (old.get(from + 1) != 0) {
          int place = search(home(old.get(from)), old.get(from));
          slots.set(place, old.get(from));
          slots.set(place + 1, old.get(from + 1));
        }
      }
    }
  }

  @Override
  public void close() {
    slots.close();
  }
}
