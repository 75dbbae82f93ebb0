package org.accrete.language.syntax;

import java.util.List;
import org.accrete.language.program.Operator;

/** A rule's body, or part of one, as written. */
public sealed interface Formula {
  record Atom(Token relation, List<Argument> arguments, Span span) implements Formula {}

  /** One of the six comparisons, {@code match} or {@code contains}. */
  record Comparison(Operator operator, Argument left, Argument right, Span span)
      implements Formula {}

  record Truth(boolean value, Span span) implements Formula {}

  record Not(Formula operand) implements Formula {}

  record And(List<Formula> operands) implements Formula {}

  record Or(List<Formula> operands) implements Formula {}
}
