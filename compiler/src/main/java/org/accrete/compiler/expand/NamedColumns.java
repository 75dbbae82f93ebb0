package org.accrete.compiler.expand;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/**
 * Turns {@code halo(id: h, mass: m)} into arguments in the declared order, with {@code _} for the
 * rest.
 */
final class NamedColumns extends ClauseRewriter {
  /** A few characters can stand for all of a wide relation's columns. */
  private static final int MOST_ARGUMENTS = 2_000_000;

  private final Map<String, List<String>> columnsByRelation = new HashMap<>();
  private long placed;

  private NamedColumns() {}

  static List<Statement> resolve(List<Statement> statements) {
    NamedColumns resolver = new NamedColumns();
    for (Statement statement : statements) {
      if (statement
          instanceof Statement.Declaration(Token name, List<Statement.Column> columns, _)) {
        resolver.columnsByRelation.putIfAbsent(
            name.text(), columns.stream().map(column -> column.name().text()).toList());
      }
    }
    return statements.stream().map(resolver::rewrite).toList();
  }

  /** The checker reports an unknown relation, or one that is given too many arguments. */
  @Override
  protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
    List<String> columns = columnsByRelation.get(atom.relation().text());
    int positional = atom.positional();
    if (atom.columnNames().isEmpty() || columns == null || positional > columns.size()) {
      return atom;
    }
    placed += columns.size();
    if (placed > MOST_ARGUMENTS) {
      throw atom.span()
          .error(
              "the program's atoms have more than " + MOST_ARGUMENTS + " columns",
              "split it into smaller programs");
    }
    Map<String, Argument> given = new HashMap<>();
    for (int index = 0; index < atom.arguments().size(); index++) {
      Argument argument = atom.arguments().get(index);
      String column =
          index < positional
              ? columns.get(index)
              : column(atom, atom.columnNames().get(index - positional), columns);
      if (given.put(column, argument) != null) {
        throw argument.span().error("column `" + column + "` is given twice", "remove one of them");
      }
    }
    List<Argument> arguments = new ArrayList<>();
    for (String column : columns) {
      if (isHead && !given.containsKey(column)) {
        throw atom.span()
            .error(
                "the head has no value for column `" + column + "`",
                "a head names every column: add `" + column + ": ...`");
      }
      arguments.add(given.getOrDefault(column, new Argument.Wildcard(atom.span())));
    }
    List<Token> named =
        columns.stream().skip(positional).map(column -> atom.relation().renamed(column)).toList();
    return new Formula.Atom(atom.relation(), List.copyOf(arguments), named, atom.span());
  }

  private static String column(Formula.Atom atom, Token name, List<String> columns) {
    if (!columns.contains(name.text())) {
      throw name.span()
          .error(
              "`%s` has no column `%s`".formatted(atom.relation().text(), name.text()),
              NameSuggestions.nearest(name.text(), columns)
                      .map(near -> "did you mean `" + near + "`? ")
                      .orElse("")
                  + "Its columns are "
                  + String.join(", ", columns));
    }
    return name.text();
  }
}
