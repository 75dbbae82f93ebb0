package org.accrete.compiler.link;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.Statement;
import org.accrete.compiler.syntax.Token;

/**
 * Refuses a program in which two files use one name for two things, since each would read the
 * other's rows as its own.
 *
 * <p>A file <i>defines</i> a relation if it declares it, derives it, uses it, and has no {@code
 * .input} for it. Any other rule is meant to add rows. The library's files work together, so there
 * one file may declare a relation that others derive or use. Whoever else uses the name of one of
 * the library's helpers, which it does not output, means the relation of their own files.
 */
final class ClashingDefinitions {
  /** A relation as one file sees it. */
  private record InFile(String relation, String file) {
    static InFile of(Token name) {
      return new InFile(name.text(), name.span().position().file());
    }

    boolean isInLibrary() {
      return file.startsWith(IncludeExpansion.LIBRARY);
    }
  }

  private final Map<InFile, Token> declared = new LinkedHashMap<>();
  private final Map<String, InFile> firstInLibrary = new HashMap<>();
  private final Map<InFile, Set<String>> rules = new HashMap<>();
  private final Set<InFile> used = new HashSet<>();
  private final Set<String> libraryOutputs = new HashSet<>();
  private final Set<InFile> inputs = new HashSet<>();

  private ClashingDefinitions() {}

  /**
   * Throws at the later of two definitions that have different rules.
   *
   * @param statements with every file's declarations, and no components
   * @param chosen the outputs that an option asks for
   */
  static void check(List<Statement> statements, List<String> chosen) {
    ClashingDefinitions definitions = new ClashingDefinitions();
    statements.forEach(definitions::noteDeclaration);
    statements.forEach(definitions::note);
    definitions.compare(definitions.helpersUsedElsewhere(chosen));
  }

  private void noteDeclaration(Statement statement) {
    if (statement instanceof Statement.Declaration(Token name, _, _)) {
      InFile relation = InFile.of(name);
      declared.putIfAbsent(relation, name);
      if (relation.isInLibrary()) {
        firstInLibrary.putIfAbsent(name.text(), relation);
      }
    }
  }

  private void note(Statement statement) {
    Set<String> heads = new HashSet<>();
    switch (statement) {
      case Statement.IoStatement io when io.direction() == Statement.Direction.INPUT ->
          inputs.add(InFile.of(io.relation()));
      case Statement.IoStatement io -> {
        InFile output = InFile.of(io.relation());
        used.add(output);
        if (output.isInLibrary()) {
          libraryOutputs.add(output.relation());
        }
      }
      case Statement.Only only -> used.add(InFile.of(only.relation()));
      case Statement.Clause clause -> {
        for (Formula.Atom head : clause.heads()) {
          heads.add(head.relation().text());
          rules.computeIfAbsent(declarer(head.relation()), _ -> new HashSet<>()).add(clause.text());
        }
      }
      default -> {}
    }
    new ClauseRewriter() {
      @Override
      protected Formula.Atom atom(Formula.Atom atom, boolean isHead) {
        if (!heads.contains(atom.relation().text())) {
          used.add(InFile.of(atom.relation()));
        }
        return atom;
      }
    }.rewrite(statement);
  }

  private InFile declarer(Token head) {
    InFile own = InFile.of(head);
    return own.isInLibrary() && !declared.containsKey(own)
        ? firstInLibrary.getOrDefault(head.text(), own)
        : own;
  }

  private Set<String> helpersUsedElsewhere(List<String> chosen) {
    Set<String> names = new HashSet<>(chosen);
    used.stream().filter(use -> !use.isInLibrary()).forEach(use -> names.add(use.relation()));
    names.retainAll(firstInLibrary.keySet());
    names.removeAll(libraryOutputs);
    return names;
  }

  private void compare(Set<String> helpers) {
    Map<String, Token> first = new HashMap<>();
    declared.forEach((relation, name) -> {
      Set<String> own = rules.get(relation);
      if (own == null
          || inputs.contains(relation)
          || !(relation.isInLibrary()
              || used.contains(relation)
              || helpers.contains(name.text()))) {
        return;
      }
      Token earlier = first.putIfAbsent(name.text(), name);
      if (earlier != null && !own.equals(rules.get(InFile.of(earlier)))) {
        throw name.span()
            .error(
                "relation `%s` is also defined at %s, by other rules"
                    .formatted(name.text(), earlier.span().position()),
                "rename one relation, or include one file inside a `.comp`. To add rules to"
                    + " another file's relation, leave out your `.decl`");
      }
    });
  }
}
