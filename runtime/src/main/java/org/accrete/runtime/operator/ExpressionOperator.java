package org.accrete.runtime.operator;

import java.util.Collection;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.plan.EvaluationError;
import org.accrete.runtime.expression.ExpressionEvaluator;

/**
 * Evaluates an expression in place, and drops the rows where it meets an error or, as a test, is
 * false.
 */
final class ExpressionOperator implements VectorOperator {
  /** A slice of costly rows is about one step's work. */
  private static final int SLICE_EFFORT = 16_384;

  private final RowVector vector;
  private final ExpressionEvaluator evaluator;
  private final long[] result;
  private final boolean isTest;
  private final int rule;
  private final long[][] live;
  private final byte[] errors;
  private final int[] kept;

  /** While a vector is evaluated a slice at a time, how many of its rows are done. */
  private int done;

  private boolean sliced;

  ExpressionOperator(
      RowVector vector,
      ExpressionEvaluator evaluator,
      long[] result,
      boolean isTest,
      int rule,
      Collection<Integer> liveAfter) {
    this.vector = vector;
    this.evaluator = evaluator;
    this.result = result;
    this.isTest = isTest;
    this.rule = rule;
    live = vector.select(liveAfter);
    errors = new byte[vector.capacity];
    kept = new int[vector.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    done = 0;
  }

  @Override
  public boolean hasOutput() {
    return done == 0;
  }

  @Override
  public int effort() {
    return sliced ? SLICE_EFFORT : 0;
  }

  @Override
  public boolean advance(PartitionContext partition, int generation) {
    int rows = vector.rows;
    int fitting = evaluator.rowsPerCall();
    sliced = done > 0 || fitting < rows || fitting == 1;
    if (sliced) {
      int end = done + Math.min(fitting, rows - done);
      evaluator.evaluateSlice(vector.registers, done, end, result, errors);
      done = end < rows ? end : 0;
      if (end < rows) {
        return true;
      }
    }
    int count = 0;
    if (sliced || evaluator.evaluate(vector.registers, rows, result, errors)) {
      for (int row = 0; row < rows; row++) {
        if (errors[row] != 0) {
          partition.record(new EvaluationError(rule, EvaluationError.Kind.ofCode(errors[row])));
        } else if (!isTest || result[row] != 0) {
          kept[count++] = row;
        }
      }
    } else if (isTest) {
      count = SelectionVectors.nonZero(result, rows, kept);
    } else {
      count = rows;
    }
    if (count < rows) {
      SelectionVectors.gather(live, kept, count, live);
      vector.rows = count;
    }
    return false;
  }
}
