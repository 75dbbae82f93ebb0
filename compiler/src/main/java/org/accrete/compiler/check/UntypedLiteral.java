package org.accrete.compiler.check;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.SourceSpan;

/**
 * A literal before it has types. Its arguments hold no aggregates or ranges, a name means the same
 * variable throughout the rule, and {@code _} is left only in negations.
 */
sealed interface UntypedLiteral
    permits Conjunct.Atom, Conjunct.Comparison, UntypedLiteral.Range, UntypedLiteral.Aggregate {
  SourceSpan span();

  /** What the literal shares with the rest of its body. */
  List<Argument> arguments();

  record Range(Argument.Variable result, List<Argument> bounds, SourceSpan span)
      implements UntypedLiteral {
    @Override
    public List<Argument> arguments() {
      return Stream.concat(bounds.stream(), Stream.of(result)).toList();
    }
  }

  /**
   * An aggregate over a body.
   *
   * @param inside whose one result, if it has one, is the value to aggregate
   * @param repeated as in {@link Literal.Aggregate}
   * @param guard likewise
   */
  record Aggregate(
      Literal.Aggregate.Function function,
      Argument.Variable result,
      BodyFlattener.FlatBody inside,
      List<Argument.Variable> outer,
      int repeated,
      double fraction,
      Optional<Argument.Variable> guard,
      SourceSpan span)
      implements UntypedLiteral {
    @Override
    public List<Argument> arguments() {
      return Stream.<Argument>concat(outer.stream(), Stream.of(result)).toList();
    }
  }
}
