package org.accrete.runtime.recovery;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.accrete.runtime.port.Rewind;

/**
 * An amount that grows as a stage runs, such as its time, less what rewinds have undone. The facts
 * that a rewind makes pending cannot tell that: what a lost node had not saved, nobody knows of.
 */
public final class StandingTotal {
  /** Several minutes' worth. A rewind goes further only if it goes to the start. */
  private static final int MOST_GENERATIONS = 512;

  /** By generation, what {@link #standing} was when it began. */
  private final NavigableMap<Integer, Long> beginnings = new TreeMap<>();

  private long standing;

  public void add(int generation, long amount) {
    beginnings.putIfAbsent(generation, standing);
    standing += amount;
    if (beginnings.size() > MOST_GENERATIONS) {
      beginnings.pollFirstEntry();
    }
  }

  public long standing() {
    return standing;
  }

  /** Says how much that undoes. */
  public long rewind(int point) {
    Map.Entry<Integer, Long> firstUndone = beginnings.higherEntry(point);
    long kept =
        point == Rewind.NOTHING ? 0 : firstUndone == null ? standing : firstUndone.getValue();
    long undone = standing - kept;
    standing = kept;
    beginnings.tailMap(point, false).clear();
    return undone;
  }
}
