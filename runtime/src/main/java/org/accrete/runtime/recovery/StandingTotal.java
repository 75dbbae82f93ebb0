package org.accrete.runtime.recovery;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.accrete.runtime.port.Rewind;

/**
 * How much of a stage's running time a rewind undoes, as one worker saw it pass. The facts that a
 * rewind makes pending cannot tell that: what a lost node had not saved, nobody knows of.
 */
final class UndoneTime {
  /** Several minutes' worth. A rewind goes further only if it goes to the start. */
  private static final int MOST_GENERATIONS = 512;

  /** By generation, what {@link #standingNanos} was when it began. */
  private final NavigableMap<Integer, Long> beginnings = new TreeMap<>();

  /** The running time that no rewind has undone. */
  private long standingNanos;

  void ran(int generation, long nanos) {
    beginnings.putIfAbsent(generation, standingNanos);
    standingNanos += nanos;
    if (beginnings.size() > MOST_GENERATIONS) {
      beginnings.pollFirstEntry();
    }
  }

  long rewind(int point) {
    Map.Entry<Integer, Long> firstUndone = beginnings.higherEntry(point);
    long keptNanos =
        point == Rewind.NOTHING ? 0 : firstUndone == null ? standingNanos : firstUndone.getValue();
    long undoneNanos = standingNanos - keptNanos;
    standingNanos = keptNanos;
    beginnings.tailMap(point, false).clear();
    return undoneNanos;
  }
}
