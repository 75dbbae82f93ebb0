package org.accrete.language.check;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.language.program.Literal;
import org.accrete.language.syntax.Argument;
import org.accrete.language.syntax.Span;

/**
 * A literal before it has types. Its arguments hold no aggregates or ranges, a name means the same
 * variable throughout the rule, and {@code _} is left only in negations.
 */
sealed interface Goal permits Condition.Atom, Condition.Comparison, Goal.Range, Goal.Aggregate {
  Span span();

  /** What the goal shares with the rest of its body. */
  List<Argument> arguments();

  record Range(Argument.Variable result, List<Argument> bounds, Span span) implements Goal {
    @Override
    public List<Argument> arguments() {
      return Stream.concat(bounds.stream(), Stream.of(result)).toList();
    }
  }

  /**
   * An aggregate over a body.
   *
   * @param inside whose one result, if it has one, is the value to aggregate
   */
  record Aggregate(
      Literal.Aggregate.Function function,
      Argument.Variable result,
      Scope.Flat inside,
      List<Argument.Variable> outer,
      Span span)
      implements Goal {
    @Override
    public List<Argument> arguments() {
      return Stream.<Argument>concat(outer.stream(), Stream.of(result)).toList();
    }
  }
}
