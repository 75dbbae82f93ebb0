package org.accrete.compiler.syntax;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.compiler.program.Relation.Mark;

/** One top-level part of a program, as written. Most tuning hints leave none. */
public sealed interface Statement {
  /** A new type whose values are some of its parent's. */
  record Subtype(Token name, Token parent) implements Statement {}

  /** With a single member, another name for it. */
  record Union(Token name, List<Token> members) implements Statement {}

  record Declaration(Token name, List<Column> columns, boolean overridable) implements Statement {}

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

  /**
   * {@code ?- body order by m desc limit 3 per s.} The clause has no head: the answer has a column
   * for each variable.
   */
  record Query(Clause clause, List<OrderKey> order, Optional<Argument> limit, List<Token> per)
      implements Statement {
    /** The name of the output of a program's first query, or its second, and so on. */
    public static String relation(int ordinal) {
      return ordinal == 1 ? "answer" : "answer" + ordinal;
    }
  }

  record OrderKey(Token column, boolean descending) {}

  /** {@code .error "message" :- body.} The clause has no head. */
  record Assertion(Token message, Clause clause) implements Statement {
    /** Where a message shows a variable, {@code {x}}, or a parameter, <code>{$x}</code>. */
    public static final Pattern PLACEHOLDER = Pattern.compile("\\{(\\$?[A-Za-z_]\\w*+)}");
  }

  /** {@code .only a}: unless it has this too, no other relation is written or counted. */
  record Only(Token relation) implements Statement {}

  /**
   * {@code .param name: type = value}.
   *
   * @param type absent if this sets a parameter that is declared elsewhere
   */
  record Parameter(Token name, Optional<Token> type, Argument.Constant value)
      implements Statement {}

  record Pragma(String key, String value) implements Statement {
    // Disabling a pass shows what the pass is worth. No pass is disabled by default, because nearly
    // all save time. The measured exception is `match-components` on a power-law graph, which ran
    // in
    // under half the time without it. Use the pragma to time a pass, or to rule one out as the
    // cause
    // of a bug. See journal/decisions/optimiser.md.
    public static List<String> disabledPasses(List<Statement> statements) {
      return statements.stream()
          .flatMap(statement ->
              statement instanceof Pragma(String key, String value) && key.equals("disable-passes")
                  ? Stream.of(value.split(",", -1)).map(String::strip)
                  : Stream.empty())
          .toList();
    }
  }

  /** A component's name, with its type parameters or with arguments for them. */
  record ComponentType(Token name, List<Token> arguments) {}

  /**
   * {@code .comp Name<T> : Base { ... }}.
   *
   * @param overrides the relations for which the bases' rules are left out
   */
  record Component(
      ComponentType type, List<ComponentType> bases, List<Token> overrides, List<Statement> body)
      implements Statement {}

  /** {@code .init name = Component<T>}. */
  record Instance(Token name, ComponentType type) implements Statement {}
}
