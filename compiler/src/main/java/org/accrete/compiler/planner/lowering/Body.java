package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** A conjunction in the planner's terms, with its aggregates still to be turned into relations. */
public record Body(List<Goal> goals, List<Aggregate> aggregates) {
  static final Body EMPTY = new Body(List.of(), List.of());

  /**
   * As {@link Literal.Aggregate}. The value, if there is one, is defined by the body.
   *
   * @param witnesses in an error check, the repeated body, which counts only once there is a result
   * @param outcome if present, the aggregate holds for every group: see {@link StandIns}
   * @param guard one of the group, which the body tests. Where it is 0, the aggregate holds as zero
   */
  record Aggregate(
      Literal.Aggregate.Function function,
      Register result,
      Optional<Register> value,
      Body body,
      List<Register> group,
      List<Register> locals,
      Body witnesses,
      Optional<Outcome> outcome,
      double fraction,
      Optional<Register> guard) {

    /** The variables that tell its groups and their solutions apart. */
    List<Register> namedVariables() {
      return Lists.concat(group, Lists.concat(locals, value.stream().toList()));
    }

    /** The same, holding for every group, with what became of the group in further variables. */
    Aggregate total(Register newResult, Outcome newOutcome) {
      return new Aggregate(
          function,
          newResult,
          value,
          body,
          group,
          locals,
          EMPTY,
          Optional.of(newOutcome),
          fraction,
          guard);
    }

    /** What it is where its guard is not 0. */
    Aggregate unguarded() {
      return guard
          .map(chosen ->
              new Aggregate(
                  function,
                  result,
                  value,
                  body.without(new Goal.Test(chosen)),
                  Lists.minus(group, chosen),
                  locals,
                  witnesses,
                  outcome,
                  fraction,
                  Optional.empty()))
          .orElse(this);
    }

    Aggregate rename(UnaryOperator<Register> renaming) {
      return new Aggregate(
          function,
          renaming.apply(result),
          value.map(renaming),
          body.rename(renaming),
          group.stream().map(renaming).toList(),
          locals.stream().map(renaming).toList(),
          witnesses.rename(renaming),
          outcome.map(each -> each.rename(renaming)),
          fraction,
          guard.map(renaming));
    }

    /** Whether its result can overflow, or be NaN. */
    boolean addsUp() {
      return function == Literal.Aggregate.Function.SUM
          || function == Literal.Aggregate.Function.MEAN
          || function == Literal.Aggregate.Function.STDDEV
          || needsRelation();
    }

    /** Whether no {@link Goal.Subquery} can compute it. */
    boolean needsRelation() {
      return function == Literal.Aggregate.Function.QUANTILE;
    }

    /** Whether it may hold, as zero, for a group with no rows. */
    boolean hasDefault() {
      return isZeroIfEmpty() || guard.isPresent();
    }

    /** What such a group must pass for that. */
    Optional<Expression> conditionOfDefault() {
      return guard
          .filter(_ -> !isZeroIfEmpty())
          .map(chosen -> Expressions.numeric(ScalarOperator.EQUAL, chosen, 0));
    }

    private boolean isZeroIfEmpty() {
      return function == Literal.Aggregate.Function.COUNT
          || function == Literal.Aggregate.Function.SUM;
    }
  }

  /**
   * The code of a group's error, and whether it has a result.
   *
   * @param witnessing binds the stand-ins of the witnesses, for a group that has a result
   */
  record Outcome(Register code, Register holds, List<Register> standIns, Body witnessing) {
    List<Register> variables() {
      return Lists.concat(List.of(code, holds), standIns);
    }

    Outcome rename(UnaryOperator<Register> renaming) {
      return new Outcome(
          renaming.apply(code),
          renaming.apply(holds),
          standIns.stream().map(renaming).toList(),
          witnessing.rename(renaming));
    }
  }

  public Body after(List<Goal> first) {
    return new Body(Lists.concat(first, goals), aggregates);
  }

  Body and(Body more) {
    return new Body(Lists.concat(goals, more.goals), Lists.concat(aggregates, more.aggregates));
  }

  public Body without(Goal goal) {
    return new Body(Lists.minus(goals, goal), aggregates);
  }

  public Body without(Aggregate aggregate) {
    return new Body(goals, Lists.minus(aggregates, aggregate));
  }

  /**
   * Whether the variable is only read, and only by tests, negations, definitions and aggregates
   * that always have a result. Those can do with a stand-in for a value that failed.
   */
  boolean onlyComputesFrom(Register variable) {
    return goals.stream()
            .noneMatch(goal ->
                goal.binds().contains(variable)
                    || (goal instanceof Goal.Range && goal.reads().contains(variable)))
        && aggregates.stream()
            .noneMatch(each ->
                each.result().equals(variable)
                    || (each.outcome().isEmpty() && each.group().contains(variable))
                    || !each.witnesses().onlyComputesFrom(variable));
  }

  /** Without {@code v = alias}, for each alias that only the opposite definition can bind. */
  Body withoutAliasesOf(Register variable, Set<Register> bound) {
    Body rest = this;
    for (Goal goal : goals) {
      if (goal instanceof Goal.Define(Register left, Register alias)
          && left.equals(variable)
          && !bound.contains(alias)) {
        Goal opposite = new Goal.Define(alias, variable);
        if (goals.contains(opposite) && without(opposite).onlyComputesFrom(alias)) {
          rest = rest.without(goal);
        }
      }
    }
    return rest;
  }

  /** Whether an {@code if} chooses between values, one of which has a variable that may fail. */
  boolean mayIgnoreAFailedValue() {
    List<Register> certain = certain();
    return goals.stream()
        .anyMatch(goal ->
            switch (goal) {
              case Goal.Define(_, Expression value) -> choosesOthers(value, certain);
              case Goal.Test(Expression condition) -> choosesOthers(condition, certain);
              default -> false;
            });
  }

  private static boolean choosesOthers(Expression expression, List<Register> certain) {
    return expression instanceof Expression.Apply(ScalarOperator operator, var operands, _)
        && (operands.stream().anyMatch(each -> choosesOthers(each, certain))
            || (operator == ScalarOperator.IF
                && !operands.stream()
                    .skip(1)
                    .map(Expressions::variables)
                    .allMatch(certain::containsAll)));
  }

  /** The variables that have a value whatever fails. */
  List<Register> certain() {
    return Goal.boundBy(
        Goal.evaluable(
            goals.stream()
                .filter(goal -> !goal.canFail() && !(goal instanceof Goal.Range))
                .toList()));
  }

  Body rename(UnaryOperator<Register> renaming) {
    return new Body(
        goals.stream().map(goal -> goal.rename(renaming)).toList(),
        aggregates.stream().map(each -> each.rename(renaming)).toList());
  }

  /** All but those that are private to an aggregate. */
  List<Register> variables() {
    List<Register> found = new ArrayList<>();
    goals.forEach(goal -> found.addAll(goal.variables()));
    for (Aggregate each : aggregates) {
      found.add(each.result());
      found.addAll(each.group());
      found.addAll(each.witnesses().variables());
    }
    return found.stream().distinct().toList();
  }

  /** Nested ones count too. */
  int aggregateCount() {
    return aggregates.stream().mapToInt(each -> 1 + each.body().aggregateCount()).sum();
  }

  public boolean canFail() {
    return goals.stream().anyMatch(Goal::canFail)
        || aggregates.stream().anyMatch(each -> each.addsUp() || each.body().canFail());
  }

  /**
   * Whether an aggregate could drop a row before its error is met: its group is bound by neither
   * these nor any atom, or its witnesses give its result a second source.
   */
  boolean mayHideErrors(List<Register> matchedOutside) {
    List<Goal> matches = goals.stream().filter(Goal.Match.class::isInstance).toList();
    List<Register> matched = Lists.concat(matchedOutside, Goal.boundBy(matches));
    return aggregates.stream()
        .anyMatch(each ->
            !matched.containsAll(each.group())
                || (!each.witnesses().equals(EMPTY) && each.body().canFail())
                || each.body().mayHideErrors(matched));
  }

  /** Every relation that it reads, within aggregates too. */
  public Stream<String> relations() {
    return Stream.concat(
        goals.stream().flatMap(goal -> goal.relation().stream()),
        aggregates.stream().flatMap(aggregate -> aggregate.body().relations()));
  }
}
