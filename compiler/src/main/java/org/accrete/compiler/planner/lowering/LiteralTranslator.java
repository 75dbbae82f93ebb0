package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** Rewrites a checked rule's literals as goals, giving every computed argument a variable. */
public final class LiteralTranslator {
  private final Variables variables;
  private final boolean isCheck;
  private final List<Goal> goals = new ArrayList<>();
  private final List<Body.Aggregate> aggregates = new ArrayList<>();

  /** A rule in the planner's terms. */
  public record Translated(int rule, Variables variables, Atom head, Body body) {}

  private LiteralTranslator(Variables variables, boolean isCheck) {
    this.variables = variables;
    this.isCheck = isCheck;
  }

  public static Translated of(Rule rule) {
    return of(rule, false);
  }

  /** Keeps each repeated body with its aggregate, since it must not count if that fails. */
  static Translated forErrorCheck(Rule rule) {
    return of(rule, true);
  }

  private static Translated of(Rule rule, boolean isCheck) {
    LiteralTranslator translation = new LiteralTranslator(new Variables(), isCheck);
    translation.addAll(rule.body());
    Atom head = translation.atom(rule.head());
    return new Translated(rule.number(), translation.variables, head, translation.body());
  }

  /** Some literals of a rule that has these variables. */
  static Body body(List<Literal> literals, Variables variables) {
    LiteralTranslator translation = new LiteralTranslator(variables, false);
    translation.addAll(literals);
    return translation.body();
  }

  private Body body() {
    return new Body(List.copyOf(goals), List.copyOf(aggregates));
  }

  private void addAll(List<Literal> literals) {
    for (int next = 0; next < literals.size(); ) {
      Literal literal = literals.get(next++);
      int repeated =
          isCheck && literal instanceof Literal.Aggregate aggregate ? aggregate.repeated() : 0;
      add(literal, literals.subList(next, next + repeated));
      next += repeated;
    }
  }

  private void add(Literal literal, List<Literal> repeated) {
    switch (literal) {
      case Literal.Atom atom -> goals.add(new Goal.Match(atom(atom)));
      case Literal.Negation(var relation, var columns, var arguments) ->
          goals.add(new Goal.Absent(new Atom(relation, columns, variablesFor(arguments))));
      case Literal.Equality(Term left, Term right) -> equate(expression(left), expression(right));
      case Literal.Test(Term condition) -> goals.add(new Goal.Test(expression(condition)));
      case Literal.Range(var result, var from, var to, var step) -> {
        List<Term> bounds = Lists.concat(List.of(from, to), step.stream().toList());
        goals.add(new Goal.Range(variables.of(result), variablesFor(bounds)));
      }
      case Literal.Aggregate aggregate -> aggregates.add(aggregate(aggregate, repeated));
    }
  }

  private void equate(Expression left, Expression right) {
    if (left instanceof Register variable) {
      goals.add(new Goal.Define(variable, right));
    }
    if (right instanceof Register variable) {
      goals.add(new Goal.Define(variable, left));
    }
    if (!(left instanceof Register || right instanceof Register)) {
      goals.add(new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, left, right)));
    }
  }

  private Body.Aggregate aggregate(Literal.Aggregate aggregate, List<Literal> repeated) {
    LiteralTranslator witnesses = new LiteralTranslator(variables, isCheck);
    witnesses.addAll(repeated);
    LiteralTranslator inner = new LiteralTranslator(variables, isCheck);
    inner.addAll(aggregate.body());
    Optional<Register> value = aggregate.value().map(inner::variableFor);
    Optional<Register> guard = aggregate.guard().map(variables::of);
    guard.ifPresent(chosen -> inner.goals.add(new Goal.Test(chosen)));
    return new Body.Aggregate(
        aggregate.function(),
        variables.of(aggregate.result()),
        value,
        inner.body(),
        variablesFor(aggregate.outer()),
        variablesFor(aggregate.locals()),
        witnesses.body(),
        Optional.empty(),
        aggregate.fraction(),
        guard);
  }

  private Atom atom(Literal.Atom atom) {
    return Atom.of(atom.relation(), variablesFor(atom.arguments()));
  }

  private List<Register> variablesFor(List<? extends Term> terms) {
    return terms.stream().map(this::variableFor).toList();
  }

  private Register variableFor(Term term) {
    if (term instanceof Term.Variable variable) {
      return variables.of(variable);
    }
    Register variable = variables.fresh(term.type());
    goals.add(new Goal.Define(variable, expression(term)));
    return variable;
  }

  private Expression expression(Term term) {
    return expression(term, variables);
  }

  static Expression expression(Term term, Variables variables) {
    return switch (term) {
      case Term.Variable variable -> variables.of(variable);
      case Term.Constant(long bits, Type type) -> new Expression.Constant(bits, type);
      case Term.Text(String text) -> new Expression.Text(text);
      case Term.Apply(var operator, var operands, var type) ->
          new Expression.Apply(
              operator, operands.stream().map(each -> expression(each, variables)).toList(), type);
    };
  }
}
