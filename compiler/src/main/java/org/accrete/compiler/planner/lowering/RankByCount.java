package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.program.Literal;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.rows.Ordering;
import org.accrete.core.rows.SortKey;

/**
 * A count of the solutions whose value lies beyond a bound, as in {@code count : { halo(s, _, m), m
 * > bound }}. A join would compare every bound with every value. Instead they are sorted together,
 * and each bound gets the number of values that come before it.
 *
 * @param goals the body without the comparison
 * @param isAbove whether the values above the bound are counted
 * @param isStrict whether those that equal it are left out
 */
record RankByCount(
    Body.Aggregate aggregate,
    List<Goal> goals,
    Expression value,
    Expression bound,
    boolean isAbove,
    boolean isStrict) {
  /** Sorting a value costs about as much as comparing it with so many bounds. */
  private static final int FEWEST_BOUNDS = 8;

  private static final Set<ScalarOperator> ORDERINGS =
      EnumSet.range(ScalarOperator.LESS, ScalarOperator.GREATER_OR_EQUAL);

  /** Empty unless the aggregate is such a count, and the goals outside it give many bounds. */
  static Optional<RankByCount> of(
      Body.Aggregate aggregate, List<Goal> outside, LoweringScope scope) {
    ProgramStatistics statistics = scope.statistics();
    List<Goal> known = outside.stream().filter(scope::isAnalysed).toList();
    if (aggregate.function() != Literal.Aggregate.Function.COUNT
        || !aggregate.body().aggregates().isEmpty()
        || statistics.bounds(Lists.concat(known, aggregate.body().goals())).mayFail()) {
      return Optional.empty();
    }
    return aggregate.body().goals().stream()
        .flatMap(goal ->
            Stream.of(false, true).flatMap(swapped -> match(aggregate, goal, swapped).stream()))
        .filter(rank ->
            statistics.estimate(known).distinct(rank.ownVariables())
                >= statistics.thresholds().requiredRatio(FEWEST_BOUNDS))
        .filter(rank ->
            !mayFail(rank.bound, known, statistics)
                && !mayFail(rank.value, Lists.concat(known, rank.goals), statistics))
        .findFirst();
  }

  /** Each side is computed by itself, and a bound even for a group that the body rules out. */
  private static boolean mayFail(Expression side, List<Goal> given, ProgramStatistics statistics) {
    Goal computing = new Goal.Test(side);
    List<Goal> body = Lists.plus(given, computing);
    return computing.canFail()
        && (!Goal.evaluable(body).contains(computing) || statistics.bounds(body).mayFail());
  }

  private static Optional<RankByCount> match(Body.Aggregate aggregate, Goal goal, boolean swapped) {
    if (!(goal instanceof Goal.Test(Expression.Apply(ScalarOperator operator, var sides, _)))
        || !ORDERINGS.contains(operator)) {
      return Optional.empty();
    }
    List<Goal> others = Lists.without(aggregate.unguarded().body().goals(), List.of(goal));
    Expression value = sides.get(swapped ? 1 : 0);
    Expression bound = sides.get(swapped ? 0 : 1);
    boolean isGreater =
        operator == ScalarOperator.GREATER || operator == ScalarOperator.GREATER_OR_EQUAL;
    boolean isStrict = operator == ScalarOperator.GREATER || operator == ScalarOperator.LESS;
    return Goal.evaluable(others).size() == others.size()
            && Goal.boundBy(others).containsAll(new Goal.Test(value).reads())
            && aggregate.group().containsAll(new Goal.Test(bound).reads())
        ? Optional.of(
            new RankByCount(aggregate, others, value, bound, isGreater != swapped, isStrict))
        : Optional.empty();
  }

  /** Those of the aggregate's group that only the bound reads. */
  private List<Register> ownVariables() {
    return Lists.without(aggregate.group(), Goal.boundBy(goals));
  }

  /** Defines the group, count and error code for each of the groups, and returns the name. */
  String define(Atom groups, RuleLowering lowering, LoweringScope scope) {
    Variables variables = lowering.variables();
    List<Register> own = ownVariables();
    List<Register> shared = Lists.without(aggregate.group(), own);
    Register key = variables.fresh(value.type());
    Register tie = variables.fresh(Type.NUMBER);
    Register weight = variables.fresh(Type.NUMBER);
    Register code = variables.fresh(Type.NUMBER);
    Goal isBound = new Goal.Define(tie, Expressions.number(isStrict ? 0 : 2));

    List<Register> locals =
        aggregate.locals().stream().filter(each -> !each.equals(value)).toList();
    List<Register> carried = own.stream().filter(each -> !each.equals(bound)).toList();
    Atom row =
        Atom.of(
            scope.name("values and bounds of count in", lowering.headRelation()),
            Stream.of(shared, List.of(key, tie), carried, locals, List.of(weight))
                .flatMap(List::stream)
                .toList());
    List<Goal> values = new ArrayList<>(goals);
    values.addAll(
        List.of(
            new Goal.Define(key, rising(value)),
            new Goal.Define(tie, Expressions.number(1)),
            new Goal.Define(weight, Expressions.number(1))));
    values.addAll(zeros(carried));
    List<Goal> bounds =
        Lists.concat(
            List.of(new Goal.Match(groups), new Goal.Define(key, rising(bound)), isBound),
            zeros(Lists.plus(locals, weight)));
    List<SortKey> order =
        List.of(
            new SortKey(shared.size(), isAbove && key.type() == Type.SYMBOL),
            new SortKey(shared.size() + 1, false));
    scope.define(
        Definition.of(
                Merge.SET, List.of(lowering.clause(row, values), lowering.clause(row, bounds)))
            .by(new Definition.RunningTotal(shared.size(), order, Ordering.UNLIMITED)));

    List<Goal> ranked =
        new ArrayList<>(
            List.of(new Goal.Match(row), isBound, new Goal.Define(code, Expressions.number(0))));
    Lists.without(own, carried).forEach(each -> ranked.add(new Goal.Define(each, rising(key))));
    Atom result =
        Atom.of(
            scope.name("count in", lowering.headRelation()),
            Lists.concat(aggregate.group(), List.of(weight, code)));
    return scope.define(Definition.of(Merge.SET, List.of(lowering.clause(result, ranked))));
  }

  /**
   * Runs are sorted upwards, so a key that falls would be sorted twice. This is its own inverse.
   */
  private Expression rising(Expression key) {
    if (!isAbove || key.type() == Type.SYMBOL) {
      return key;
    }
    ScalarOperator reversal =
        key.type() == Type.FLOAT ? ScalarOperator.NEGATE : ScalarOperator.BIT_NOT;
    return new Expression.Apply(reversal, List.of(key), key.type());
  }

  private static List<Goal> zeros(List<Register> variables) {
    return variables.stream()
        .<Goal>map(each -> new Goal.Define(each, Expressions.zero(each.type())))
        .toList();
  }
}
