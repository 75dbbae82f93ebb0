package org.accrete.runtime.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.runtime.port.Rewind;

/**
 * Fires a {@link FactSource} in order. The rows before the cursor are fired and the rest are
 * pending, so one mark for each generation stands in for a stamp on every row.
 */
public final class SequentialPending implements PendingFacts {
  private static final int MAX_MARKS = 128;

  /** Every row before {@code position} was fired in this generation or an earlier one. */
  public record Mark(int generation, long position) {}

  private final FactSource source;
  private final List<Mark> marks = new ArrayList<>();
  private long position;
  private int taken;

  /**
   * Before here, only the partitions that are behind lack any consequences. It outlasts the marks
   * that showed it, or a second epoch would have the same rows sent to everyone.
   */
  private long knownAhead;

  public SequentialPending(FactSource source) {
    this.source = source;
  }

  @Override
  public long count() {
    return source.size() - position;
  }

  @Override
  public long priority() {
    return -count();
  }

  @Override
  public int take(int limit, long[][] columns) {
    long alike = position < knownAhead ? Math.min(limit, knownAhead - position) : limit;
    taken = source.read(position, (int) alike, columns);
    return taken;
  }

  @Override
  public void readDeferred(int column, long[] values) {
    source.readDeferred(column, values);
  }

  @Override
  public void putBack() {
    taken = 0;
  }

  @Override
  public void fired(int generation) {
    position += taken;
    taken = 0;
    if (!marks.isEmpty() && marks.getLast().generation() == generation) {
      marks.removeLast();
    }
    marks.add(new Mark(generation, position));
    if (marks.size() > MAX_MARKS) {
      // Without its mark, a row looks as if it was fired later than it was, which is safe.
      for (int i = 0; i < MAX_MARKS / 4; i++) {
        marks.remove(i);
      }
    }
  }

  @Override
  public boolean takenOnlyForRestored() {
    return position < knownAhead;
  }

  @Override
  public long rewind(int point, int ahead) {
    // A firing that was cut short is done again too.
    long before = position + Math.min(taken, 1);
    taken = 0;
    marks.removeIf(mark -> mark.generation() > ahead);
    knownAhead = Math.max(knownAhead, markedPosition());
    marks.removeIf(mark -> mark.generation() > point);
    position = markedPosition();
    return before - position;
  }

  /**
   * Lets the source drop the rows that were fired up to this generation. Says up to which they had
   * been, or {@link Rewind#NOTHING} if it dropped none.
   */
  public int discardFired(int generation) {
    Mark last = null;
    for (Mark mark : marks) {
      last = mark.generation() <= generation ? mark : last;
    }
    return last != null && source.discardBefore(last.position())
        ? last.generation()
        : Rewind.NOTHING;
  }

  /** For a checkpoint, which holds no discarded rows and so numbers the others from 0. */
  public List<Mark> marks() {
    return marks.stream()
        .map(mark -> new Mark(mark.generation(), Math.max(0, mark.position() - source.discarded())))
        .toList();
  }

  public void restore(List<Mark> saved) {
    marks.clear();
    marks.addAll(saved);
    position = markedPosition();
  }

  /** Counts all the rows as fired before any generation, for a source that no rule reads. */
  void skipAll() {
    position = source.size();
    marks.add(new Mark(Rewind.NOTHING, position));
  }

  /** How many rows are being fired. */
  int taken() {
    return taken;
  }

  /** Gives a generation by which each of these rows had been fired, or {@link Memtable#UNFIRED}. */
  void stamps(long first, int count, long[] stamps) {
    int done = 0;
    for (Mark mark : marks) {
      int end = Math.clamp(mark.position() - first, done, count);
      Arrays.fill(stamps, done, end, mark.generation());
      done = end;
    }
    Arrays.fill(stamps, done, count, Memtable.UNFIRED);
  }

  /** The source has kept only so many of the first pending rows, and numbers them from 0. */
  void keepPending(int rows) {
    knownAhead = Math.clamp(knownAhead - position, 0, rows);
    position = 0;
    marks.clear();
  }

  private long markedPosition() {
    return Math.max(source.discarded(), marks.isEmpty() ? 0 : marks.getLast().position());
  }
}
