package org.accrete.compiler.planner.lowering;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Rule;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Store.Merge;

/**
 * Decides whether an error that a stage met counts. It may have been met on a value that later
 * improved, or before a test that would have dropped the row. So the rule is evaluated once more
 * over finished relations, looking only for a binding that passes every test and still fails.
 */
public final class ErrorCheck {
  private ErrorCheck() {}

  /** A program whose one answer holds the code of the rule's error, if it has one. */
  public static LogicalProgram of(Rule rule, ProgramStatistics statistics) {
    for (var mode : List.of(RuleLowering.Mode.CHECK, RuleLowering.Mode.CHECK_WITH_STAND_INS)) {
      try {
        return of(rule, statistics, mode);
      } catch (RuleLowering.TooManyCases _) {
        // The next form has fewer.
      }
    }
    return of(rule, statistics, RuleLowering.Mode.CHECK_IN_A_CHAIN);
  }

  private static LogicalProgram of(
      Rule rule, ProgramStatistics statistics, RuleLowering.Mode mode) {
    RelationNames names = new RelationNames("check" + rule.number());
    String name = names.next("error check of line %s", rule.position().line());
    LiteralTranslator.Translated translated = LiteralTranslator.forErrorCheck(rule);
    LoweringScope scope = new LoweringScope(statistics, names, List.of());
    RuleLowering lowering = new RuleLowering(translated, scope, mode);
    List<Clause> clauses =
        lowering.errors(name, List.of(), lowering.branches(translated.body(), List.of()));
    scope.define(
        new Definition(name, List.of(Type.NUMBER), Merge.MAX, new Definition.Free(), clauses)
            .stored());
    return StructuralIdentity.assign(new LogicalProgram(scope.definitions(), List.of(name)));
  }

  /**
   * Whether an error in the rule could go unmet even as it is written. An aggregate is joined like
   * a relation, so it may drop a row before the value that picks its group is computed.
   */
  public static boolean isAlwaysNeeded(Rule rule) {
    Body body = LiteralTranslator.forErrorCheck(rule).body();
    return body.canFail() && body.mayHideErrors(List.of());
  }

  /** Why the query fails, if the finished error check says that it does. */
  public static Optional<String> verdict(Rule rule, RelationStats check) {
    return check.rowSources().stream()
        .flatMap(source -> source.sample(1).stream())
        .findFirst()
        .map(row ->
            "%s: %s in the rule %s"
                .formatted(
                    rule.position(), describe(EvaluationError.Kind.ofCode(row[0])), rule.text()))
        .map(reason -> reason + " Add a test that leaves such values out.");
  }

  private static String describe(EvaluationError.Kind kind) {
    return switch (kind) {
      case OVERFLOW -> "integer overflow";
      case DIVISION_BY_ZERO -> "division by zero";
      case NOT_A_NUMBER -> "a result that is not a number (NaN)";
      case SYMBOL_TOO_LONG -> "a symbol longer than 1 MiB";
      case STEP_TOO_SMALL -> "a range whose step is too small to tell its floats apart";
      case MATCH_TOO_COSTLY ->
          "a `match` that is too much for nodes (its symbol's bytes times its pattern's states pass"
              + " 2^24)";
      case CYCLE -> "a cycle of keys";
      case BAD_ARGUMENT -> "an argument that the function cannot take";
    };
  }
}
