package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.NameSuggestions;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;

/** Warns of a variable that is used only once, and of a sum whose total depends on a {@code _}. */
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
    List<Conjunct> conjuncts = DisjunctiveNormalForm.of(aggregate.body()).getFirst();
    if (BodyFlattener.ignoresWildcards(aggregate.function(), conjuncts)) {
      List<Argument> columns =
          conjuncts.stream()
              .filter(each -> each instanceof Conjunct.Atom atom && !atom.negated())
              .flatMap(atom -> atom.arguments().stream())
              .toList();
      summedOver.addAll(Grounding.bareVariables(columns));
      if (columns.stream().anyMatch(Argument.Wildcard.class::isInstance)) {
        String function = aggregate.function().name().toLowerCase(Locale.ROOT);
        warnings.add(
            relation,
            aggregate.span(),
            "ambiguous `%s`: over several atoms, rows that differ only in a `_` count once, but over one atom each of them counts"
                .formatted(function),
            "to count every row, name each such column, as `_id`; to count them once, first derive"
                + " the distinct rows into a relation");
      }
    }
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
