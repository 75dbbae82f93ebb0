package org.accrete.compiler.check;

import java.util.List;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.core.plan.ScalarOperator;

/** One conjunct of a body with no {@code ;} left in it, and no {@code !} but on an atom or test. */
sealed interface Conjunct {
  SourceSpan span();

  List<Argument> arguments();

  record Atom(Formula.Atom atom, boolean negated) implements Conjunct, UntypedLiteral {
    @Override
    public SourceSpan span() {
      return atom.span();
    }

    @Override
    public List<Argument> arguments() {
      return atom.arguments();
    }
  }

  /** Only {@code match} and {@code contains} are ever negated: the others have opposites. */
  record Comparison(
      ScalarOperator operator, Argument left, Argument right, boolean negated, SourceSpan span)
      implements Conjunct, UntypedLiteral {
    @Override
    public List<Argument> arguments() {
      return List.of(left, right);
    }
  }
}
