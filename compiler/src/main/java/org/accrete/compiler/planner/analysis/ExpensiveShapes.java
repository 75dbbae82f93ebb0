package org.accrete.compiler.planner.analysis;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.query.Cancellation;

/**
 * Finds what is still expensive in an optimised program, and says how its author could avoid it.
 */
public final class ExpensiveShapes {
  /** Less work than this is not worth a word. */
  private static final double NOTABLE_ROWS = 1e7;

  /** A join is notable if it yields this many times more rows than it reads. */
  private static final double NOTABLE_GROWTH = 100;

  /**
   * An expensive rule.
   *
   * @param shape a few words, for the query's progress
   * @param advice the estimate, and how to rewrite the rule
   */
  public record Finding(int rule, String shape, String advice) {}

  private final ProgramStatistics statistics;
  private final Map<Integer, Finding> findings = new TreeMap<>();

  private ExpensiveShapes(ProgramStatistics statistics) {
    this.statistics = statistics;
  }

  /** At most one for each rule, in the order of the rules. */
  public static List<Finding> in(LogicalProgram program, ProgramStatistics statistics) {
    ExpensiveShapes shapes = new ExpensiveShapes(statistics);
    for (LogicalProgram.Stratum stratum : program.strata()) {
      for (Definition definition : stratum.definitions()) {
        if (!(definition.method() instanceof Definition.Components)) {
          definition.clauses().stream()
              .filter(clause -> clause.rule() != Clause.NO_RULE)
              .forEach(clause -> shapes.examine(clause, definition, stratum));
        }
      }
    }
    return List.copyOf(shapes.findings.values());
  }

  /** Two significant digits, in words from a million up. */
  public static String approximately(double rows) {
    List<String> units = List.of("", " million", " billion", " trillion");
    int unit = rows < 1e6 ? 0 : (int) Math.log10(rows) / 3 - 1;
    if (unit >= units.size()) {
      return "10^" + (int) Math.log10(rows);
    }
    double scaled = unit == 0 ? Math.ceil(rows) : rows / Math.pow(1000, unit + 1);
    return new BigDecimal(scaled).round(new MathContext(2)).stripTrailingZeros().toPlainString()
        + units.get(unit);
  }

  private void examine(Clause clause, Definition definition, LogicalProgram.Stratum stratum) {
    Cancellation.check();
    if (definition.method() instanceof Definition.PreviousRound) {
      add(
          clause,
          "evaluated in rounds",
          "its aggregate is nested, or reads too much to copy to each partition, and only the"
              + " recursion knows its groups. That must stop and start again whenever it finds new"
              + " ones. Bind the aggregate's outer variables by an atom that is not recursive, or"
              + " derive the aggregate in a rule of its own.");
    } else if (clause.joins() > 1 && !looksUpRanges(clause)) {
      examineJoin(clause, stratum);
      if (stratum.isRecursive(clause) && definition.form() instanceof Definition.Free) {
        examineClosure(clause, definition, stratum);
      }
    }
  }

  /** As a join with a grid does. How long such ranges are cannot be estimated. */
  private static boolean looksUpRanges(Clause clause) {
    return Lists.ofKind(Goal.Range.class, clause.body()).stream()
        .anyMatch(range ->
            clause.atoms().stream().anyMatch(atom -> atom.variables().contains(range.variable())));
  }

  /** A recursion that starts from every link, and keeps apart what it reaches from each. */
  private void examineClosure(Clause step, Definition closure, LogicalProgram.Stratum stratum) {
    List<Clause> starts =
        closure.clauses().stream().filter(each -> !stratum.isRecursive(each)).toList();
    boolean startsEverywhere =
        starts.stream()
            .anyMatch(start ->
                !start.atoms().isEmpty()
                    && start.body().stream().noneMatch(Goal.Test.class::isInstance)
                    && step.relationsRead().containsAll(start.relationsRead()));
    if (startsEverywhere
        && closure.keyColumns().size() > 1
        && !stratum.invariantColumns().isEmpty()
        && statistics.rows(closure.name()) >= NOTABLE_ROWS) {
      add(
          step,
          "a closure of all pairs",
          "it pairs every start with all that can be reached from it, whatever is read later"
              + (statistics.mayFail(closure) ? ", because its arithmetic might fail" : "")
              + ". Name the starts that matter in the rule that begins it. If only the least or"
              + " greatest value for each is wanted, pass that along the links in a min or max"
              + " column.");
    }
  }

  private void examineJoin(Clause clause, LogicalProgram.Stratum stratum) {
    List<List<Goal>> parts =
        Goal.connectedParts(
                clause.body().stream().filter(goal -> isJoinCondition(goal, clause)).toList())
            .stream()
            .filter(part -> !Goal.boundBy(part).isEmpty() && statistics.estimate(part).rows() > 1)
            .toList();
    double product =
        parts.stream()
            .mapToDouble(part -> statistics.estimate(part).rows())
            .reduce(1, (a, b) -> a * b);
    double read = statistics.largest(clause.relationsRead());
    if (product < NOTABLE_ROWS || product <= read * (parts.size() == 1 ? NOTABLE_GROWTH : 1)) {
      return;
    }
    String size = "about " + approximately(product) + " rows";
    if (parts.size() == 1) {
      if (!stratum.isRecursive(clause)) {
        add(
            clause,
            "a large join",
            "its atoms share keys with few values, and are expected to give "
                + size
                + ". Join on more columns, or reduce an atom to the rows and columns that matter in"
                + " a rule of its own.");
      }
      return;
    }
    String sides = parts.stream().map(this::describe).collect(joining(" with each of "));
    if (Goal.connectedParts(clause.body()).stream()
            .filter(part -> parts.stream().anyMatch(part::containsAll))
            .count()
        > 1) {
      add(
          clause,
          "a cross product",
          "it pairs each of "
              + sides
              + ", "
              + size
              + " in all, since they share no variable. Check the variables' spelling, or add a"
              + " column that joins them.");
    } else {
      add(
          clause,
          "a join without a key",
          "it pairs each of "
              + sides
              + ", "
              + size
              + " in all, and only then tests them. Give both sides a column that must be equal,"
              + " such as the number of a bin.");
    }
  }

  /** Whether the goal binds variables, and is not merely tested once several atoms are joined. */
  private static boolean isJoinCondition(Goal goal, Clause clause) {
    return goal.multiplies()
        || (goal instanceof Goal.Define(Register variable, _)
            && clause.body().stream()
                .anyMatch(other -> other.multiplies() && other.variables().contains(variable)))
        || (!(goal instanceof Goal.Define) && goal.variables().stream().distinct().count() == 1);
  }

  private String describe(List<Goal> part) {
    String relations =
        part.stream()
            .filter(Goal::multiplies)
            .map(goal -> goal.relation().map(RelationNames::label).orElse("a range"))
            .distinct()
            .collect(joining(" and "));
    return approximately(statistics.estimate(part).rows()) + " rows of " + relations;
  }

  private void add(Clause clause, String shape, String advice) {
    findings.putIfAbsent(clause.rule(), new Finding(clause.rule(), shape, advice));
  }
}
