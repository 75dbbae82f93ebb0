package org.accrete.compiler.planner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.lowering.RecursionStep;
import org.accrete.compiler.planner.lowering.StepProgram;
import org.accrete.compiler.planner.lowering.StepRules;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.core.query.Cancellation;
import org.jspecify.annotations.Nullable;

/**
 * Plans a recursion by steps. Each step is a {@link StepProgram}, which is optimised on the true
 * sizes of the last, and checked for errors before the next begins.
 *
 * <p>The planner remembers nothing, so a {@link StepMarks mark} records each step that is finished
 * and cleared. It is sealed with the next stage. Planning resumes from the latest mark whose tables
 * are all there, so it lowers at most two steps, and every earlier table is dropped.
 */
final class SteppedRecursion {
  /** For a counter that the program does not bound. */
  static final int MOST_STEPS = 1_000;

  /** Offsets from a step are far smaller, so adding one to a step cannot overflow. */
  private static final long LARGEST_STEP = 1L << 62;

  private final StepRules rules;
  private final Worklist worklist;
  private final PlanningContext context;
  private final List<String> disabledPasses;
  private final StepMarks marks;
  private @Nullable CheckResult progress;
  private RecursionStep last = RecursionStep.NONE;
  private boolean isNeeded;

  SteppedRecursion(StepRules rules, List<String> disabledPasses, Worklist worklist) {
    this.rules = rules;
    this.disabledPasses = disabledPasses;
    this.worklist = worklist;
    context = worklist.context();
    marks = new StepMarks(rules.order().relations().getFirst().name(), worklist);
  }

  boolean isIn(Worklist other) {
    return worklist.equals(other);
  }

  /** Makes the relations wait for the last step. */
  void enter(LogicalProgram program) {
    List<Relation> relations = rules.order().relations();
    relations.forEach(each -> worklist.redefineLater(each.name(), () -> define(program, each)));
    isNeeded = program.needed().stream().anyMatch(each -> rules.order().contains(each.name()));
  }

  /** Whether the optimised program reads it. If not, it is derived only for its errors. */
  boolean isNeeded() {
    return isNeeded;
  }

  /** Whether the rule's errors are checked step by step. */
  boolean checks(Rule rule) {
    return rules.applies(rule);
  }

  /** Its verdict comes with this rule, after those that give its starting rows. */
  boolean endsWith(Rule rule) {
    return rules.order().rules().getLast().equals(rule);
  }

  /** Needs what is missing to tell whether some step fails the query. */
  CheckResult verdict() {
    Optional<RecursionStep> end = marks.end();
    end.ifPresent(marks::needEnd);
    return end.isPresent() ? CheckResult.CLEARED : advance();
  }

  /** How many planning has found. */
  long finishedSteps() {
    return last.count();
  }

  /** Why the query fails, if planning has come upon that. */
  Optional<String> failure() {
    return Optional.ofNullable(progress).flatMap(CheckResult::failure);
  }

  private void define(LogicalProgram program, Relation relation) {
    if (advance().equals(CheckResult.CLEARED)) {
      String name = relation.name();
      List<Clause> copies =
          (rules.kept().contains(name) ? last.kept(name) : List.<String>of())
              .stream().map(part -> Clause.copying(name, part, relation.readTypes())).toList();
      worklist.define(program.definition(name).by(new Definition.Fixpoint()).with(copies));
    }
  }

  private CheckResult advance() {
    if (progress == null) {
      progress = search();
    }
    return progress;
  }

  private CheckResult search() {
    Optional<RecursionStep> end = marks.end().filter(step -> exist(rules.keptBy(step)));
    if (end.isPresent()) {
      last = end.get();
      worklist.needAll(rules.keptBy(last));
      marks.needEnd(last);
      return CheckResult.CLEARED;
    }
    last =
        marks.finished().stream()
            .filter(step -> exist(tablesOf(step)))
            .max(Comparator.comparingLong(RecursionStep::count))
            .orElse(RecursionStep.NONE);
    worklist.needAll(tablesOf(last));
    marks.needFinished(last);
    if (!worklist.needAll(rules.inputsAfter(last))) {
      return CheckResult.PENDING;
    }
    while (true) {
      Cancellation.check();
      List<Long> next = new ArrayList<>();
      if (!findNext(next)) {
        return CheckResult.PENDING;
      } else if (next.isEmpty()) {
        marks.needEnd(last);
        return CheckResult.CLEARED;
      }
      marks.needFinished(last);
      RecursionStep step = last.followedBy(next.stream().min(Long::compare).orElseThrow());
      CheckResult result =
          refusal(step).map(why -> CheckResult.of(Optional.of(why))).orElseGet(() -> derive(step));
      if (!result.equals(CheckResult.CLEARED)) {
        return result;
      }
      last = step;
    }
  }

  /** Adds candidates for the next step, and says whether those are all. */
  private boolean findNext(List<Long> next) {
    if (rules.carriedBy(last).stream().anyMatch(name -> rowsOf(name).rows() > 0)) {
      return next.add(last.number() + 1);
    }
    rules.fixedStartAfter(last).ifPresent(next::add);
    boolean isKnown = true;
    for (Map.Entry<String, Integer> start : rules.starts().entrySet()) {
      isKnown &=
          new NextStart(rowsOf(start.getKey()), start.getValue(), worklist).after(last, next::add);
    }
    return isKnown;
  }

  private Optional<String> refusal(RecursionStep step) {
    Rule rule =
        rules.order().rules().stream().filter(rules.order()::isRecursive).findFirst().orElseThrow();
    String name = rule.head().relation();
    if (step.number() > LARGEST_STEP || step.number() < -LARGEST_STEP) {
      return Optional.of(
          "%s: the recursion of `%s` has a step %d, which is beyond 2^62. Count from a smaller number."
              .formatted(rule.position(), name, step.number()));
    } else if (last.count() > MOST_STEPS && rules.order().mayNeverEnd()) {
      return Optional.of(
          ("%s: the recursion of `%s` has not stopped after %d steps, and nothing bounds its"
               + " counter. To stop sooner, or to allow more steps, add a test such as `i < 5000`"
               + " to the rule that raises it.")
              .formatted(rule.position(), name, MOST_STEPS));
    }
    return Optional.empty();
  }

  private CheckResult derive(RecursionStep step) {
    StepProgram program =
        new StepProgram(rules, last, step, this::rowsOf, context.beforeAnyStage());
    // A view would outlive the query, and what no step changes is kept for the next in any case.
    LogicalPlan plan =
        new LogicalPlan(
            program.lowered(), List.of(), Lists.plus(disabledPasses, "materialize-views"));
    program.emptySteps().forEach(worklist::give);
    LogicalProgram optimized = plan.optimized();
    StratumRegistrar.enter(optimized, worklist);
    optimized.needed().forEach(each -> worklist.expect(each.renamed(program::oneStepLater)));
    keepUnchanging(optimized);
    boolean isDerived = worklist.needAll(optimized.answers());
    // The checks run beside the step, so that what both read is derived once.
    CheckResult verdict =
        disabledPasses.contains(Program.ERROR_CHECKS) ? CheckResult.CLEARED : check(plan);
    return isDerived ? verdict : CheckResult.PENDING;
  }

  /** What is made of finished relations alone has the same name in the next step. */
  private void keepUnchanging(LogicalProgram program) {
    Set<String> unchanging = new HashSet<>(rules.inputsAfter(last));
    for (LogicalProgram.Stratum stratum : program.strata()) {
      if (unchanging.containsAll(stratum.inputs())) {
        unchanging.addAll(stratum.names());
        stratum.names().stream().filter(context.sealed()::containsKey).forEach(worklist::need);
      }
    }
  }

  /** An error that one step has met has its rule checked in each later step too. */
  private CheckResult check(LogicalPlan plan) {
    Set<Integer> suspects = new HashSet<>(plan.rulesToCheck());
    context.errors().forEach(error -> suspects.add(error.rule()));
    List<CheckResult> verdicts =
        plan.rules().stream()
            .filter(rule -> rule.number() != Clause.NO_RULE && suspects.contains(rule.number()))
            .map(rule -> CheckResult.ofRule(rule, plan.statistics(), worklist))
            .toList();
    return verdicts.stream()
        .filter(verdict -> !verdict.equals(CheckResult.CLEARED))
        .findFirst()
        .orElse(CheckResult.CLEARED);
  }

  private List<String> tablesOf(RecursionStep step) {
    return Lists.concat(rules.carriedBy(step), rules.keptBy(step));
  }

  private boolean exist(List<String> tables) {
    return context.sealed().keySet().containsAll(tables);
  }

  private RelationStats rowsOf(String finished) {
    return worklist.need(finished).orElseThrow();
  }
}
