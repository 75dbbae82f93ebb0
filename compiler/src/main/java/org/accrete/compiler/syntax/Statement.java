package org.accrete.compiler.syntax;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.program.Relation.Mark;

/** One top-level part of a program, as written. Tuning hints leave none. */
public sealed interface Statement {
  /** A new type whose values are some of its parent's. */
  record Subtype(Token name, Token parent) implements Statement {}

  /** With a single member, another name for it. */
  record Union(Token name, List<Token> members) implements Statement {}

  record Declaration(Token name, List<Column> columns) implements Statement {}

  record Column(Mark mark, Token name, Token type, SourceSpan span) {}

  /** An {@code .input}, {@code .output} or {@code .printsize} of one relation. */
  record IoStatement(Direction direction, Token relation, List<IoOption> options)
      implements Statement {}

  enum Direction {
    INPUT,
    OUTPUT,
    PRINTSIZE
  }

  record IoOption(Token key, Token value) {}

  /**
   * A rule, or without a body a fact.
   *
   * @param text on one line, without comments
   */
  record Clause(List<Formula.Atom> heads, Optional<Formula> body, String text, SourceSpan span)
      implements Statement {}
}
