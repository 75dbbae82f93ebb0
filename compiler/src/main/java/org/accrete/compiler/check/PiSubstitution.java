package org.accrete.compiler.check;

import java.util.List;
import java.util.Set;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/** Gives {@code pi} its value, in a statement that does not bind a variable of that name. */
final class PiSubstitution extends ClauseRewriter {
  private static final String NAME = "pi";

  private boolean isMentioned;

  /** It is a whole argument of a body's atom, which makes it a variable even if it is unbound. */
  private boolean isMatched;

  private PiSubstitution() {}

  static Statement apply(Statement statement, ExpansionBudget budget) {
    PiSubstitution substitution = new PiSubstitution();
    Statement substituted = substitution.rewrite(statement);
    if (!substitution.isMentioned || substitution.isMatched) {
      return statement;
    }
    Statement.Clause clause =
        switch (statement) {
          case Statement.Query query -> query.clause();
          case Statement.Assertion assertion -> assertion.clause();
          default -> (Statement.Clause) statement;
        };
    return isGrounded(clause, budget) ? statement : substituted;
  }

  @Override
  protected Argument variable(Argument.Variable variable) {
    if (!variable.name().equals(NAME)) {
      return variable;
    }
    isMentioned = true;
    return new Argument.Constant(Token.Kind.FLOAT, Double.toString(Math.PI), variable.span());
  }

  @Override
  protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
    isMatched |=
        !isHead && atom.arguments().stream().anyMatch(each -> each.span().text().equals(NAME));
    return atom;
  }

  private static boolean isGrounded(Statement.Clause clause, ExpansionBudget budget) {
    List<Argument> results =
        clause.heads().stream().flatMap(head -> head.arguments().stream()).toList();
    for (List<Conjunct> alternative :
        clause.body().map(DisjunctiveNormalForm::of).orElse(List.of(List.of()))) {
      BodyFlattener.FlatBody flat = BodyFlattener.flatten(alternative, results, budget);
      try {
        Grounding.check(flat.literals(), flat.results(), Set.of());
      } catch (ProgramError _) {
        return false;
      }
    }
    return true;
  }
}
