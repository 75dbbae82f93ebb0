package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.check.StronglyConnectedComponents;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/**
 * Leaves each variable of an error check that may lack a value with one definition, so that the
 * check need not split on which of several succeeds. The body already has its {@link StandIns}.
 *
 * <p>The definitions that succeed must agree, or the row is dropped. So they all become tests, and
 * the variable takes the value of any that succeeds. Where definitions read each other in a cycle,
 * that is a fixpoint, which is unrolled: each round computes copies of the cycle's variables from
 * those of the round before. A round that matters finds a value for one more of the variables that
 * have several definitions, so their number bounds the rounds.
 */
final class SingleDefinitions {
  /** One goal or aggregate that binds variables. */
  private record Source(List<Register> reads, List<Register> binds, Body part) {}

  private final Variables variables;
  private final Map<Register, List<Source>> sources = new LinkedHashMap<>();
  private final List<Goal> goals = new ArrayList<>();
  private final List<Body.Aggregate> aggregates = new ArrayList<>();

  private SingleDefinitions(Body body, Variables variables) {
    this.variables = variables;
    for (Goal goal : body.goals()) {
      add(new Source(goal.reads(), goal.binds(), new Body(List.of(goal), List.of())));
    }
    for (Body.Aggregate each : body.aggregates()) {
      List<Register> binds = Lists.plus(each.outcome().orElseThrow().variables(), each.result());
      add(new Source(each.group(), binds, new Body(List.of(), List.of(each))));
    }
    body.certain().forEach(sources::remove);
  }

  static Body of(Body body, Variables variables) {
    SingleDefinitions rewritten = new SingleDefinitions(body, variables);
    for (Goal goal : body.goals()) {
      rewritten.goals.add(
          goal instanceof Goal.Define(var variable, var value) && rewritten.hasSeveral(variable)
              ? equal(variable, value)
              : goal);
    }
    rewritten.aggregates.addAll(body.aggregates());
    StronglyConnectedComponents.of(List.copyOf(rewritten.sources.keySet()), rewritten::operands)
        .forEach(rewritten::unroll);
    return new Body(List.copyOf(rewritten.goals), List.copyOf(rewritten.aggregates));
  }

  private void add(Source source) {
    source.binds.forEach(
        variable -> sources.computeIfAbsent(variable, _ -> new ArrayList<>()).add(source));
  }

  private List<Source> sourcesOf(Register variable) {
    return sources.getOrDefault(variable, List.of());
  }

  private boolean hasSeveral(Register variable) {
    return sourcesOf(variable).size() > 1;
  }

  private Set<Register> operands(Register variable) {
    Set<Register> operands = new LinkedHashSet<>();
    sourcesOf(variable).forEach(source -> operands.addAll(source.reads));
    return operands;
  }

  private void unroll(List<Register> cycle) {
    List<Register> several = cycle.stream().filter(this::hasSeveral).toList();
    Map<Register, Register> copies = Map.of();
    for (int left = several.size(); left > 0; left--) {
      Cancellation.check();
      Map<Register, Register> known = withWhatFollows(copies, cycle);
      Map<Register, Register> next = new HashMap<>();
      for (Register variable : several) {
        List<Expression> values = new ArrayList<>();
        if (copies.containsKey(variable)) {
          values.add(copies.get(variable));
        }
        for (Source source : sourcesOf(variable)) {
          if (canCopy(source, known, cycle)) {
            Goal.Define definition = (Goal.Define) copy(source, known, variable).goals().getFirst();
            values.add(definition.value());
          }
        }
        if (!values.isEmpty()) {
          Register copy = left == 1 ? variable : variables.fresh(variable.type());
          next.put(variable, copy);
          goals.add(new Goal.Define(copy, firstThatSucceeds(values)));
        }
      }
      copies = next;
    }
  }

  /** Adds copies of the variables that have one source, as far as those copies reach. */
  private Map<Register, Register> withWhatFollows(
      Map<Register, Register> copies, List<Register> cycle) {
    Map<Register, Register> known = new HashMap<>(copies);
    for (int before = -1; known.size() > before; ) {
      before = known.size();
      for (Register variable : cycle) {
        Source source = sourcesOf(variable).getFirst();
        if (!hasSeveral(variable)
            && !known.containsKey(variable)
            && canCopy(source, known, cycle)) {
          source.binds.forEach(each -> known.put(each, variables.fresh(each.type())));
          Body copy = copy(source, known, variable);
          goals.addAll(copy.goals());
          aggregates.addAll(copy.aggregates());
        }
      }
    }
    return known;
  }

  private static boolean canCopy(
      Source source, Map<Register, Register> known, List<Register> cycle) {
    return source.reads.stream().allMatch(each -> known.containsKey(each) || !cycle.contains(each));
  }

  /** A range or a witness has many values, and its copy must take the same one as the variable. */
  private Body copy(Source source, Map<Register, Register> known, Register variable) {
    Body copy = source.part.rename(each -> known.getOrDefault(each, each));
    for (Goal goal : copy.goals()) {
      if (goal instanceof Goal.Define(_, Expression.Raise chosen)) {
        goals.add(equal(variable, chosen));
      }
    }
    return copy;
  }

  private static Goal equal(Register variable, Expression value) {
    return new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, variable, value));
  }

  /** A balanced tree, so that hundreds of definitions do not make a deep expression. */
  private static Expression firstThatSucceeds(List<Expression> values) {
    int half = values.size() / 2;
    return half == 0
        ? values.getFirst()
        : new Expression.OrElse(
            firstThatSucceeds(values.subList(0, half)),
            firstThatSucceeds(values.subList(half, values.size())));
  }
}
