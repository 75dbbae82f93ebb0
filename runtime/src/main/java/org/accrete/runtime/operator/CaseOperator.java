package org.accrete.runtime.operator;

import java.util.Collection;
import org.accrete.core.columns.SelectionVectors;

/** Gives another operator only the rows in which a register has one value. */
final class CaseOperator implements VectorOperator {
  private final RowVector input;
  private final RowVector chosen;
  private final long[] choices;
  private final long value;
  private final long[][] from;
  private final long[][] to;
  private final int[] places;
  private final VectorOperator inner;

  /** Copies the {@code needed} registers to {@code chosen}, which is the inner operator's input. */
  CaseOperator(
      RowVector input,
      int choice,
      long value,
      Collection<Integer> needed,
      RowVector chosen,
      VectorOperator inner) {
    this.input = input;
    this.chosen = chosen;
    this.value = value;
    this.inner = inner;
    choices = input.register(choice);
    from = input.select(needed);
    to = chosen.select(needed);
    places = new int[input.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    int count = 0;
    for (int row = 0; row < input.rows; row++) {
      places[count] = row;
      count += choices[row] == value ? 1 : 0;
    }
    SelectionVectors.gather(from, places, count, to);
    chosen.rows = count;
    inner.open(partition);
  }

  @Override
  public void save(Cursor out) {
    inner.save(out);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    inner.restore(in, partition, generation);
  }

  @Override
  public boolean advance(PartitionContext partition, int generation) {
    return inner.advance(partition, generation);
  }
}
