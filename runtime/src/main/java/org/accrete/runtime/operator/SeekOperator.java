package org.accrete.runtime.operator;

import org.accrete.core.plan.Step;

/**
 * Chooses how a vector seeks values in ordered groups. Where many rows in turn search one group, it
 * is read once and hashed. Otherwise each row halves its group, and reads little of it.
 */
final class SeekOperator implements VectorOperator {
  private static final int FEWEST_ROWS_PER_KEY = 8;

  private final RowVector input;
  private final long[] key;
  private final VectorOperator byHashing;
  private final VectorOperator byHalving;
  private VectorOperator chosen;

  SeekOperator(
      RowVector input, Step.Seek step, VectorOperator byHashing, VectorOperator byHalving) {
    this.input = input;
    this.byHashing = byHashing;
    this.byHalving = byHalving;
    key = input.register(step.key().getLast());
    chosen = byHashing;
  }

  /** The choice depends only on the input, as it must if a cursor is to be restored. */
  @Override
  public void open(PartitionContext partition) {
    int keys = 1;
    for (int row = 1; row < input.rows; row++) {
      keys += key[row] == key[row - 1] ? 0 : 1;
    }
    chosen = keys * FEWEST_ROWS_PER_KEY <= input.rows ? byHashing : byHalving;
    chosen.open(partition);
  }

  @Override
  public boolean advance(PartitionContext partition, int generation) {
    return chosen.advance(partition, generation);
  }

  @Override
  public void save(Cursor out) {
    chosen.save(out);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    chosen.restore(in, partition, generation);
  }

  @Override
  public int effort() {
    return chosen.effort();
  }
}
