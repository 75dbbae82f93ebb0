package org.accrete.compiler.expand;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/**
 * Lets programs that each stand alone be included together. Several files may declare one relation
 * with the same columns. If one of them derives it and does not read it as input, it feeds the
 * others, whose {@code .input} is dropped. Soufflé refuses a second declaration, so no program of
 * Soufflé's changes its meaning.
 */
final class SharedDeclarations {
  /** A relation as one file sees it. */
  private record InFile(String relation, String file) {
    static InFile of(Token name) {
      return new InFile(name.text(), name.span().position().file());
    }
  }

  private SharedDeclarations() {}

  static List<Statement> merge(List<Statement> statements) {
    Set<InFile> declared = new HashSet<>();
    Map<String, Statement.Declaration> first = new HashMap<>();
    List<Statement> merged = new ArrayList<>();
    for (Statement statement : statements) {
      // A second declaration in the same file stays, for the checker to report.
      if (statement instanceof Statement.Declaration declaration
          && declared.add(InFile.of(declaration.name()))) {
        Statement.Declaration earlier = first.putIfAbsent(declaration.name().text(), declaration);
        if (earlier != null) {
          requireSame(earlier, declaration);
          continue;
        }
      }
      merged.add(statement);
    }
    Set<String> fed = derivedWithoutInput(statements, declared);
    merged.removeIf(each ->
        input(each)
            .filter(name -> fed.contains(name.text()) && declared.contains(InFile.of(name)))
            .isPresent());
    return merged;
  }

  private static Set<String> derivedWithoutInput(List<Statement> statements, Set<InFile> declared) {
    Set<InFile> inputs =
        statements.stream()
            .flatMap(each -> input(each).stream())
            .map(InFile::of)
            .collect(Collectors.toSet());
    return statements.stream()
        .flatMap(each ->
            each instanceof Statement.Clause clause ? clause.heads().stream() : Stream.empty())
        .map(head -> InFile.of(head.relation()))
        .filter(head -> declared.contains(head) && !inputs.contains(head))
        .map(InFile::relation)
        .collect(Collectors.toSet());
  }

  private static Optional<Token> input(Statement statement) {
    return statement instanceof Statement.IoStatement io
            && io.direction() == Statement.Direction.INPUT
        ? Optional.of(io.relation())
        : Optional.empty();
  }

  private static void requireSame(Statement.Declaration earlier, Statement.Declaration later) {
    if (!columns(earlier).equals(columns(later))) {
      throw later
          .name()
          .span()
          .error(
              "relation `%s` is declared differently at %s, as (%s)"
                  .formatted(
                      later.name().text(), earlier.name().span().position(), columns(earlier)),
              "make the columns the same, rename one relation, or include one file inside a"
                  + " `.comp`");
    }
  }

  private static String columns(Statement.Declaration declaration) {
    return declaration.columns().stream()
        .map(column ->
            (column.mark() == Relation.Mark.NONE
                    ? ""
                    : column.mark().name().toLowerCase(Locale.ROOT) + " ")
                + column.name().text()
                + ": "
                + column.type().text())
        .collect(Collectors.joining(", "));
  }
}
