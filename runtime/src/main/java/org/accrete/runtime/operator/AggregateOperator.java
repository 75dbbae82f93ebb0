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
  /** Finished rows wait no longer than this for the rest of their vector. */
  private static final int MOST_ADVANCES_HELD = 64;

  private final Step.Aggregate step;
  private final RowVector input;
  private final RowVector output;
  private final long[][] carriedFrom;
  private final long[][] carriedTo;
  private final Inner inner;
  private final OperatorStack stack;
  private final Type type;
  private final SymbolDictionary symbols;
  private final int rule;
  private final ExactSum sum;
  private final int[] kept;

  /** Where it was when it last held no finished rows. */
  private final Cursor cursor = new Cursor();

  private boolean ready;
  private int advancesHeld;
  private int effort;

  /** The outer row that is being folded, and how many before it have a result to give. */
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
      RowVector input,
      RowVector output,
      Collection<Integer> carried,
      Inner inner,
      Pipeline pipeline,
      SymbolDictionary symbols) {
    this.step = step;
    this.input = input;
    this.output = output;
    this.inner = inner;
    this.symbols = symbols;
    rule = pipeline.rule();
    type = pipeline.registers().get(step.value());
    carriedFrom = input.select(carried);
    carriedTo = output.select(carried);
    stack =
        new OperatorStack(inner.operators(), inner.vectors().subList(1, inner.vectors().size()));
    sum =
        new ExactSum(
            type == Type.SYMBOL ? Type.NUMBER : type,
            step.function() == Step.Aggregate.Function.STDDEV
                ? Reduction.Function.STDDEV
                : Reduction.Function.SUM);
    kept = new int[input.capacity];
  }

  @Override
  public void open(PartitionContext partition) {
    RowVector first = inner.vectors().getFirst();
    for (int register : inner.read()) {
      System.arraycopy(input.register(register), 0, first.register(register), 0, input.rows);
    }
    Arrays.setAll(first.register(step.row()), row -> row);
    first.rows = input.rows;
    current = 0;
    results = 0;
    advancesHeld = 0;
    ready = false;
    sum.clear();
    stack.open(partition);
    noteCursor();
  }

  @Override
  public boolean hasOutput() {
    return ready;
  }

  @Override
  public int effort() {
    return effort;
  }

  @Override
  public void save(Cursor out) {
    out.putAll(cursor);
  }

  @Override
  public void restore(Cursor in, PartitionContext partition, int generation) {
    current = in.nextInt();
    best = in.next();
    for (int limb = 0; limb < sum.limbs(); limb++) {
      sum.addLimb(limb, in.next());
    }
    stack.restore(in, partition, generation, () -> {});
    noteCursor();
  }

  private void noteCursor() {
    boolean hasBest =
        sum.count() > 0
            && (step.function() == Step.Aggregate.Function.MIN
                || step.function() == Step.Aggregate.Function.MAX);
    cursor.clear();
    cursor.put(current);
    cursor.put(hasBest ? best : 0, hasBest && type == Type.SYMBOL);
    for (int limb = 0; limb < sum.limbs(); limb++) {
      cursor.put(sum.limb(limb));
    }
    stack.save(cursor, step.steps().size());
  }

  /** Advances one inner operator once, so that a large group cannot hold the worker up. */
  @Override
  public boolean advance(PartitionContext partition, int generation) {
    int rows = stack.advance(partition, generation);
    inner.produced().accept(step.steps().get(stack.depth()), rows);
    effort = rows / 2 + stack.operator().effort();
    // Into how many slices a costly expression is cut differs from node to node.
    advancesHeld += results > 0 && stack.operator().hasOutput() ? 1 : 0;
    if (rows > 0 && !stack.isAtLast()) {
      stack.descend(partition);
    } else {
      RowVector found = stack.output();
      for (int row = 0; row < rows; row++) {
        concludeUpTo((int) found.register(step.row())[row], partition);
        fold(found.register(step.value())[row]);
      }
      stack.backtrack();
    }
    boolean done = stack.depth() < 0;
    if (done) {
      concludeUpTo(input.rows, partition);
    }
    ready = done || advancesHeld >= MOST_ADVANCES_HELD;
    if (ready) {
      SelectionVectors.gather(carriedFrom, kept, results, carriedTo);
      output.rows = results;
      results = 0;
      advancesHeld = 0;
    }
    if (!done && results == 0) {
      noteCursor();
    }
    return !done;
  }

  private void fold(long value) {
    switch (step.function()) {
      case COUNT -> {}
      case SUM, MEAN, STDDEV -> sum.add(value);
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
            case STDDEV -> sum.count() < 2 ? null : sum.result(Reduction.Function.STDDEV);
            case MIN, MAX -> sum.count() == 0 ? null : new ExactSum.Result(best, 0);
          };
      if (result != null && result.errorCode() != 0) {
        partition.record(
            new EvaluationError(rule, EvaluationError.Kind.ofCode(result.errorCode())));
      } else if (result != null) {
        output.register(step.register())[results] = result.value();
        kept[results++] = current;
      }
      sum.clear();
    }
  }
}
