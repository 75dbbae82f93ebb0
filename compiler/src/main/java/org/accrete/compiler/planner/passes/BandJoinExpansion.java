package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * Turns a narrow band such as {@code t < s, t >= s - 2} into one clause for each value in it, here
 * {@code t=s-1} and {@code t=s-2}. Each can then look its rows up. As written, a join would pair
 * each of a particle's snapshots with every other, and only then test.
 *
 * <p>No fault is hidden: a test is dropped only if some clause still computes its sum. One that the
 * rule as written would not have met is dismissed by the rule's audit.
 */
public final class BandJoinExpansion {
  private static final int WIDEST = 8;

  /** The join as written must read this many rows for each one in the band. */
  private static final int GAIN = 4;

  /** Far from overflowing the arithmetic here. */
  private static final long LARGEST_OFFSET = Integer.MAX_VALUE;

  /** A test that holds when {@code column - base} is at least, or at most, {@code limit}. */
  private record Bound(
      Goal test, Register column, Register base, long offset, long limit, boolean lower) {}

  private BandJoinExpansion() {}

  public static Definition split(Definition definition, Worklist worklist) {
    return definition.with(
        definition.clauses().stream().flatMap(clause -> split(clause, worklist).stream()).toList());
  }

  private static List<Clause> split(Clause clause, Worklist worklist) {
    List<Bound> bounds = new ArrayList<>();
    for (Goal goal : clause.body()) {
      if (goal instanceof Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _))) {
        bound(goal, operator, sides.getFirst(), sides.getLast(), true).ifPresent(bounds::add);
        bound(goal, operator, sides.getLast(), sides.getFirst(), false).ifPresent(bounds::add);
      }
    }
    for (Bound low : bounds) {
      for (Bound high : bounds) {
        if (low.lower() && !high.lower() && pays(clause, low, high, worklist)) {
          return LongStream.rangeClosed(low.limit(), high.limit())
              .mapToObj(offset -> at(offset, clause, low, high))
              .toList();
        }
      }
    }
    return List.of(clause);
  }

  private static Optional<Bound> bound(
      Goal test, ScalarOperator operator, Expression side, Expression other, boolean onTheLeft) {
    boolean greater =
        operator == ScalarOperator.GREATER || operator == ScalarOperator.GREATER_OR_EQUAL;
    boolean less = operator == ScalarOperator.LESS || operator == ScalarOperator.LESS_OR_EQUAL;
    if (!(greater || less) || !(side instanceof Register column) || column.type() != Type.NUMBER) {
      return Optional.empty();
    }
    Expression base = other;
    long offset = 0;
    if (other instanceof Expression.Apply(ScalarOperator sign, var terms, _)
        && (sign == ScalarOperator.ADD || sign == ScalarOperator.SUBTRACT)
        && terms.getLast() instanceof Expression.Constant(long amount, _)
        && amount >= 0
        && amount <= LARGEST_OFFSET) {
      base = terms.getFirst();
      offset = sign == ScalarOperator.ADD ? amount : -amount;
    }
    boolean lower = greater == onTheLeft;
    boolean strict = operator == ScalarOperator.GREATER || operator == ScalarOperator.LESS;
    long limit = offset + (strict ? (lower ? 1 : -1) : 0);
    return base instanceof Register variable && !variable.equals(column)
        ? Optional.of(new Bound(test, column, variable, offset, limit, lower))
        : Optional.empty();
  }

  private static boolean pays(Clause clause, Bound low, Bound high, Worklist worklist) {
    long width = high.limit() - low.limit() + 1;
    List<Atom> holding =
        clause.atoms().stream().filter(atom -> atom.variables().contains(low.column())).toList();
    if (!low.column().equals(high.column())
        || !low.base().equals(high.base())
        || width < 1
        || width > WIDEST
        || holding.size() != 1
        || holding.getFirst().variables().contains(low.base())) {
      return false;
    }
    Atom atom = holding.getFirst();
    List<Register> elsewhere =
        Lists.minus(clause.atoms(), atom).stream()
            .flatMap(each -> each.variables().stream())
            .toList();
    List<Integer> key = atom.only(elsewhere::contains).columns();
    long gain = worklist.context().thresholds().requiredRatio(GAIN * width);
    return elsewhere.contains(low.base())
        && worklist
            .known(atom.relation())
            .filter(rows -> rows.rows() >= gain * rows.distinct(key))
            .isPresent();
  }

  private static Clause at(long offset, Clause clause, Bound low, Bound high) {
    List<Goal> body = clause.body();
    for (Bound bound : List.of(low, high)) {
      if (bound.offset() == 0 || bound.offset() == bound.limit()) {
        body = Lists.minus(body, bound.test());
      }
    }
    ScalarOperator sign = offset < 0 ? ScalarOperator.SUBTRACT : ScalarOperator.ADD;
    Expression value =
        offset == 0 ? low.base() : Expressions.numeric(sign, low.base(), Math.abs(offset));
    return clause.with(clause.head(), Lists.plus(body, new Goal.Define(low.column(), value)));
  }
}
