package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;
import org.accrete.core.plan.ScalarOperator;

/**
 * Gives {@code pi} its value. Soufflé has no such constant, so the name stays a variable in a
 * statement that binds it by an atom, defines it by numerals, or uses it where no float can stand.
 * Any other equation tests the constant. A statement that could well mean either is refused.
 */
final class PiSubstitution extends ClauseRewriter {
  private static final String NAME = "pi";

  private final List<Argument> mentions = new ArrayList<>();

  /** The mentions that are whole arguments of a body's positive atoms. */
  private final List<Argument> columns = new ArrayList<>();

  /** The equations that have it as a whole side. */
  private final List<Formula.Comparison> equations = new ArrayList<>();

  /** Whether it is a whole argument of a head, or a whole side of an inequality. */
  private boolean isUsedAlone;

  private PiSubstitution() {}

  static Statement apply(Statement statement, Declarations declarations, ExpansionBudget budget) {
    PiSubstitution uses = new PiSubstitution();
    Statement substituted = uses.rewrite(statement);
    if (uses.mentions.isEmpty()) {
      return statement;
    } else if (!passes(
        statement, budget, flat -> Grounding.check(flat.literals(), flat.results(), Set.of()))) {
      return uses.columns.isEmpty() ? substituted : statement;
    }
    boolean canBeConstant =
        passes(
            substituted, budget, flat -> type(clauseOf(substituted).heads(), flat, declarations));
    return canBeConstant && !uses.nameAVariable(statement) ? substituted : statement;
  }

  /** For a statement that is valid either way. */
  private boolean nameAVariable(Statement statement) {
    boolean isShown =
        statement instanceof Statement.Query
            || (statement instanceof Statement.Assertion(Token message, _)
                && message.text().contains("{" + NAME + "}"));
    if (!columns.isEmpty()) {
      if (mentions.size() == 1 && !isShown) {
        throw ambiguous(columns.getFirst());
      }
      return true;
    }
    boolean isOnTheLeft = equations.stream().anyMatch(each -> mentions.contains(each.left()));
    if (mentions.size() == equations.size() && !(isShown && isOnTheLeft)) {
      return false;
    } else if (equations.stream()
        .anyMatch(each -> isNumeral(each.left()) && isNumeral(each.right()))) {
      return true;
    } else if (isOnTheLeft || (isUsedAlone && !equations.isEmpty())) {
      throw ambiguous(mentions.getFirst());
    }
    return false;
  }

  private static ProgramError ambiguous(Argument mention) {
    return mention
        .span()
        .error(
            "`pi` could be the constant here, or a variable that is bound here",
            "write `1 * pi` for the constant, or rename the variable");
  }

  /** Whether it is computed from numerals, without variables, parameters or relations. */
  private static boolean isNumeral(Argument argument) {
    return switch (argument) {
      case Argument.Constant constant -> !constant.span().text().startsWith("$");
      case Argument.Apply _, Argument.Cast _ ->
          argument.parts().stream().allMatch(PiSubstitution::isNumeral);
      default -> false;
    };
  }

  @Override
  protected Argument variable(Argument.Variable variable) {
    if (!variable.name().equals(NAME)) {
      return variable;
    }
    mentions.add(
        new Argument.Constant(Token.Kind.FLOAT, Double.toString(Math.PI), variable.span()));
    return mentions.getLast();
  }

  @Override
  protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
    if (isHead) {
      isUsedAlone |= atom.arguments().stream().anyMatch(mentions::contains);
    } else {
      atom.arguments().stream().filter(mentions::contains).forEach(columns::add);
    }
    return atom;
  }

  @Override
  protected Formula comparison(Formula.Comparison comparison) {
    if (mentions.contains(comparison.left()) || mentions.contains(comparison.right())) {
      if (comparison.operator() == ScalarOperator.EQUAL) {
        equations.add(comparison);
      } else {
        isUsedAlone = true;
      }
    }
    return comparison;
  }

  @Override
  protected Formula negation(Formula.Not negation) {
    if (negation.operand() instanceof Formula.Atom atom) {
      columns.removeAll(atom.arguments());
    }
    return negation;
  }

  private static void type(
      List<Formula.Atom> heads, BodyFlattener.FlatBody flat, Declarations declarations) {
    RuleTyping typing = new RuleTyping(declarations, new SourceMap());
    typing.body(flat.literals());
    int from = 0;
    for (Formula.Atom head : heads) {
      int to = from + head.arguments().size();
      typing.head(new Formula.Atom(head.relation(), flat.results().subList(from, to), head.span()));
      from = to;
    }
  }

  /** Whether the check refuses none of the statement's alternatives. */
  private static boolean passes(
      Statement statement, ExpansionBudget budget, Consumer<BodyFlattener.FlatBody> check) {
    Statement.Clause clause = clauseOf(statement);
    List<Argument> results =
        clause.heads().stream().flatMap(head -> head.arguments().stream()).toList();
    for (List<Conjunct> alternative :
        clause.body().map(DisjunctiveNormalForm::of).orElse(List.of(List.of()))) {
      try {
        check.accept(BodyFlattener.flatten(alternative, results, budget));
      } catch (ProgramError _) {
        return false;
      }
    }
    return true;
  }

  private static Statement.Clause clauseOf(Statement statement) {
    return switch (statement) {
      case Statement.Query query -> query.clause();
      case Statement.Assertion assertion -> assertion.clause();
      default -> (Statement.Clause) statement;
    };
  }
}
