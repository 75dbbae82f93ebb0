package org.accrete.compiler.planner.stage;

import static org.accrete.compiler.planner.logical.Expressions.numeric;

import java.util.Collections;
import java.util.List;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** The goals that tell hubs from other keys, and those that a hub alone decides. */
final class HubGoals {
  private HubGoals() {}

  /** The clause for those keys alone that have one of these hashes. */
  static Clause among(Clause clause, List<Register> key, List<Long> hubs) {
    return testing(clause, key, hubs, 1);
  }

  static Clause excluding(Clause clause, List<Register> key, List<Long> hubs) {
    return testing(clause, key, hubs, 0);
  }

  /**
   * The atoms that a fact would probe by this key and nothing else, and so in the key's own
   * partition.
   */
  static List<Goal> probedBy(List<Register> key, Goal.Match fired, Clause clause) {
    List<Goal> others = Lists.minus(clause.body(), fired);
    List<Register> ownVariables = Lists.without(fired.variables(), key);
    List<Goal> elsewhere =
        others.stream()
            .filter(goal ->
                goal.relation().isEmpty() || !Collections.disjoint(goal.variables(), ownVariables))
            .toList();
    List<Register> boundElsewhere =
        Lists.without(Lists.concat(ownVariables, Goal.boundBy(elsewhere)), key);
    return others.stream()
        .filter(goal -> goal.relation().isPresent() && goal.variables().containsAll(key))
        .filter(goal -> key.containsAll(goal.reads()))
        .filter(goal -> Collections.disjoint(goal.variables(), boundElsewhere))
        .toList();
  }

  private static Clause testing(Clause clause, List<Register> key, List<Long> hubs, long wanted) {
    Register hash = clause.variables().named("hash", Type.NUMBER);
    Expression isHub =
        hubs.stream()
            .map(hub -> numeric(ScalarOperator.EQUAL, hash, hub))
            .reduce((left, right) -> numeric(ScalarOperator.BIT_OR, left, right))
            .orElseThrow();
    List<Goal> test =
        List.of(
            new Goal.Define(hash, new Expression.Hash(List.copyOf(key))),
            new Goal.Test(numeric(ScalarOperator.EQUAL, isHub, wanted)));
    return clause.with(clause.head(), Lists.concat(clause.body(), test));
  }
}
