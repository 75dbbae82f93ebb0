package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.List;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * Rewrites the ranges and aggregates of an error check so that they hold even where they, or their
 * operands, have failed. They then give a stand-in, and reading it raises the error. Otherwise each
 * would double the check's cases.
 */
final class StandIns {
  private final Variables variables;
  private final List<Goal> goals = new ArrayList<>();

  private StandIns(Variables variables) {
    this.variables = variables;
  }

  /** {@code wanted} has the variables that are read besides, by an enclosing aggregate. */
  static Body of(Body body, List<Register> wanted, Variables variables) {
    StandIns rewritten = new StandIns(variables);
    for (Goal goal : body.goals()) {
      if (goal instanceof Goal.Range range) {
        rewritten.add(range);
      } else {
        rewritten.goals.add(goal);
      }
    }
    List<Body.Aggregate> aggregates =
        body.aggregates().stream()
            .map(
                each -> rewritten.total(each, Lists.concat(wanted, body.without(each).variables())))
            .toList();
    return new Body(List.copyOf(rewritten.goals), aggregates);
  }

  /** If a bound has failed, the range goes from 0 to 1. */
  private void add(Goal.Range range) {
    Register code = worstOf(List.of(), range.bounds());
    Type type = range.variable().type();
    Expression one =
        new Expression.Constant(type == Type.FLOAT ? Double.doubleToLongBits(1) : 1, type);
    List<Register> bounds = new ArrayList<>();
    for (Register bound : range.bounds()) {
      Expression standIn = bounds.isEmpty() ? Expressions.zero(type) : one;
      bounds.add(variables.fresh(type));
      goals.add(
          new Goal.Define(
              bounds.getLast(), new Expression.OrElse(new Expression.Raise(code, bound), standIn)));
    }
    Register value = variables.fresh(type);
    goals.add(new Goal.Range(value, List.copyOf(bounds)));
    goals.add(new Goal.Define(range.variable(), new Expression.Raise(code, value)));
  }

  /** A group that failed has one stand-in for each witness that is read elsewhere. */
  private Body.Aggregate total(Body.Aggregate aggregate, List<Register> readElsewhere) {
    Register value = variables.fresh(aggregate.result().type());
    List<Register> given = Lists.plus(aggregate.group(), aggregate.result());
    List<Register> witnesses =
        Lists.without(aggregate.witnesses().variables(), given).stream()
            .filter(readElsewhere::contains)
            .toList();
    List<Register> standIns = variables.fresh(witnesses.stream().map(Register::type).toList());
    List<Goal> copies = new ArrayList<>(List.of(new Goal.Define(aggregate.result(), value)));
    for (int at = 0; at < witnesses.size(); at++) {
      copies.add(new Goal.Define(standIns.get(at), witnesses.get(at)));
    }
    Body.Outcome outcome =
        new Body.Outcome(
            variables.fresh(Type.NUMBER),
            variables.fresh(Type.NUMBER),
            standIns,
            witnesses.isEmpty() ? Body.EMPTY : aggregate.witnesses().after(copies));
    Register code =
        worstOf(
            List.of(outcome.code()),
            aggregate.group().stream().map(each -> asReadBy(aggregate, each)).toList());
    goals.add(new Goal.Test(new Expression.Raise(code, outcome.holds())));
    goals.add(new Goal.Define(aggregate.result(), new Expression.Raise(code, value)));
    for (int at = 0; at < witnesses.size(); at++) {
      goals.add(new Goal.Define(witnesses.get(at), new Expression.Raise(code, standIns.get(at))));
    }
    return aggregate.total(value, outcome);
  }

  /** An aggregate that is not chosen needs none of its group but the guard. */
  private static Expression asReadBy(Body.Aggregate aggregate, Register variable) {
    Type type = variable.type();
    return aggregate
        .guard()
        .<Expression>map(guard ->
            new Expression.Apply(
                ScalarOperator.IF, List.of(guard, variable, Expressions.zero(type)), type))
        .orElse(variable);
  }

  /** Defines a variable as the worst of these codes and of the operands' errors. */
  private Register worstOf(List<Expression> codes, List<? extends Expression> operands) {
    List<Expression> inherited =
        operands.stream().<Expression>map(Expression.ErrorCode::new).toList();
    Register code = variables.fresh(Type.NUMBER);
    goals.add(new Goal.Define(code, Branch.worstOf(Lists.concat(codes, inherited))));
    return code;
  }
}
