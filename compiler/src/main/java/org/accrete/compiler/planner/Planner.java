package org.accrete.compiler.planner;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.lowering.RuleLowering;
import org.accrete.compiler.planner.order.SortPlanner;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.passes.Pass;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Rule;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.StagePlan;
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
    return next(program, context, new LogicalPlanCache());
  }

  /** The same answer, sooner if the cache has served the same query before. */
  public static NextAction next(Program program, PlanningContext context, LogicalPlanCache cache) {
    try {
      return decide(program, context, cache);
    } catch (RuleLowering.TooManyCases cause) {
      return new NextAction.Fail(reason(program, cause));
    }
  }

  /** What a program may disable. */
  static List<String> passNames() {
    return Lists.plus(
        Optimizer.PASSES.stream().map(Pass::name).distinct().toList(), FusedPlanner.NAME);
  }

  private static NextAction decide(
      Program program, PlanningContext context, LogicalPlanCache cache) {
    List<String> known = passNames();
    List<String> unknown =
        Lists.without(program.disabledPasses(), Lists.plus(known, Program.ERROR_CHECKS));
    if (!unknown.isEmpty()) {
      return new NextAction.Fail(
          "there is no pass `%s` to disable; the passes are %s"
              .formatted(unknown.getFirst(), String.join(", ", known)));
    }
    return cache.with(program, context, plan -> decide(program, context, plan));
  }

  private static NextAction decide(Program program, PlanningContext context, LogicalPlan plan) {
    Optional<SavePlanner> save = savePlanner(program, plan, context);
    Worklist worklist = save.map(SavePlanner::worklist).orElseGet(plan::worklist);
    BooleanSupplier goal = goal(plan, worklist, save);
    // A check reads whole relations, which are far cheaper to have once their deltas are finished.
    boolean isRefreshed = save.filter(SavePlanner::continues).isPresent();
    if (isRefreshed && !goal.getAsBoolean()) {
      return run(program, plan, worklist, goal);
    }
    Optional<NextAction> checking = checkForErrors(program, plan, worklist, goal, isRefreshed);
    if (checking.isPresent()) {
      return checking.get();
    }
    Optional<String> violation = violation(program, context);
    if (violation.isPresent()) {
      return new NextAction.Fail(violation.get());
    }
    if (!goal.getAsBoolean()) {
      return run(program, plan, worklist, goal);
    } else if (save.isEmpty()) {
      return new NextAction.Done(answers(program, context));
    }
    Optional<NextAction.Done> done = save.get().finish(() -> answers(program, context));
    return done.isPresent() ? done.get() : run(program, plan, worklist, goal);
  }

  private static Optional<SavePlanner> savePlanner(
      Program program, LogicalPlan plan, PlanningContext context) {
    boolean mayFail =
        context.saving().isPresent()
            && (!context.errors().isEmpty() || violation(program, context).isPresent());
    return context.saving().map(_ -> SavePlanner.of(program, plan, context, mayFail));
  }

  /** Needs all that the query must derive, and says whether it is finished. */
  private static BooleanSupplier goal(
      LogicalPlan plan, Worklist worklist, Optional<SavePlanner> save) {
    return save.isPresent() ? save.get()::needRelations : () -> worklist.needAll(plan.results());
  }

  private static Map<String, Table> answers(Program program, PlanningContext context) {
    Map<String, Table> tables = new LinkedHashMap<>();
    answerNames(program).forEach((relation, name) -> tables.put(relation, context.table(name)));
    return tables;
  }

  /** By relation, the name under which its answer is sealed, unless the query saves it. */
  public static Map<String, String> answerNames(Program program) {
    Map<String, String> names = new LinkedHashMap<>();
    program.relations().stream()
        .filter(each -> each.isRequired() && each.assertion().isEmpty())
        .forEach(each -> names.put(each.name(), SortPlanner.answerOf(each)));
    return names;
  }

  /**
   * Whether the next stage would cost far less in another plan, given the rows that it has been
   * seen to hold or to join.
   */
  public static boolean isWorthReplanning(
      Program program, PlanningContext context, Map<String, Long> observedRows) {
    LogicalPlan plan = new LogicalPlan(program, context);
    Optional<SavePlanner> save = savePlanner(program, plan, context);
    Worklist worklist = save.map(SavePlanner::worklist).orElseGet(plan::worklist);
    var _ = goal(plan, worklist, save).getAsBoolean();
    // A refresh derives deltas, whose stores only have the names of the program's relations.
    List<SecondAttempt> attempts =
        save.filter(SavePlanner::continues).isPresent()
            ? List.of()
            : SecondAttempt.in(plan.program(), observedRows);
    return worklist.isWorthReplanning(observedRows)
        || (!attempts.isEmpty()
            && attempts.stream()
                .allMatch(each -> each.pays(plan.program(), plan.statisticsWithTombstones())));
  }

  /** The stages that are left, as they would be if the estimates came true. */
  public static String explain(Program program, PlanningContext context) {
    try {
      return QueryExplainer.of(program, context);
    } catch (RuleLowering.TooManyCases cause) {
      return reason(program, cause);
    }
  }

  private static String reason(Program program, RuleLowering.TooManyCases cause) {
    return "%s: %s in this rule. Derive some of them in rules of their own."
        .formatted(program.rules().get(cause.rule()).position(), cause.getMessage());
  }

  /**
   * What to do about the rules that may have failed, unless all are cleared: those that a stage
   * reported, and those whose errors no stage need meet. An ordered recursion is first checked for
   * cycles. They are judged from the inputs up, since a rule that reads the rows of a failed one is
   * not to blame.
   */
  private static Optional<NextAction> checkForErrors(
      Program program,
      LogicalPlan plan,
      Worklist worklist,
      BooleanSupplier goal,
      boolean isRefreshed) {
    if (program.disabledPasses().contains(Program.ERROR_CHECKS)) {
      return Optional.empty();
    }
    Set<Integer> reported =
        worklist.context().errors().stream()
            .filter(error -> error.kind() != EvaluationError.Kind.CYCLE)
            .map(EvaluationError::rule)
            .collect(toSet());
    Set<Integer> unwitnessed = plan.rulesToCheck();
    boolean cleared = true;
    List<Rule> beingChecked = new ArrayList<>();
    List<OrderedRecursion> ordered = plan.orderedIn(worklist);
    List<OrderedRecursion> unchecked = new ArrayList<>(ordered);
    List<SteppedRecursion> stepped = plan.steppedIn(worklist);
    for (Rule rule : plan.rules()) {
      List<CheckResult> verdicts = new ArrayList<>();
      if (!unchecked.isEmpty() && unchecked.getFirst().has(rule)) {
        OrderedRecursion recursion = unchecked.removeFirst();
        if (recursion.needsCheck()) {
          verdicts.add(recursion.verdict());
        }
      }
      boolean isSuspect =
          reported.contains(rule.number())
              || (cleared
                  && verdicts.stream().allMatch(CheckResult.CLEARED::equals)
                  && unwitnessed.contains(rule.number()));
      if (isSuspect && stepped.stream().noneMatch(each -> each.checks(rule))) {
        ordered.stream()
            .filter(each -> each.has(rule))
            .forEach(OrderedRecursion::needAllThatRulesRead);
        verdicts.add(CheckResult.ofRule(rule, plan.statistics(), worklist));
      }
      // A refresh has by now derived each recursion that it needs, if its inputs have changed.
      stepped.stream()
          .filter(each -> each.endsWith(rule) && !(isRefreshed && each.isNeeded()))
          .forEach(each -> verdicts.add(each.verdict()));
      for (CheckResult verdict : verdicts) {
        Optional<String> reason = verdict.failure();
        if (cleared && reason.isPresent() && worklist.needAll(plan.fallibleInputsOf(rule))) {
          return Optional.of(new NextAction.Fail(reason.get()));
        }
        cleared &= verdict.equals(CheckResult.CLEARED);
        if (!verdict.isFinished()) {
          beingChecked.add(rule);
        }
      }
    }
    BooleanSupplier remaining =
        () -> {
          // A rule is blamed only once these are there, so they must outlast its check.
          beingChecked.forEach(rule -> worklist.needAll(plan.fallibleInputsOf(rule)));
          return goal.getAsBoolean();
        };
    return cleared ? Optional.empty() : Optional.of(run(program, plan, worklist, remaining));
  }

  /** Runs what has been needed so far, and drops only what the answers do not need either. */
  private static NextAction run(
      Program program, LogicalPlan plan, Worklist worklist, BooleanSupplier goal) {
    Optional<String> stuck =
        plan.steppedIn(worklist).stream().flatMap(each -> each.failure().stream()).findFirst();
    if (stuck.isPresent() && !worklist.hasWork()) {
      return new NextAction.Fail(stuck.get());
    }
    StageBuilder builder = worklist.stage();
    StagePlan stage = builder.plan();
    var _ = goal.getAsBoolean();
    Set<Integer> rules = stage.pipelines().stream().map(Pipeline::rule).collect(toSet());
    String warnings =
        plan.expensiveShapes().stream()
            .filter(finding -> rules.contains(finding.rule()))
            .map(finding ->
                " (line %d is %s: see `accrete explain`)"
                    .formatted(
                        program.rules().get(finding.rule()).position().line(), finding.shape()))
            .findFirst()
            .orElse("");
    return new NextAction.Run(
        stage.withTitle(stage.title() + warnings),
        builder.state(),
        worklist.unneededTables(),
        worklist.neededCachedTables());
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
