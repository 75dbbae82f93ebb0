package org.accrete.language.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.language.program.Operator;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Formula;
import org.accrete.language.syntax.Span;
import org.accrete.language.syntax.Token;

/** Rewrites a body as alternatives, each a plain conjunction: its disjunctive normal form. */
final class Alternatives {
  private static final int MOST_ALTERNATIVES = 1024;
  private static final int MOST_CONDITIONS = 2048;

  private Alternatives() {}

  static List<List<Condition>> of(Formula formula) {
    return of(formula, false);
  }

  private static List<List<Condition>> of(Formula formula, boolean negated) {
    return switch (formula) {
      case Formula.Atom atom -> only(new Condition.Atom(atom, negated));
      case Formula.Comparison comparison -> only(comparison(comparison, negated));
      case Formula.Truth(boolean value, Span span) ->
          value == negated ? only(never(span)) : List.of(List.of());
      case Formula.Not not -> of(not.operand(), !negated);
      case Formula.And and -> negated ? any(and.operands(), true) : all(and.operands(), false);
      case Formula.Or or -> negated ? all(or.operands(), true) : any(or.operands(), false);
    };
  }

  private static List<List<Condition>> any(List<Formula> operands, boolean negated) {
    List<List<Condition>> alternatives = new ArrayList<>();
    for (Formula operand : operands) {
      of(operand, negated).forEach(alternative -> add(alternatives, alternative, operand));
    }
    return alternatives;
  }

  private static List<List<Condition>> all(List<Formula> operands, boolean negated) {
    List<List<Condition>> alternatives = List.of(List.of());
    for (Formula operand : operands) {
      List<List<Condition>> endings = of(operand, negated);
      List<List<Condition>> extended = new ArrayList<>();
      for (List<Condition> start : alternatives) {
        for (List<Condition> ending : endings) {
          add(extended, Stream.concat(start.stream(), ending.stream()).toList(), operand);
        }
      }
      alternatives = extended;
    }
    return alternatives;
  }

  private static void add(List<List<Condition>> alternatives, List<Condition> added, Formula from) {
    if (alternatives.size() == MOST_ALTERNATIVES || added.size() > MOST_CONDITIONS) {
      throw start(from)
          .error(
              "this rule has more than %d alternatives or %d conditions"
                  .formatted(MOST_ALTERNATIVES, MOST_CONDITIONS),
              "give each `;` group a relation of its own");
    }
    alternatives.add(added);
  }

  private static Span start(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom -> atom.span();
      case Formula.Comparison comparison -> comparison.span();
      case Formula.Truth truth -> truth.span();
      case Formula.Not not -> start(not.operand());
      case Formula.And and -> start(and.operands().getFirst());
      case Formula.Or or -> start(or.operands().getFirst());
    };
  }

  private static List<List<Condition>> only(Condition condition) {
    return List.of(List.of(condition));
  }

  /** Kept as a test, and not dropped, so that the rest of its rule is still checked. */
  private static Condition never(Span span) {
    Argument zero = new Argument.Constant(Token.Kind.INTEGER, "0", span);
    return new Condition.Comparison(Operator.NOT_EQUAL, zero, zero, false, span);
  }

  /** Every type is totally ordered, as NaN is not a value, so each comparison has an opposite. */
  private static Condition comparison(Formula.Comparison written, boolean negated) {
    Operator opposite =
        switch (written.operator()) {
          case EQUAL -> Operator.NOT_EQUAL;
          case NOT_EQUAL -> Operator.EQUAL;
          case LESS -> Operator.GREATER_OR_EQUAL;
          case LESS_OR_EQUAL -> Operator.GREATER;
          case GREATER -> Operator.LESS_OR_EQUAL;
          case GREATER_OR_EQUAL -> Operator.LESS;
          default -> written.operator();
        };
    return new Condition.Comparison(
        negated ? opposite : written.operator(),
        written.left(),
        written.right(),
        negated && opposite == written.operator(),
        written.span());
  }
}
