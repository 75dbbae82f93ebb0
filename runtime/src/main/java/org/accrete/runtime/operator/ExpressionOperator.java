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
  private final RowVector vector;
  private final ExpressionEvaluator evaluator;
  private final long[] result;
  private final boolean isTest;
  private final int rule;
  private final long[][] live;
  private final byte[] errors;
  private final int[] kept;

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
  public boolean advance(PartitionContext partition, int generation) {
    int rows = vector.rows;
    int count = 0;
    if (evaluator.evaluate(vector.registers, rows, result, errors)) {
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
