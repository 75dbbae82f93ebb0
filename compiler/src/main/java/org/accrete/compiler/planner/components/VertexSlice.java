package org.accrete.compiler.planner.components;

import static org.accrete.compiler.planner.logical.Expressions.numeric;

import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.plan.EliminationOrder;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;

/**
 * One of {@code count} equal ranges of the {@link EliminationOrder}. A stage holds state for the
 * vertices of one slice only, so a graph of any size is labelled in memory.
 */
record VertexSlice(int number, int count) {
  private static final int RANK_BITS = 16;

  static List<VertexSlice> all(int count) {
    return IntStream.range(0, count).mapToObj(number -> new VertexSlice(number, count)).toList();
  }

  List<VertexSlice> earlier() {
    return all(count).subList(0, number);
  }

  List<VertexSlice> thisAndEarlier() {
    return all(count).subList(0, number + 1);
  }

  List<VertexSlice> later() {
    return all(count).subList(number + 1, count);
  }

  /** Names this slice's table of one kind. */
  String name(ComponentsProblem problem, String kind) {
    return problem.name(count == 1 ? kind : kind + "_" + (number + 1) + "_of_" + count);
  }

  /** Keeps the rows whose vertex is in this slice. */
  Step holds(Expression vertex) {
    return compare(vertex, ScalarOperator.EQUAL);
  }

  /** Keeps the rows whose vertex is in a later slice. */
  Step precedes(Expression vertex) {
    return compare(vertex, ScalarOperator.GREATER);
  }

  private Step compare(Expression vertex, ScalarOperator comparison) {
    if (count == 1 && comparison == ScalarOperator.EQUAL) {
      return ComponentsStageBuilder.NO_STEP;
    }
    Expression rank = EliminationOrder.rank(vertex);
    Expression leading = numeric(ScalarOperator.SHIFT_RIGHT_UNSIGNED, rank, Long.SIZE - RANK_BITS);
    Expression scaled = numeric(ScalarOperator.MULTIPLY, leading, count);
    return new Step.Filter(
        numeric(comparison, numeric(ScalarOperator.SHIFT_RIGHT, scaled, RANK_BITS), number));
  }
}
