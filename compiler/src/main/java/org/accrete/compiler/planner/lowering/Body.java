package org.accrete.compiler.planner.lowering;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.core.plan.Expression.Register;

/** A conjunction in the planner's terms, with its aggregates still to be turned into relations. */
public record Body(List<Goal> goals, List<Aggregate> aggregates) {
  /** As {@link Literal.Aggregate}. The value, if there is one, is defined by the body. */
  record Aggregate(
      Literal.Aggregate.Function function,
      Register result,
      Optional<Register> value,
      Body body,
      List<Register> group,
      List<Register> locals) {

    /** The variables that tell its groups and their solutions apart. */
    List<Register> namedVariables() {
      return Lists.concat(group, Lists.concat(locals, value.stream().toList()));
    }

    /** Whether its result can overflow, or be NaN. */
    boolean addsUp() {
      return function == Literal.Aggregate.Function.SUM
          || function == Literal.Aggregate.Function.MEAN;
    }

    /** Whether it holds, as zero, for a group with no rows. */
    boolean hasDefault() {
      return function == Literal.Aggregate.Function.COUNT
          || function == Literal.Aggregate.Function.SUM;
    }
  }

  public Body after(List<Goal> first) {
    return new Body(Lists.concat(first, goals), aggregates);
  }

  public Body without(Goal goal) {
    return new Body(Lists.minus(goals, goal), aggregates);
  }

  public Body without(Aggregate aggregate) {
    return new Body(goals, Lists.minus(aggregates, aggregate));
  }

  boolean mentions(Register variable) {
    return goals.stream().anyMatch(goal -> goal.variables().contains(variable))
        || aggregates.stream()
            .anyMatch(each -> each.result().equals(variable) || each.group().contains(variable));
  }

  /** Whether the variable is used, and only in tests and negations. */
  boolean onlyTests(Register variable) {
    List<Goal> others =
        goals.stream()
            .filter(goal -> !(goal instanceof Goal.Absent || goal instanceof Goal.Test))
            .toList();
    return mentions(variable) && !new Body(others, aggregates).mentions(variable);
  }

  public boolean canFail() {
    return goals.stream().anyMatch(Goal::canFail)
        || aggregates.stream().anyMatch(each -> each.addsUp() || each.body().canFail());
  }

  /** Whether an aggregate with no default has a group that neither these nor any atom binds. */
  boolean picksGroupByComputing(List<Register> matchedOutside) {
    List<Goal> matches = goals.stream().filter(Goal.Match.class::isInstance).toList();
    List<Register> matched = Lists.concat(matchedOutside, Goal.boundBy(matches));
    return aggregates.stream()
        .anyMatch(each ->
            (!each.hasDefault() && !matched.containsAll(each.group()))
                || each.body().picksGroupByComputing(matched));
  }

  /** Every relation that it reads, within aggregates too. */
  public Stream<String> relations() {
    return Stream.concat(
        goals.stream().flatMap(goal -> goal.relation().stream()),
        aggregates.stream().flatMap(aggregate -> aggregate.body().relations()));
  }
}
