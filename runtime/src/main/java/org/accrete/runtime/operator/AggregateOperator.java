package org.accrete.runtime.operator;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Step;
import org.accrete.runtime.expression.ExactSum;

/**
 * Runs a {@link Step.Aggregate}: takes a vector through the inner steps, depth first, and folds
 * what comes out. Operators keep their rows' order, so each outer row's results come together.
 */
final class AggregateOperator implements VectorOperator {
  private final Step.Aggregate step;
  private final RowVector vector;
  private final long[][] live;
  private final Inner inner;
  private final Type type;
  private final SymbolDictionary symbols;
  private final int rule;
  private final boolean[] unfinished;
  private final ExactSum sum;
  private final int[] kept;
  private int depth;
  private int effort;

  /** The outer row that is being folded, and how many before it have a result. */
  private int current;

  private int results;
  private long best;

  /**
   * The inner steps' operators.
   *
   * @param read the outer registers that they read
   * @param vectors the one that they start from, and then each one's output
   * @param produced hears which step gave how many rows
   */
  record Inner(
      List<Integer> read,
      List<RowVector> vectors,
      List<VectorOperator> operators,
      BiConsumer<Step, Integer> produced) {}

  AggregateOperator(
      Step.Aggregate step,
      RowVector vector,
      Collection<Integer> liveAfter,
      Inner inner,
      Pipeline pipeline,
      SymbolDictionary symbols) {
    this.step = step;
    this.vector = vector;
    this.inner = inner;
    this.symbols = symbols;
    rule = pipeline.rule();
    type = pipeline.registers().get(step.value());
    live =
        vector.select(liveAfter.stream().filter(register -> register != step.register()).toList());
    unfinished = new boolean[inner.operators().size()];
    sum = new ExactSum(type == Type.SYMBOL ? Type.NUMBER : type);
    kept = new int[vector.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    RowVector first = inner.vectors().getFirst();
    for (int register : inner.read()) {
      System.arraycopy(vector.register(register), 0, first.register(register), 0, vector.rows);
    }
    Arrays.setAll(first.register(step.row()), row -> row);
    first.rows = vector.rows;
    depth = 0;
    current = 0;
    results = 0;
    sum.clear();
    inner.operators().getFirst().open(partition);
  }

  @Override
  public boolean hasOutput() {
    return depth < 0;
  }

  @Override
  public int effort() {
    return effort;
  }

  /** Advances one inner operator once, so that a large group cannot hold the worker up. */
  @Override
  public boolean advance(PartitionContext partition, int generation) {
    VectorOperator operator = inner.operators().get(depth);
    RowVector output = inner.vectors().get(depth + 1);
    unfinished[depth] = operator.advance(partition, generation);
    int rows = operator.hasOutput() ? output.rows : 0;
    inner.produced().accept(step.steps().get(depth), rows);
    effort = rows / 2 + operator.effort();
    if (rows > 0 && depth + 1 < unfinished.length) {
      inner.operators().get(++depth).open(partition);
      return true;
    }
    for (int row = 0; row < rows; row++) {
      concludeUpTo((int) output.register(step.row())[row], partition);
      fold(output.register(step.value())[row]);
    }
    while (depth >= 0 && !unfinished[depth]) {
      depth--;
    }
    if (depth < 0) {
      concludeUpTo(vector.rows, partition);
      SelectionVectors.gather(live, kept, results, live);
      vector.rows = results;
    }
    return depth >= 0;
  }

  private void fold(long value) {
    switch (step.function()) {
      case COUNT -> {}
      case SUM, MEAN -> sum.add(value);
      case MIN -> best = sum.count() == 0 || compare(value, best) < 0 ? value : best;
      case MAX -> best = sum.count() == 0 || compare(value, best) > 0 ? value : best;
    }
    sum.count(1);
  }

  private int compare(long left, long right) {
    return type == Type.SYMBOL
        ? symbols.compare(left, right)
        : Long.compare(type.sortable(left), type.sortable(right));
  }

  private void concludeUpTo(int row, PartitionContext partition) {
    for (; current < row; current++) {
      ExactSum.Result result =
          switch (step.function()) {
            case COUNT -> sum.result(Reduction.Function.COUNT);
            case SUM -> sum.result(Reduction.Function.SUM);
            case MEAN -> sum.count() == 0 ? null : sum.result(Reduction.Function.MEAN);
            case MIN, MAX -> sum.count() == 0 ? null : new ExactSum.Result(best, 0);
          };
      if (result != null && result.errorCode() != 0) {
        partition.record(
            new EvaluationError(rule, EvaluationError.Kind.ofCode(result.errorCode())));
      } else if (result != null) {
        vector.register(step.register())[results] = result.value();
        kept[results++] = current;
      }
      sum.clear();
    }
  }
}
