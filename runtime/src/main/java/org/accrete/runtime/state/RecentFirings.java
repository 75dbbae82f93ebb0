package org.accrete.runtime.state;

import java.util.ArrayDeque;
import java.util.Deque;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/**
 * The numbers of the facts that a {@link FiringQueue} fired last, in a ring. Recent facts lie all
 * over a store, so without it even a short rewind would go through every stamp.
 *
 * <p>Invariant: it lists every firing of a generation after {@code forgotten}.
 */
final class RecentFirings implements AutoCloseable {
  /** A rewind that undoes more than the ring holds costs far more than its scan. */
  private static final int PLACES_PER_ENTRY = 16;

  /** A smaller store is scanned in a moment, and has no ring. */
  private static final int FEWEST_VECTORS = 4;

  /** A generation's first entry, counted over all that were ever added. */
  private record Start(int generation, long entry) {}

  private final NativeArray ring;
  private final int vectorRows;
  private final Deque<Start> starts = new ArrayDeque<>();
  private int capacity;
  private long end;
  private int forgotten;

  RecentFirings(Memory memory, int vectorRows) {
    ring = new NativeArray(memory);
    this.vectorRows = vectorRows;
  }

  /** Generations never fall. The store has so many places. */
  void add(int[] facts, int count, int generation, int places) {
    int wanted = places / PLACES_PER_ENTRY;
    if (wanted >= Math.max(2 * capacity, FEWEST_VECTORS * vectorRows)) {
      forgetUpTo(starts.isEmpty() ? forgotten : starts.getLast().generation());
      capacity = wanted;
      ring.clearInts(capacity);
    }
    if (capacity == 0 || generation <= forgotten || ring.isSpilled()) {
      forgetUpTo(Math.max(forgotten, generation));
      return;
    }
    if (starts.isEmpty() || starts.getLast().generation() < generation) {
      starts.add(new Start(generation, end));
    }
    int at = (int) (end % capacity);
    for (int i = 0; i < count; i++) {
      ring.setInt(at, facts[i]);
      at = at + 1 == capacity ? 0 : at + 1;
    }
    end += count;
    while (!starts.isEmpty() && starts.getFirst().entry() < end - capacity) {
      forgotten = starts.removeFirst().generation();
    }
  }

  /** For facts that have got stamps, or new numbers, in some other way. */
  void forgetUpTo(int generation) {
    forgotten = generation;
    starts.clear();
  }

  boolean hasAllAfter(int generation) {
    return generation >= forgotten;
  }

  /** Removes some of the firings after this generation, and says how many. 0 means none is left. */
  int takeAfter(int generation, int[] facts) {
    while (!starts.isEmpty() && starts.getLast().entry() == end) {
      starts.removeLast();
    }
    if (starts.isEmpty() || starts.getLast().generation() <= generation) {
      return 0;
    }
    int count = (int) Math.min(facts.length, end - starts.getLast().entry());
    end -= count;
    for (int i = 0; i < count; i++) {
      facts[i] = ring.getInt((int) ((end + i) % capacity));
    }
    return count;
  }

  @Override
  public void close() {
    ring.close();
    capacity = 0;
    forgetUpTo(Integer.MAX_VALUE);
  }
}
