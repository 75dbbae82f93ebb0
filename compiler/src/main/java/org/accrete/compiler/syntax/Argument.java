package org.accrete.compiler.syntax;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.core.plan.ScalarOperator;

/** An expression as written: untyped, and with aggregates and ranges still inside it. */
public sealed interface Argument {
  SourceSpan span();

  /** Until parameters are substituted, a name that starts with {@code $} is one of them. */
  record Variable(String name, SourceSpan span) implements Argument {}

  record Wildcard(SourceSpan span) implements Argument {}

  /** A numeral, with its sign, or a string. */
  record Constant(Token.Kind kind, String text, SourceSpan span) implements Argument {}

  /**
   * An operator and its operands.
   *
   * @param spelling the operator as written
   */
  record Apply(ScalarOperator operator, String spelling, List<Argument> operands, SourceSpan span)
      implements Argument {}

  record Cast(Argument operand, Token type, SourceSpan span) implements Argument {}

  /** From, to, and perhaps a step. */
  record Range(List<Argument> bounds, SourceSpan span) implements Argument {}

  /** A quantile with no fraction is the median. */
  record Aggregate(
      Function function,
      Optional<Argument> fraction,
      Optional<Argument> value,
      Formula body,
      SourceSpan span)
      implements Argument {}

  /** The arguments directly inside this one. An aggregate is a scope of its own, so it has none. */
  default List<Argument> parts() {
    return switch (this) {
      case Apply apply -> apply.operands();
      case Cast cast -> List.of(cast.operand());
      case Range range -> range.bounds();
      case Variable _, Wildcard _, Constant _, Aggregate _ -> List.of();
    };
  }

  /** Every use of a variable outside aggregates, in order. */
  default List<Variable> variables() {
    return this instanceof Variable variable
        ? List.of(variable)
        : parts().stream().flatMap(part -> part.variables().stream()).toList();
  }
}
