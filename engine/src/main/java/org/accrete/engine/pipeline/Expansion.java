package org.accrete.engine.pipeline;

import java.util.Collection;
import org.accrete.base.columns.Selection;

/**
 * An operator that makes any number of rows from each one, and carries the live registers along.
 */
abstract class Expansion implements Operator {
  protected final Vector input;
  protected final Vector output;

  /** For each output row, the input row that it came from. */
  protected final int[] parents;

  /** The input row being expanded. */
  protected int current;

  private final long[][] carriedFrom;
  private final long[][] carriedTo;

  Expansion(Vector input, Vector output, Collection<Integer> carried) {
    this.input = input;
    this.output = output;
    parents = new int[output.capacity];
    carriedFrom = input.select(carried);
    carriedTo = output.select(carried);
  }

  /** Fills {@link #parents} and the new registers from {@link #current} on; says how many rows. */
  protected abstract int expand();

  @Override
  public final boolean advance(Site site, int generation) {
    output.rows = expand();
    Selection.gather(carriedFrom, parents, output.rows, carriedTo);
    return current < input.rows;
  }
}
