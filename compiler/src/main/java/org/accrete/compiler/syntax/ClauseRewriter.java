package org.accrete.compiler.syntax;

import java.util.List;

/**
 * Copies clauses, replacing their atoms, variables or type names on the way. A subclass that
 * replaces nothing is a way to visit them, in the order in which they were written.
 */
public abstract class ClauseRewriter {
  /** Is given an atom whose arguments have been rewritten already. */
  protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
    return atom;
  }

  protected Argument variable(Argument.Variable variable) {
    return variable;
  }

  protected Argument aggregate(Argument.Aggregate aggregate) {
    return aggregate;
  }

  protected Formula comparison(Formula.Comparison comparison) {
    return comparison;
  }

  protected Formula negation(Formula.Not negation) {
    return negation;
  }

  protected Token type(Token name) {
    return name;
  }

  /** Rewrites a rule, a fact, a query or an assertion, and returns any other statement as it is. */
  public final Statement rewrite(Statement statement) {
    return switch (statement) {
      case Statement.Clause clause -> clause(clause);
      case Statement.Query query ->
          new Statement.Query(
              clause(query.clause()),
              query.order(),
              query.limit().map(this::argument),
              query.per());
      case Statement.Assertion(Token message, Statement.Clause clause) ->
          new Statement.Assertion(message, clause(clause));
      default -> statement;
    };
  }

  private Statement.Clause clause(Statement.Clause clause) {
    List<Formula.Atom> heads = clause.heads().stream().map(head -> descend(head, true)).toList();
    return new Statement.Clause(
        heads, clause.body().map(this::formula), clause.text(), clause.span());
  }

  private Formula formula(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom -> descend(atom, false);
      case Formula.Comparison test ->
          comparison(
              new Formula.Comparison(
                  test.operator(), argument(test.left()), argument(test.right()), test.span()));
      case Formula.Truth truth -> truth;
      case Formula.Not not -> negation(new Formula.Not(formula(not.operand())));
      case Formula.And and -> new Formula.And(and.operands().stream().map(this::formula).toList());
      case Formula.Or or -> new Formula.Or(or.operands().stream().map(this::formula).toList());
    };
  }

  private Formula.Atom descend(Formula.Atom atom, boolean isHead) {
    return atom(
        new Formula.Atom(
            atom.relation(), arguments(atom.arguments()), atom.columnNames(), atom.span()),
        isHead);
  }

  private List<Argument> arguments(List<Argument> arguments) {
    return arguments.stream().map(this::argument).toList();
  }

  private Argument argument(Argument argument) {
    return switch (argument) {
      case Argument.Variable variable -> variable(variable);
      case Argument.Wildcard _, Argument.Constant _ -> argument;
      case Argument.Apply apply ->
          new Argument.Apply(
              apply.operator(), apply.spelling(), arguments(apply.operands()), apply.span());
      case Argument.Cast cast ->
          new Argument.Cast(argument(cast.operand()), type(cast.type()), cast.span());
      case Argument.Range range -> new Argument.Range(arguments(range.bounds()), range.span());
      case Argument.Aggregate each ->
          aggregate(
              new Argument.Aggregate(
                  each.function(),
                  each.fraction().map(this::argument),
                  each.value().map(this::argument),
                  formula(each.body()),
                  each.span()));
    };
  }
}
