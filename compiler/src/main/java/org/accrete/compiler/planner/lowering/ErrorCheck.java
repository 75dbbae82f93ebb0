package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Rule;
import org.accrete.compiler.program.Stratum;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Store.Merge;

/**
 * Decides whether a fault that a stage met counts. It may have been met on a value that later
 * improved, or before a test that would have dropped the row. So the rule is evaluated once more
 * over finished relations, looking only for a binding that passes every test and still faults.
 */
public final class ErrorCheck {
  private ErrorCheck() {}

  /** Defines the relation that holds the code of the rule's fault, if it has one, and names it. */
  public static String define(Rule rule, Worklist worklist) {
    String name = "rule" + rule.number() + ".audit";
    worklist.defineLater(
        name,
        () -> {
          Translation.Translated translated = Translation.of(rule, relation -> relation);
          if (worklist.needAll(translated.body().relations().toList())) {
            Lowering lowering =
                new Lowering(translated, new LoweringScope(worklist, name, List.of(), 0), true);
            List<Clause> clauses =
                lowering.faults(name, List.of(), lowering.branches(translated.body()));
            Definition.Form stored = new Definition.Stored(new Seal.Temporary());
            worklist.define(new Definition(name, List.of(Type.NUMBER), Merge.MAX, stored, clauses));
          }
        });
    return name;
  }

  /**
   * The needed rules in which a fault could go unmet. A {@code min}, {@code max} or {@code mean} is
   * joined like a relation, so it may drop a row before the value that picks its group is computed.
   */
  public static List<Rule> alwaysSuspect(Program program, List<String> answers) {
    Set<String> needed = new HashSet<>(answers);
    List<Rule> suspects = new ArrayList<>();
    for (Stratum stratum : program.strata().reversed()) {
      if (stratum.relations().stream().anyMatch(needed::contains)) {
        for (Rule rule : stratum.rules()) {
          Body body = Translation.of(rule, relation -> relation).body();
          body.relations().forEach(needed::add);
          if (body.canFail() && body.picksGroupByComputing(List.of())) {
            suspects.add(rule);
          }
        }
      }
    }
    return suspects.reversed();
  }

  /** Why the query fails, if the finished audit says that it does. */
  public static Optional<String> verdict(Rule rule, RelationStats audit) {
    return audit.rowSources().stream()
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
      case BAD_ARGUMENT -> "an argument that the function cannot take";
    };
  }
}
