package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.query.Cancellation;

/** Rewrites a body as alternatives, each a plain conjunction: its disjunctive normal form. */
final class DisjunctiveNormalForm {

  private DisjunctiveNormalForm() {}

  static List<List<Conjunct>> of(Formula formula) {
    return of(formula, false);
  }

  private static List<List<Conjunct>> of(Formula formula, boolean negated) {
    return switch (formula) {
      case Formula.Atom atom -> only(new Conjunct.Atom(atom, negated));
      case Formula.Comparison comparison -> only(comparison(comparison, negated));
      case Formula.Truth(boolean value, SourceSpan span) ->
          value == negated ? only(never(span)) : List.of(List.of());
      case Formula.Not not -> of(not.operand(), !negated);
      case Formula.And and -> negated ? any(and.operands(), true) : all(and.operands(), false);
      case Formula.Or or -> negated ? all(or.operands(), true) : any(or.operands(), false);
    };
  }

  private static List<List<Conjunct>> any(List<Formula> operands, boolean negated) {
    List<List<Conjunct>> alternatives = new ArrayList<>();
    for (Formula operand : operands) {
      of(operand, negated).forEach(alternative -> add(alternatives, alternative, operand));
    }
    return alternatives;
  }

  private static List<List<Conjunct>> all(List<Formula> operands, boolean negated) {
    List<List<Conjunct>> alternatives = List.of(List.of());
    for (Formula operand : operands) {
      List<List<Conjunct>> endings = of(operand, negated);
      List<List<Conjunct>> extended = new ArrayList<>();
      for (List<Conjunct> start : alternatives) {
        for (List<Conjunct> ending : endings) {
          add(extended, Stream.concat(start.stream(), ending.stream()).toList(), operand);
        }
      }
      alternatives = extended;
    }
    return alternatives;
  }

  private static void add(List<List<Conjunct>> alternatives, List<Conjunct> added, Formula from) {
    Cancellation.check();
    if (alternatives.size() == ProgramLimits.MAX_ALTERNATIVES
        || added.size() > ProgramLimits.MAX_PARTS_IN_RULE) {
      throw start(from)
          .error(
              "this rule has more than %d alternatives or %d conditions"
                  .formatted(ProgramLimits.MAX_ALTERNATIVES, ProgramLimits.MAX_PARTS_IN_RULE),
              "give each `;` group a relation of its own");
    }
    alternatives.add(added);
  }

  private static SourceSpan start(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom -> atom.span();
      case Formula.Comparison comparison -> comparison.span();
      case Formula.Truth truth -> truth.span();
      case Formula.Not not -> start(not.operand());
      case Formula.And and -> start(and.operands().getFirst());
      case Formula.Or or -> start(or.operands().getFirst());
    };
  }

  private static List<List<Conjunct>> only(Conjunct conjunct) {
    return List.of(List.of(conjunct));
  }

  /** Kept as a test, and not dropped, so that the rest of its rule is still checked. */
  private static Conjunct never(SourceSpan span) {
    Argument zero = new Argument.Constant(Token.Kind.INTEGER, "0", span);
    return new Conjunct.Comparison(ScalarOperator.NOT_EQUAL, zero, zero, false, span);
  }

  /** Every type is totally ordered, as NaN is not a value, so each comparison has an opposite. */
  private static Conjunct comparison(Formula.Comparison written, boolean negated) {
    ScalarOperator opposite =
        switch (written.operator()) {
          case EQUAL -> ScalarOperator.NOT_EQUAL;
          case NOT_EQUAL -> ScalarOperator.EQUAL;
          case LESS -> ScalarOperator.GREATER_OR_EQUAL;
          case LESS_OR_EQUAL -> ScalarOperator.GREATER;
          case GREATER -> ScalarOperator.LESS_OR_EQUAL;
          case GREATER_OR_EQUAL -> ScalarOperator.LESS;
          default -> written.operator();
        };
    return new Conjunct.Comparison(
        negated ? opposite : written.operator(),
        written.left(),
        written.right(),
        negated && opposite == written.operator(),
        written.span());
  }
}
