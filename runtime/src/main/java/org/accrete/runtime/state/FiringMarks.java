package org.accrete.runtime.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store;

/**
 * How far one partition's long firings had got in each generation. A fact is stamped only when its
 * firing ends, so without these marks a new epoch would repeat all of it.
 *
 * <p>Invariant: a mark is a stamp on a part of a firing. Every consequence that comes before its
 * cursor was sent in its generation or an earlier one, and a rewind to an earlier point removes it.
 * A fact that fires again may therefore begin at its last mark. A missing mark only costs time.
 */
public final class FiringMarks implements AutoCloseable {
  /** The {@link Mark#fragment} of a firing that has ended. */
  public static final int ENDED = Integer.MAX_VALUE;

  private static final int MOST_FIRINGS = 16;
  private static final int MOST_EARLIER_MARKS = 32;

  /** Some numbers, and the places of those that stand for symbols. */
  public record Values(List<Long> numbers, List<Integer> symbols) {
    private Values withSymbols(LongUnaryOperator translation) {
      List<Long> translated = new ArrayList<>(numbers);
      symbols.forEach(at -> translated.set(at, translation.applyAsLong(numbers.get(at))));
      return new Values(translated, symbols);
    }
  }

  /** A fact of a firing source, by the columns that the source's fragments read. */
  public record Firing(int source, Values fact) {}

  /** The firing is through the earlier fragments, and in this one at the cursor or the start. */
  public record Mark(Firing firing, int generation, int fragment, Optional<Values> cursor) {
    private Mark withSymbols(LongUnaryOperator translation) {
      return new Mark(
          new Firing(firing.source(), firing.fact().withSymbols(translation)),
          generation,
          fragment,
          cursor.map(values -> values.withSymbols(translation)));
    }
  }

  private final List<Mark> marks = new ArrayList<>();
  private final ScratchBuffers scratch;

  /** Saved marks name a symbol by its row in here, so a stream holds its text only once. */
  private final RowStore symbols;

  public FiringMarks(ScratchBuffers scratch) {
    this.scratch = scratch;
    symbols = new RowStore(List.of(Type.SYMBOL), Store.Merge.SET, scratch);
  }

  public boolean isEmpty() {
    return marks.isEmpty();
  }

  public Optional<Mark> last(Firing firing) {
    return marks.reversed().stream().filter(mark -> mark.firing().equals(firing)).findFirst();
  }

  /** Adds the mark unless the firing is no further than at its last, and says whether it did. */
  public boolean add(Mark mark) {
    if (last(mark.firing())
        .filter(last -> last.fragment() == mark.fragment() && last.cursor().equals(mark.cursor()))
        .isPresent()) {
      return false;
    }
    marks.add(mark);
    thinOut();
    return true;
  }

  /** Each firing's last mark matters most. Earlier ones serve only a rewind. */
  private void thinOut() {
    List<Mark> earlier =
        marks.stream().filter(mark -> !last(mark.firing()).equals(Optional.of(mark))).toList();
    if (marks.size() - earlier.size() > MOST_FIRINGS) {
      Firing oldest =
          marks.stream().filter(mark -> !earlier.contains(mark)).findFirst().orElseThrow().firing();
      marks.removeIf(mark -> mark.firing().equals(oldest));
    } else if (earlier.size() > MOST_EARLIER_MARKS) {
      for (int at = 0; at < MOST_EARLIER_MARKS / 2; at += 2) {
        marks.remove(earlier.get(at));
      }
    }
  }

  /** Removes the marks after this generation, and says how many those were. */
  public int rewind(int point) {
    int before = marks.size();
    marks.removeIf(mark -> mark.generation() > point);
    return before - marks.size();
  }

  /**
   * Keeps only the end of the firings that ended before a generation that no rewind will pass. A
   * row that reaches an exchange twice is then still fired only once.
   */
  public void forgetEnded(int checkpointed) {
    for (Mark end : List.copyOf(marks)) {
      if (end.fragment() == ENDED && end.generation() < checkpointed) {
        marks.removeIf(mark -> mark.firing().equals(end.firing()) && mark.fragment() != ENDED);
      }
    }
  }

  /** The marks, for a checkpoint that then saves the {@link #symbols}. */
  public List<Mark> save() {
    return marks.stream().map(mark -> mark.withSymbols(this::rowOf)).toList();
  }

  public Checkpointed symbols() {
    return symbols;
  }

  /** Only after the {@link #symbols} have been restored. */
  public void restore(List<Mark> saved) {
    marks.clear();
    saved.forEach(mark -> marks.add(mark.withSymbols(row -> symbols.facts().get((int) row, 0))));
  }

  private long rowOf(long symbol) {
    symbols.merge(new long[][] {{symbol}}, 1);
    return scratch.rows[0];
  }

  @Override
  public void close() {
    symbols.close();
  }
}
