package org.accrete.compiler.planner.lowering;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.accrete.compiler.check.SplitBody;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Step;

/**
 * The finished part of a {@link SplitBody}, as the goals of one atom. Each of its solutions starts
 * one way through the rest of the body, and they can be counted beforehand.
 *
 * @param identity variables that tell the solutions of one group apart
 * @param groups of an aggregate: an atom of those variables of its group that are known beforehand
 * @param inside for each aggregate that waits
 */
record BodyLinks(
    SplitBody body,
    List<Goal> goals,
    List<Register> identity,
    Optional<Goal> groups,
    Map<SplitBody.Waiting, BodyLinks> inside) {

  /** The goals, for only those groups that may be asked for. */
  List<Goal> asked() {
    return Lists.concat(groups.stream().toList(), goals);
  }

  /** A goal that counts the solutions, given those of these variables that they have. */
  Goal count(List<Register> group, Register result, Variables variables) {
    Clause narrow =
        new Clause(Clause.NO_RULE, variables, Atom.of("", Lists.concat(group, identity)), goals)
            .withoutUnusedColumns();
    return counting(narrow.body(), group, result, variables);
  }

  static Goal counting(
      List<Goal> goals, Collection<Register> bound, Register result, Variables variables) {
    List<Register> given =
        goals.stream()
            .flatMap(goal -> goal.variables().stream())
            .distinct()
            .filter(bound::contains)
            .toList();
    Map<Register, Register> own = new HashMap<>();
    UnaryOperator<Register> renaming =
        each ->
            given.contains(each)
                ? each
                : own.computeIfAbsent(each, _ -> variables.fresh(each.type()));
    return new Goal.Subquery(
        Step.Aggregate.Function.COUNT,
        result,
        Optional.empty(),
        goals.stream().map(goal -> goal.rename(renaming)).toList(),
        given);
  }
}
