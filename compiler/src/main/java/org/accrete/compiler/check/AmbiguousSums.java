package org.accrete.compiler.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.compiler.program.Literal.Aggregate.Function;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.syntax.Argument;
import org.accrete.compiler.syntax.ClauseRewriter;
import org.accrete.compiler.syntax.Formula;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.compiler.syntax.Statement;

/**
 * Refuses a positional {@code _} in a {@code sum} or {@code mean} over several atoms. Soufflé adds
 * the rows that differ only there once, and every other aggregate takes each of them, so either
 * total would surprise somebody. Soufflé has no named columns, so those are never in doubt.
 */
final class AmbiguousSums extends ClauseRewriter {
  private final Set<String> variables = new HashSet<>();
  private final List<Argument.Aggregate> aggregates = new ArrayList<>();
  private final Declarations declarations;
  private final SingleRowRelations singleRow;

  private AmbiguousSums(Declarations declarations, SingleRowRelations singleRow) {
    this.declarations = declarations;
    this.singleRow = singleRow;
  }

  static void check(
      Statement.Clause clause, Declarations declarations, SingleRowRelations singleRow) {
    AmbiguousSums sums = new AmbiguousSums(declarations, singleRow);
    sums.rewrite(clause);
    sums.aggregates.forEach(sums::check);
  }

  /** The positive atoms of a sum or a mean that has several, and otherwise none. */
  static List<Formula.Atom> joinedAtoms(Argument.Aggregate aggregate) {
    List<Formula.Atom> atoms = new ArrayList<>();
    if (aggregate.function() == Function.SUM || aggregate.function() == Function.MEAN) {
      for (Conjunct conjunct : DisjunctiveNormalForm.of(aggregate.body()).getFirst()) {
        if (conjunct instanceof Conjunct.Atom(Formula.Atom atom, boolean negated) && !negated) {
          atoms.add(atom);
        }
      }
    }
    return atoms.size() > 1 ? atoms : List.of();
  }

  @Override
  protected Argument variable(Argument.Variable variable) {
    variables.add(variable.name());
    return variable;
  }

  @Override
  protected Argument aggregate(Argument.Aggregate aggregate) {
    aggregates.add(aggregate);
    return aggregate;
  }

  private void check(Argument.Aggregate aggregate) {
    for (Formula.Atom atom : joinedAtoms(aggregate)) {
      List<Integer> columns = ambiguousColumns(atom);
      if (!columns.isEmpty()) {
        throw atom.arguments()
            .get(columns.getFirst())
            .span()
            .error(
                "ambiguous `%s` over several atoms: rows that differ only in this `_` could count each, or once"
                    .formatted(aggregate.function().name().toLowerCase(Locale.ROOT)),
                "to count every row, write `%s`; to count them once, as Soufflé does, %s"
                    .formatted(withVariables(atom, columns), distinctRows(atom)));
      }
    }
  }

  /** No two rows differ only in a merged column, or at all if there cannot be two. */
  private List<Integer> ambiguousColumns(Formula.Atom atom) {
    Relation relation = declarations.relation(atom);
    int keyColumns = relation.arity() - (relation.mark().improves() ? 1 : 0);
    return IntStream.range(0, Math.min(atom.positional(), keyColumns))
        .filter(column -> atom.arguments().get(column) instanceof Argument.Wildcard)
        .filter(_ -> !singleRow.contains(relation.name()))
        .boxed()
        .toList();
  }

  /** The atom as written, with a variable that the rule does not use in each of these columns. */
  private String withVariables(Formula.Atom atom, List<Integer> columns) {
    Relation relation = declarations.relation(atom);
    SourceSpan whole = atom.span();
    StringBuilder text = new StringBuilder();
    int copied = whole.start();
    for (int column : columns) {
      String wanted = "_" + relation.columns().get(column).name();
      String name = wanted;
      for (int suffix = 2; !variables.add(name); suffix++) {
        name = wanted + suffix;
      }
      SourceSpan wildcard = atom.arguments().get(column).span();
      text.append(whole.source().text(), copied, wildcard.start()).append(name);
      copied = wildcard.end();
    }
    return oneLine(text.append(whole.source().text(), copied, whole.end()).toString());
  }

  private static String distinctRows(Formula.Atom atom) {
    List<String> kept =
        atom.arguments().stream()
            .flatMap(argument -> argument.variables().stream())
            .map(Argument.Variable::name)
            .distinct()
            .toList();
    String helper =
        "distinct_%s(%s)"
            .formatted(atom.relation().text().replace('.', '_'), String.join(", ", kept));
    return "derive `%s :- %s.` and use that instead".formatted(helper, oneLine(atom.span().text()));
  }

  private static String oneLine(String text) {
    return text.replaceAll("[\\s\\p{Cc}]+", " ");
  }
}
