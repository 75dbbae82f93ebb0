package org.accrete.language.check;

import java.util.List;
import org.accrete.language.program.Operator;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Formula;
import org.accrete.language.syntax.Span;

/** One conjunct of a body with no {@code ;} left in it, and no {@code !} but on an atom or test. */
sealed interface Condition {
  Span span();

  record Atom(Formula.Atom atom, boolean negated) implements Condition, Goal {
    @Override
    public Span span() {
      return atom.span();
    }

    @Override
    public List<Argument> arguments() {
      return atom.arguments();
    }
  }

  /** Only {@code match} and {@code contains} are ever negated: the others have opposites. */
  record Comparison(Operator operator, Argument left, Argument right, boolean negated, Span span)
      implements Condition, Goal {
    @Override
    public List<Argument> arguments() {
      return List.of(left, right);
    }
  }
}
