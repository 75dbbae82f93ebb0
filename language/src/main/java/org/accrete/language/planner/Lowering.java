package org.accrete.language.planner;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.program.Operator;

/**
 * Splits one rule into branches that have no aggregates, and defines the relations that they read
 * in their place.
 *
 * <p>For an audit it also splits at every value that can fault, into the bindings where it does and
 * those where it does not. Where it does, the goals that need the value are left out, which counts
 * them as passed. An audit's goals never fault themselves, so their order cannot matter.
 */
final class Lowering {
  private final Translation.Translated rule;
  private final boolean audit;
  private final Aggregation aggregation;

  Lowering(Translation.Translated rule, Scope scope, boolean audit) {
    this.rule = rule;
    this.audit = audit;
    this.aggregation = new Aggregation(this, scope);
  }

  Variables variables() {
    return rule.variables();
  }

  Clause clause(Atom head, List<Goal> goals) {
    return new Clause(rule.rule(), rule.variables(), head, goals);
  }

  /** Clauses that together derive what the rule does. */
  List<Clause> clauses() {
    return branches(rule.body()).stream().map(each -> clause(rule.head(), each.goals())).toList();
  }

  /** Derives, for each group in which the branches met a fault, that fault's code. */
  List<Clause> faults(String relation, List<Register> group, List<Branch> branches) {
    Register code = variables().named("fault", Type.NUMBER);
    return branches.stream()
        .filter(branch -> !branch.faults().isEmpty())
        .map(branch -> clause(Atom.of(relation, Lists.plus(group, code)), branch.faulting(code)))
        .toList();
  }

  List<Branch> branches(Body body) {
    long defaults = body.aggregates().stream().filter(Body.Aggregate::hasDefault).count();
    return branches(Branch.EMPTY, body, defaults).toList();
  }

  private Stream<Branch> branches(Branch branch, Body body, long defaults) {
    if (!audit && body.aggregates().isEmpty()) {
      return Stream.of(branch.and(body.goals().toArray(Goal[]::new)));
    }
    List<Register> bound = Goal.boundBy(branch.goals());
    for (Goal goal : body.goals()) {
      if (bound.containsAll(goal.reads())) {
        Body rest = body.without(goal);
        return cases(branch, goal, rest).flatMap(each -> branches(each, rest, defaults));
      }
    }
    for (Body.Aggregate aggregate : body.aggregates()) {
      if (bound.containsAll(aggregate.group())) {
        Body rest = body.without(aggregate);
        return aggregation.cases(aggregate, branch, defaults).stream()
            .flatMap(each -> branches(each.branch(), rest.after(each.goals()), defaults));
      }
    }
    return Stream.of(branch);
  }

  private Stream<Branch> cases(Branch branch, Goal goal, Body rest) {
    if (audit && goal instanceof Goal.Test(Expression condition) && goal.canFault()) {
      Goal lenient = new Goal.Test(new Expression.OrElse(condition, Expressions.number(1)));
      return Stream.of(branch.and(lenient).suspecting(new Expression.Faults(condition)));
    }
    if (audit && goal instanceof Goal.Define(var variable, var value) && goal.canFault()) {
      boolean decidesNothing =
          !rest.mentions(variable) && !Goal.boundBy(branch.goals()).contains(variable);
      if (branch.spoiled() && decidesNothing) {
        return Stream.of(branch);
      }
      Expression fault = new Expression.Faults(value);
      Expression guarded = new Expression.OrElse(value, Expressions.zero(value.type()));
      return Stream.of(
          branch.and(
              new Goal.Test(Expressions.numeric(Operator.EQUAL, fault, 0)),
              new Goal.Define(variable, guarded)),
          branch.and(new Goal.Test(fault)).spoiledBy(fault));
    }
    return Stream.of(branch.and(goal));
  }
}
