package org.accrete.runtime.operator;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Step;
import org.jspecify.annotations.Nullable;

/**
 * A seek among the rows of the very key that was scanned. They are in the {@link ScanWindow}, so it
 * reads nothing from the table. Where the window cannot serve, it leaves the vector to an ordinary
 * seek. It saves no cursor, since a slice is never resumed half way.
 */
final class WindowJoin implements VectorOperator {
  private static final int NONE = ScanWindow.Lookup.NONE;

  private final ScanWindow window;
  private final Step.Seek step;
  private final boolean joins;
  private final VectorOperator ordinary;
  private final RowVector input;
  private final RowVector output;
  private final List<Integer> columns;
  private final long[] keyNumbers;
  private final long[][] carriedFrom;
  private final long[][] carriedTo;

  /** For each input row, its next match. */
  private final int[] matches;

  private final int[] parents;
  private final int[] positions;
  private ScanWindow.@Nullable Lookup lookup;
  private int current;

  /** Unless it {@code joins}, it keeps the rows that find nothing. */
  WindowJoin(
      RowVector input,
      RowVector output,
      Collection<Integer> carried,
      ScanWindow window,
      Step.Seek step,
      boolean joins,
      VectorOperator ordinary) {
    this.input = input;
    this.output = output;
    this.window = window;
    this.step = step;
    this.joins = joins;
    this.ordinary = ordinary;
    columns =
        Stream.concat(Stream.of(step.equal()), step.bindings().stream())
            .map(Binding::column)
            .toList();
    keyNumbers = input.register(input.registers.length - 1);
    carriedFrom = input.select(carried);
    carriedTo = output.select(carried);
    matches = new int[input.capacity];
    parents = new int[output.capacity];
    positions = new int[output.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    current = 0;
    lookup = window.has(step.table(), columns) ? window.lookup(step.equal().column()) : null;
    if (lookup == null) {
      ordinary.open(partition);
      return;
    }
    lookup.find(keyNumbers, input.register(step.equal().register()), input.rows, matches);
  }

  @Override
  public boolean advance(PartitionContext partition, int generation) {
    if (lookup == null) {
      return ordinary.advance(partition, generation);
    }
    int count = joins && lookup.hasRepeats() ? followMatches(lookup) : select();
    SelectionVectors.gather(carriedFrom, parents, count, carriedTo);
    for (Binding binding : step.bindings()) {
      SelectionVectors.gather(
          window.columns()[binding.column()],
          positions,
          count,
          output.register(binding.register()));
    }
    output.rows = count;
    return current < input.rows;
  }

  /** No row gives more than one, so the output has room for all. */
  private int select() {
    int unwanted = joins ? 1 : 0;
    int count = 0;
    for (int row = 0; row < input.rows; row++) {
      parents[count] = row;
      positions[count] = matches[row];
      count += (matches[row] >>> 31) ^ unwanted;
    }
    current = input.rows;
    return count;
  }

  private int followMatches(ScanWindow.Lookup chains) {
    int count = 0;
    while (current < input.rows && count < parents.length) {
      if (matches[current] == NONE) {
        current++;
      } else {
        parents[count] = current;
        positions[count++] = matches[current];
        matches[current] = chains.after(matches[current]);
      }
    }
    return count;
  }

  @Override
  public int effort() {
    return lookup == null ? ordinary.effort() : 0;
  }
}
