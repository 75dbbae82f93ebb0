package org.accrete.language.planner.lowering;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.base.columns.Type;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Seal;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Program;
import org.accrete.language.program.Rule;
import org.accrete.language.program.Stratum;

/**
 * Decides whether a fault that a stage met counts. It may have been met on a value that later
 * improved, or before a test that would have dropped the row. So the rule is evaluated once more
 * over finished relations, looking only for a binding that passes every test and still faults.
 */
public final class Audit {
  private Audit() {}

  /** Defines the relation that holds the code of the rule's fault, if it has one, and names it. */
  public static String define(Rule rule, Worklist worklist) {
    String name = "rule" + rule.number() + ".audit";
    worklist.defineLater(
        name,
        () -> {
          Translation.Translated translated = Translation.of(rule, relation -> relation);
          if (worklist.needAll(translated.body().relations().toList())) {
            Lowering lowering =
                new Lowering(translated, new Scope(worklist, name, List.of(), 0), true);
            List<Clause> clauses =
                lowering.faults(name, List.of(), lowering.branches(translated.body()));
            Definition.Form stored = new Definition.Stored(new Seal.Working());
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
          if (body.canFault() && body.picksGroupByComputing(List.of())) {
            suspects.add(rule);
          }
        }
      }
    }
    return suspects.reversed();
  }

  /** Why the query fails, if the finished audit says that it does. */
  public static Optional<String> verdict(Rule rule, Extent audit) {
    return audit.feeds().stream()
        .flatMap(feed -> feed.sample(1).stream())
        .findFirst()
        .map(row ->
            "%s: %s in the rule %s"
                .formatted(rule.position(), describe(Fault.Kind.ofCode(row[0])), rule.text()))
        .map(reason -> reason + " Add a test that leaves such values out.");
  }

  private static String describe(Fault.Kind kind) {
    return switch (kind) {
      case OVERFLOW -> "integer overflow";
      case DIVISION_BY_ZERO -> "division by zero";
      case NOT_A_NUMBER -> "a result that is not a number (NaN)";
      case SYMBOL_TOO_LONG -> "a symbol longer than 1 MiB";
      case BAD_ARGUMENT -> "an argument that the function cannot take";
    };
  }
}
