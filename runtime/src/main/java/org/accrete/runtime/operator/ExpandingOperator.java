package org.accrete.runtime.operator;

import java.util.Collection;
import org.accrete.core.columns.SelectionVectors;

/**
 * An operator that makes any number of rows from each one, and carries the live registers along.
 */
abstract class ExpandingOperator implements VectorOperator {
  protected final RowVector input;
  protected final RowVector output;

  /** For each output row, the input row that it came from. */
  protected final int[] parents;

  /** The input row being expanded. */
  protected int current;

  private final long[][] carriedFrom;
  private final long[][] carriedTo;

  ExpandingOperator(RowVector input, RowVector output, Collection<Integer> carried) {
    this.input = input;
    this.output = output;
    parents = new int[output.capacity];
    carriedFrom = input.select(carried);
    carriedTo = output.select(carried);
  }

  /** Fills {@link #parents} and the new registers from {@link #current} on; says how many rows. */
  protected abstract int expand();

  @Override
  public final boolean advance(PartitionContext partition, int generation) {
    output.rows = expand();
    SelectionVectors.gather(carriedFrom, parents, output.rows, carriedTo);
    return current < input.rows;
  }
}
