package org.accrete.compiler.planner.notes;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.compiler.program.Literal;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Term;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.plan.Table;

/**
 * Says which questions have merged matches by leaving columns out. An answer is a set, so its
 * median or histogram is then not that of the matches.
 *
 * <p>Counting every question's matches would undo the optimiser's work on unused columns. So this
 * reads no rows but samples, and where it cannot tell, it says that rows may have been merged. A
 * key that is only estimated is named, since a few of its values may repeat unseen.
 */
public final class MergedRows {
  private static final int MOST_NOTES = 3;
  private static final String ADVICE =
      " An answer is a set, so matches that agree in the columns shown give one row. Before you"
          + " count or average its rows, also show a column that tells them apart, such as an id.";

  private final Program program;
  private final GivenRows given;
  private final FunctionalDependencies dependencies;
  private final Map<Integer, Long> scanned;

  private MergedRows(Program program, GivenRows given, Map<Integer, Long> scanned) {
    this.program = program;
    this.given = given;
    this.dependencies = new FunctionalDependencies(program, given);
    this.scanned = scanned;
  }

  /**
   * A note for each of the first few questions that have, or may have, merged rows.
   *
   * @param indexes those that are kept between queries
   * @param answers the rows of each output
   * @param scanned by the number of a rule that was evaluated as one scan of its stored or supplied
   *     rows, how many rows it derived, repeats included
   */
  public static List<String> notes(
      Program program,
      Map<String, List<Table>> stored,
      Map<String, List<RowBlock>> supplied,
      List<Table> indexes,
      Map<String, Long> answers,
      Map<Integer, Long> scanned) {
    List<Rule> questions =
        program.rules().stream()
            .filter(rule -> rule.isQuestion() && !rule.head().arguments().isEmpty())
            .filter(rule -> answers.getOrDefault(rule.head().relation(), 0L) > 0)
            .toList();
    if (questions.isEmpty()) {
      return List.of();
    }
    MergedRows merged =
        new MergedRows(program, new GivenRows(program, stored, supplied, indexes), scanned);
    return questions.stream()
        .flatMap(
            rule -> merged.note(rule, answers.getOrDefault(rule.head().relation(), 0L)).stream())
        .distinct()
        .limit(MOST_NOTES)
        .toList();
  }

  private Optional<String> note(Rule question, long rows) {
    String answer = question.head().relation();
    if (dependencies.headDeterminesBody(question, GivenRows.Evidence.PROOF)) {
      return Optional.empty();
    }
    Optional<Long> matches = matches(question);
    if (matches.isPresent()) {
      return matches
          .filter(count -> count > rows)
          .map(count ->
              String.format(
                  Locale.ROOT,
                  "`%s` has merged %,d matches into %,d distinct %s.%s",
                  answer,
                  count,
                  rows,
                  rows == 1 ? "row" : "rows",
                  ADVICE));
    }
    Set<String> assumed = new TreeSet<>();
    GivenRows.Evidence estimate =
        column -> {
          assumed.add("`" + column + "`");
          return true;
        };
    return Optional.of(
        dependencies.headDeterminesBody(question, estimate)
            ? "`%s` has a row for each match, unless values repeat in %s."
                .formatted(answer, String.join(" or ", assumed))
            : "`" + answer + "` may have merged rows." + ADVICE);
  }

  /** Known only for a question that does no more than filter the rows that were given. */
  private Optional<Long> matches(Rule question) {
    List<Literal> generators =
        question.body().stream()
            .filter(literal ->
                literal instanceof Literal.Atom
                    || literal instanceof Literal.Range
                    || literal instanceof Literal.Aggregate)
            .toList();
    if (generators.size() != 1
        || program.relation(question.head().relation()).ordering().isLimited()
        || !(generators.getFirst() instanceof Literal.Atom(String relation, List<Term> arguments))
        || !dependencies.isGivenSet(relation)
        || !dependencies.isOnlyRule(question)) {
      return Optional.empty();
    }
    boolean keepsEveryRow =
        question.body().size() == 1 && arguments.equals(Term.variablesOf(arguments));
    return keepsEveryRow
        ? Optional.of(given.count(relation))
        : Optional.ofNullable(scanned.get(question.number()));
  }
}
