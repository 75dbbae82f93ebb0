package org.accrete.language.planner;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.language.plan.Fault;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.lowering.Audit;
import org.accrete.language.planner.lowering.Lowering;
import org.accrete.language.planner.stage.StageBuilder;
import org.accrete.language.planner.worklist.Worklist;
import org.accrete.language.program.Program;
import org.accrete.language.program.Relation;
import org.accrete.language.program.Rule;

/**
 * Decides a query's next stage from its program and the tables that exist. The same question always
 * gets the same answer, so a new leader carries on where the old one stopped.
 *
 * <p>A relation that no answer depends on is never derived, so its rules cannot fail the query.
 */
public final class Planner {
  private Planner() {}

  public static Next next(Program program, Situation situation) {
    try {
      return decide(program, situation);
    } catch (Lowering.TooIntricate cause) {
      return new Next.Fail(reason(program, cause));
    }
  }

  private static Next decide(Program program, Situation situation) {
    Worklist worklist = worklist(program, situation);
    Optional<Next> auditing = audit(suspects(program, situation), worklist);
    if (auditing.isPresent()) {
      return auditing.get();
    }
    if (!worklist.needAll(answers(program))) {
      return new Next.Run(worklist.stage().plan(), worklist.spent());
    }
    Map<String, Table> tables = new LinkedHashMap<>();
    answers(program).forEach(name -> tables.put(name, situation.table(name)));
    return audit(Audit.alwaysSuspect(program, answers(program)), worklist)
        .orElse(new Next.Done(tables));
  }

  /** The stages that are left, as they would be if the estimates came true. */
  public static String explain(Program program, Situation situation) {
    try {
      return Explanation.of(program, situation);
    } catch (Lowering.TooIntricate cause) {
      return reason(program, cause);
    }
  }

  private static String reason(Program program, Lowering.TooIntricate cause) {
    return "%s: %s in this rule. Derive some of them in rules of their own."
        .formatted(program.rules().get(cause.rule()).position(), cause.getMessage());
  }

  /** The next stage of a query that has met no fault, unless it is complete. */
  static Optional<StageBuilder> stage(Program program, Situation situation) {
    Worklist worklist = worklist(program, situation);
    return worklist.needAll(answers(program)) ? Optional.empty() : Optional.of(worklist.stage());
  }

  private static Worklist worklist(Program program, Situation situation) {
    Worklist worklist = new Worklist(situation);
    Strata.enter(program, worklist);
    return worklist;
  }

  /** What to do about these rules, unless all are cleared. */
  private static Optional<Next> audit(List<Rule> rules, Worklist worklist) {
    boolean audited = true;
    for (Rule rule : rules) {
      Optional<Extent> audit = worklist.need(Audit.define(rule, worklist));
      Optional<String> verdict = audit.flatMap(extent -> Audit.verdict(rule, extent));
      if (verdict.isPresent()) {
        return Optional.of(new Next.Fail(verdict.get()));
      }
      audited &= audit.isPresent();
    }
    return audited
        ? Optional.empty()
        : Optional.of(new Next.Run(worklist.stage().plan(), List.of()));
  }

  private static List<Rule> suspects(Program program, Situation situation) {
    return situation.faults().stream()
        .map(Fault::rule)
        .distinct()
        .sorted()
        .map(program.rules()::get)
        .toList();
  }

  private static List<String> answers(Program program) {
    return program.relations().stream().filter(Strata::isAnswer).map(Relation::name).toList();
  }
}
