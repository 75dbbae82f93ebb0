package org.accrete.compiler.syntax;

import java.util.List;
import org.accrete.core.plan.ScalarOperator;

/** A rule's body, or part of one, as written. */
public sealed interface Formula {
  /**
   * A relation and its arguments.
   *
   * @param columnNames those of the last arguments, if they were written {@code column: value}
   */
  record Atom(Token relation, List<Argument> arguments, List<Token> columnNames, SourceSpan span)
      implements Formula {
    public Atom(Token relation, List<Argument> arguments, SourceSpan span) {
      this(relation, arguments, List.of(), span);
    }

    /** How many of the first arguments were written with no column's name. */
    public int positional() {
      return arguments.size() - columnNames.size();
    }
  }

  /** One of the six comparisons, {@code match} or {@code contains}. */
  record Comparison(ScalarOperator operator, Argument left, Argument right, SourceSpan span)
      implements Formula {}

  record Truth(boolean value, SourceSpan span) implements Formula {}

  record Not(Formula operand) implements Formula {}

  record And(List<Formula> operands) implements Formula {}

  record Or(List<Formula> operands) implements Formula {}
}
