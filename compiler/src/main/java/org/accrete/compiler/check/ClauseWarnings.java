package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;

/** Warns of a variable that is used only once. */
final class ClauseWarnings extends ClauseRewriter {
  private final String relation;
  private final Warnings warnings;
  private final Map<String, List<SourceSpan>> uses = new LinkedHashMap<>();

  /** Variables that may be there only to tell the rows of a sum apart. */
  private final Set<String> summedOver = new HashSet<>();

  private ClauseWarnings(String relation, Warnings warnings) {
    this.relation = relation;
    this.warnings = warnings;
  }

  static void check(Statement.Clause clause, Warnings warnings) {
    ClauseWarnings check =
        new ClauseWarnings(clause.heads().getFirst().relation().text(), warnings);
    check.rewrite(clause);
    check.uses.forEach(check::checkUses);
  }

  @Override
  protected Argument variable(Argument.Variable variable) {
    uses.computeIfAbsent(variable.name(), _ -> new ArrayList<>()).add(variable.span());
    return variable;
  }

  @Override
  protected Argument aggregate(Argument.Aggregate aggregate) {
    AmbiguousSums.joinedAtoms(aggregate)
        .forEach(atom -> summedOver.addAll(Grounding.bareVariables(atom.arguments())));
    return aggregate;
  }

  private void checkUses(String name, List<SourceSpan> places) {
    if (places.size() > 1 || name.startsWith("_") || !warnings.wants(relation)) {
      return;
    }
    Optional<String> near =
        NameSuggestions.nearest(
            name, uses.keySet().stream().filter(other -> !other.equals(name)).toList());
    if (near.isPresent() || !summedOver.contains(name)) {
      warnings.add(
          relation,
          places.getFirst(),
          "variable `" + name + "` is used only once",
          near.map(other -> "did you mean `" + other + "`? If not, ")
                  .orElse("if any value will do, ")
              + "write `_` or `_"
              + name
              + "`");
    }
  }
}
