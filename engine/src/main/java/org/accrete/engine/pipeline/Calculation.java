package org.accrete.engine.pipeline;

import java.util.Collection;
import org.accrete.base.columns.Selection;
import org.accrete.engine.expression.Evaluator;
import org.accrete.language.plan.Fault;

/** Evaluates an expression in place, and drops the rows where it faults or, as a test, fails. */
final class Calculation implements Operator {
  private final Vector vector;
  private final Evaluator evaluator;
  private final long[] result;
  private final boolean isTest;
  private final int rule;
  private final long[][] live;
  private final byte[] faults;
  private final int[] kept;

  Calculation(
      Vector vector,
      Evaluator evaluator,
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
    faults = new byte[vector.capacity];
    kept = new int[vector.capacity];
  }

  @Override
  public boolean advance(Site site, int generation) {
    int rows = vector.rows;
    int count = 0;
    if (evaluator.evaluate(vector.registers, rows, result, faults)) {
      for (int row = 0; row < rows; row++) {
        if (faults[row] != 0) {
          site.record(new Fault(rule, Fault.Kind.ofCode(faults[row])));
        } else if (!isTest || result[row] != 0) {
          kept[count++] = row;
        }
      }
    } else if (isTest) {
      count = Selection.nonZero(result, rows, kept);
    } else {
      count = rows;
    }
    if (count < rows) {
      Selection.gather(live, kept, count, live);
      vector.rows = count;
    }
    return false;
  }
}
