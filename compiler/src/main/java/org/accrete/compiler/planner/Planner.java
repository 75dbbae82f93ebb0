package org.accrete.compiler.planner;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.lowering.ErrorCheck;
import org.accrete.compiler.planner.lowering.Lowering;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Table;

/**
 * Decides a query's next stage from its program and the tables that exist. The same question always
 * gets the same answer, so a new leader carries on where the old one stopped.
 *
 * <p>A relation that no answer depends on is never derived, so its rules cannot fail the query.
 */
public final class Planner {
  private Planner() {}

  public static NextAction next(Program program, PlanningContext context) {
    try {
      return decide(program, context);
    } catch (Lowering.TooManyCases cause) {
      return new NextAction.Fail(reason(program, cause));
    }
  }

  private static NextAction decide(Program program, PlanningContext context) {
    Worklist worklist = worklist(program, context);
    Optional<NextAction> auditing = audit(suspects(program, context), worklist);
    if (auditing.isPresent()) {
      return auditing.get();
    }
    Optional<String> violation = violation(program, context);
    if (violation.isPresent()) {
      return new NextAction.Fail(violation.get());
    }
    if (!worklist.needAll(answers(program))) {
      return new NextAction.Run(worklist.stage().plan(), worklist.unneededTables());
    }
    Map<String, Table> tables = new LinkedHashMap<>();
    program.relations().stream()
        .filter(each -> each.isRequired() && each.assertion().isEmpty())
        .forEach(each -> tables.put(each.name(), context.table(each.name())));
    return audit(ErrorCheck.alwaysSuspect(program, answers(program)), worklist)
        .orElse(new NextAction.Done(tables));
  }

  /** The stages that are left, as they would be if the estimates came true. */
  public static String explain(Program program, PlanningContext context) {
    try {
      return Explanation.of(program, context);
    } catch (Lowering.TooManyCases cause) {
      return reason(program, cause);
    }
  }

  private static String reason(Program program, Lowering.TooManyCases cause) {
    return "%s: %s in this rule. Derive some of them in rules of their own."
        .formatted(program.rules().get(cause.rule()).position(), cause.getMessage());
  }

  /** The next stage of a query that has met no fault, unless it is complete. */
  static Optional<StageBuilder> stage(Program program, PlanningContext context) {
    Worklist worklist = worklist(program, context);
    return worklist.needAll(answers(program)) ? Optional.empty() : Optional.of(worklist.stage());
  }

  private static Worklist worklist(Program program, PlanningContext context) {
    Worklist worklist = new Worklist(context);
    Strata.enter(program, worklist);
    return worklist;
  }

  /** What to do about these rules, unless all are cleared. */
  private static Optional<NextAction> audit(List<Rule> rules, Worklist worklist) {
    boolean audited = true;
    for (Rule rule : rules) {
      Optional<RelationStats> audit = worklist.need(ErrorCheck.define(rule, worklist));
      Optional<String> verdict = audit.flatMap(stats -> ErrorCheck.verdict(rule, stats));
      if (verdict.isPresent()) {
        return Optional.of(new NextAction.Fail(verdict.get()));
      }
      audited &= audit.isPresent();
    }
    return audited
        ? Optional.empty()
        : Optional.of(new NextAction.Run(worklist.stage().plan(), List.of()));
  }

  private static List<Rule> suspects(Program program, PlanningContext context) {
    return context.errors().stream()
        .map(EvaluationError::rule)
        .distinct()
        .sorted()
        .map(program.rules()::get)
        .toList();
  }

  private static List<String> answers(Program program) {
    return program.relations().stream()
        .filter(Relation::isRequired)
        .sorted(Comparator.comparing(relation -> relation.assertion().isEmpty()))
        .map(Relation::name)
        .toList();
  }

  /** Why the query fails, if the relation of one of its assertions is finished and has rows. */
  private static Optional<String> violation(Program program, PlanningContext context) {
    return program.relations().stream()
        .filter(relation -> context.sealed().containsKey(relation.name()))
        .flatMap(relation ->
            relation
                .assertion()
                .flatMap(assertion ->
                    assertion.violation(relation, context.table(relation.name()).statistics()))
                .stream())
        .findFirst();
  }
}
