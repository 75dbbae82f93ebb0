package org.accrete.compiler.planner;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.compiler.check.KeyOrder;
import org.accrete.compiler.planner.analysis.ExpensiveShapes;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.incremental.Tombstones;
import org.accrete.compiler.planner.incremental.ViewMaintenance;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.LogicalProgram;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.lowering.ErrorCheck;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.compiler.planner.lowering.StepRules;
import org.accrete.compiler.planner.order.SortPlanner;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.compiler.program.Rule;
import org.accrete.core.plan.Store.Merge;

/**
 * A query's optimised program, with the rules that must be checked for errors before it is
 * complete. It depends on the inputs and not on what has been derived, so it is the same at every
 * stage, unless a materialised view comes or goes.
 */
final class LogicalPlan {
  private final ProgramLowering.Lowered lowered;
  private final Optimizer.Result optimized;
  private final PlanningContext context;
  private final List<Relation> sorted;
  private final LogicalProgram named;
  private final Tombstones tombstones;
  private final List<String> disabledPasses;
  private final List<OrderedRecursion> ordered = new ArrayList<>();
  private final List<SteppedRecursion> stepped = new ArrayList<>();

  LogicalPlan(Program program, PlanningContext context) {
    this(program, context, List.of());
  }

  /** Without some passes, besides those that the program disables. */
  LogicalPlan(Program program, PlanningContext context, List<String> leftOut) {
    this(
        ProgramLowering.lower(program, required(program), context),
        program.relations().stream().filter(SortPlanner::isSorted).toList(),
        Lists.concat(program.disabledPasses(), leftOut));
  }

  LogicalPlan(ProgramLowering.Lowered lowered, List<Relation> sorted, List<String> disabledPasses) {
    this.lowered = lowered;
    this.sorted = sorted;
    this.disabledPasses = disabledPasses;
    context = statistics().context();
    optimized =
        Optimizer.optimize(
            lowered.program(), statistics(), Optimizer.passesWithout(disabledPasses));
    named = StructuralIdentity.assign(optimized.program());
    if (context.saving().isPresent()) {
      statistics().update(named);
    }
    tombstones = new Tombstones(lowered.inputs().values(), context);
  }

  private LogicalPlan(
      LogicalPlan other, Map<String, RelationStats> inputs, PlanningContext context) {
    this.context = context;
    sorted = other.sorted;
    disabledPasses = other.disabledPasses;
    lowered =
        new ProgramLowering.Lowered(
            other.lowered.program(),
            inputs,
            other.statistics().copyFor(inputs, context),
            other.rules(),
            other.lowered.orders(),
            other.lowered.stepped());
    optimized =
        new Optimizer.Result(other.optimized.program(), other.optimized.rulesToCheck(), List.of());
    named = other.named;
    tombstones = new Tombstones(inputs.values(), context);
  }

  /** Assertions come first, so that one which fails does so early. */
  private static List<String> required(Program program) {
    return program.relations().stream()
        .filter(Relation::isRequired)
        .sorted(Comparator.comparing(relation -> relation.assertion().isEmpty()))
        .map(Relation::name)
        .toList();
  }

  /** A copy that is only good for {@link #at}, since it lets go of the inputs' samples. */
  LogicalPlan withoutInputs() {
    return new LogicalPlan(this, Map.of(), context);
  }

  /** A copy for a context that differs only in what the query has derived. */
  LogicalPlan at(Program program, PlanningContext now) {
    return new LogicalPlan(this, ProgramLowering.inputs(program, answers(), now), now);
  }

  /** How many goals it has, before and after the passes. */
  long size() {
    return Stream.of(lowered.program(), named)
        .flatMap(program -> program.needed().stream())
        .flatMap(definition -> definition.clauses().stream())
        .mapToLong(clause -> 1 + clause.body().size())
        .sum();
  }

  List<String> answers() {
    return lowered.program().answers();
  }

  /** The names of the tables with which the query is complete. */
  List<String> results() {
    return Lists.concat(answers(), sorted.stream().map(SortPlanner::answerOf).toList());
  }

  ProgramStatistics statistics() {
    return lowered.statistics();
  }

  List<Optimizer.Application> applications() {
    return optimized.applications();
  }

  /** The rules that the answers depend on, each after those that it reads. */
  List<Rule> rules() {
    return lowered.rules();
  }

  /** The numbers of the rules that may have an error which no stage meets. */
  Set<Integer> rulesToCheck() {
    Set<Integer> rules = new TreeSet<>(optimized.rulesToCheck());
    for (Rule rule : rules()) {
      if (ErrorCheck.isAlwaysNeeded(rule) && mayFail(rule)) {
        rules.add(rule.number());
      }
    }
    return rules;
  }

  /**
   * The relations of earlier strata that the rule's stratum depends on, and whose rules may fail.
   */
  List<String> fallibleInputsOf(Rule rule) {
    List<LogicalProgram.Stratum> strata =
        new LogicalProgram(lowered.program().needed(), List.of(rule.head().relation())).strata();
    Set<Integer> fallible =
        strata.stream()
            .flatMap(stratum -> stratum.clauses().stream())
            .filter(statistics()::mayFail)
            .map(Clause::rule)
            .collect(toSet());
    return rules().stream()
        .filter(each -> fallible.contains(each.number()))
        .map(each -> each.head().relation())
        .filter(name -> !strata.getLast().contains(name))
        .distinct()
        .toList();
  }

  List<ExpensiveShapes.Finding> expensiveShapes() {
    return ExpensiveShapes.in(optimized.program(), statistics());
  }

  /** The optimised program, under the names that its tables have. */
  LogicalProgram optimized() {
    return named;
  }

  /** The same, as it must be evaluated: its inputs are {@link #inputs}. */
  LogicalProgram program() {
    return tombstones.applyTo(named);
  }

  Map<String, RelationStats> inputs() {
    return tombstones.inputs();
  }

  /** Those of {@link #program}. */
  ProgramStatistics statisticsWithTombstones() {
    return tombstones.definitions().isEmpty()
        ? statistics()
        : new ProgramStatistics(inputs(), context).update(program());
  }

  /** A worklist that knows how to derive every relation, and has been asked for none. */
  Worklist worklist() {

    Worklist worklist = new Worklist(context);
    inputs().values().forEach(worklist::give);
    LogicalProgram program = program();
    StratumRegistrar.enter(program, worklist);
    SecondAttempt.in(program, context.observedRows()).forEach(each -> each.enter(worklist));
    for (KeyOrder order : lowered.orders()) {
      OrderedRecursion recursion = new OrderedRecursion(order, statistics(), worklist);
      recursion.enter(program);
      ordered.add(recursion);
    }
    for (StepRules rules : lowered.stepped()) {
      stepped.add(new SteppedRecursion(rules, disabledPasses, worklist));
      stepped.getLast().enter(program);
    }
    ViewMaintenance.enter(
        named, statistics(), worklist, stratum -> StratumRegistrar.enter(stratum, worklist));
    for (Relation relation : sorted) {
      SortPlanner.enter(relation, worklist);
      // Some columns of a finished relation can be sorted straight from there.
      program
          .find(relation.name())
          .filter(each -> each.merge() == Merge.SET && each.method() instanceof Definition.Fixpoint)
          .filter(
              each -> each.clauses().stream().allMatch(clause -> clause.projected().isPresent()))
          .filter(each -> lowered.inputs().keySet().containsAll(each.relationsRead()))
          .ifPresent(each -> worklist.define(each.as(new Definition.Free())));
    }
    return worklist;
  }

  /** The ordered recursions as one of its worklists plans them, each after those that it reads. */
  List<OrderedRecursion> orderedIn(Worklist worklist) {
    return ordered.stream().filter(each -> each.isIn(worklist)).toList();
  }

  /** The same for the recursions by steps. */
  List<SteppedRecursion> steppedIn(Worklist worklist) {
    return stepped.stream().filter(each -> each.isIn(worklist)).toList();
  }

  private boolean mayFail(Rule rule) {
    return lowered.program().needed().stream()
        .flatMap(definition -> definition.clauses().stream())
        .anyMatch(clause -> clause.rule() == rule.number() && statistics().mayFail(clause));
  }
}
