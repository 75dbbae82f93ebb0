package org.accrete.compiler.program;

import java.util.stream.Stream;

/** Says whether a program's answers can depend on the values in a column. */
public final class ColumnUse {
  private ColumnUse() {}

  public static boolean isRead(Program program, Relation relation, int column) {
    return relation.isRequired()
        || program.rules().stream()
            .anyMatch(rule ->
                rule.body().stream()
                    .filter(literal -> literal.relations().anyMatch(relation.name()::equals))
                    .anyMatch(literal -> reads(rule, literal, column)));
  }

  /** An aggregate counts rows that differ only in a column that it does not name. */
  private static boolean reads(Rule rule, Literal literal, int column) {
    return switch (literal) {
      case Literal.Atom atom ->
          column < 0
              || !(atom.arguments().get(column) instanceof Term.Variable variable)
              || uses(rule, variable) > 1;
      case Literal.Negation negation -> negation.columns().contains(column);
      default -> true;
    };
  }

  private static long uses(Rule rule, Term.Variable variable) {
    return Stream.concat(Stream.of(rule.head()), rule.body().stream())
        .flatMap(literal -> literal.terms().stream())
        .filter(term -> term.variables().contains(variable))
        .count();
  }
}
