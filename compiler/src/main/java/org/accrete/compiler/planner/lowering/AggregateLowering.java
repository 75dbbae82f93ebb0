package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.accrete.compiler.planner.analysis.JoinEstimate;
import org.accrete.compiler.planner.analysis.ProgramStatistics;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.program.Literal;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store.Merge;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an aggregate by a relation from its groups to their results. The rule then has a case
 * for the groups that have rows, one for those that have none and, in an error check, one for those
 * whose rows met an error.
 */
final class AggregateLowering {
  /** Each default doubles a rule's clauses, so with more than this they are filled in first. */
  private static final int MOST_DEFAULTS = 3;

  /**
   * Where only a recursion knows the groups, filling them in may take rounds. So the clauses double
   * further, unless they would then have more aggregates than this between them.
   */
  private static final int MOST_SPLIT_AGGREGATES = 512;

  private static final int DEAR_RATIO = 64;

  private final RuleLowering lowering;
  private final LoweringScope scope;
  private final Map<Asked, Results> answered = new HashMap<>();
  private final Map<Clause, Atom> groupsByClause = new HashMap<>();

  /** With no goals for the groups, it is asked for all. */
  private record Asked(Body.Aggregate aggregate, List<Goal> groups) {}

  /** The goals that stand for the aggregate, to follow the branch. */
  record Case(Branch branch, List<Goal> goals, boolean hasResult) {
    Case(Branch branch, List<Goal> goals) {
      this(branch, goals, true);
    }
  }

  /**
   * @param values group, result and, for a reduction, an error's code
   * @param errors group and code
   */
  private record Results(String values, Optional<String> errors) {}

  AggregateLowering(RuleLowering lowering, LoweringScope scope) {
    this.lowering = lowering;
    this.scope = scope;
  }

  /** The branch binds the group of the aggregate, which is one of the whole body's. */
  List<Case> cases(Body.Aggregate aggregate, Branch branch, Body whole) {
    long defaults = whole.aggregates().stream().filter(Body.Aggregate::hasDefault).count();
    if (aggregate.guard().isPresent()
        && aggregate.outcome().isEmpty()
        && defaults <= MOST_DEFAULTS) {
      return splitByGuard(aggregate, branch, whole);
    }
    List<Register> group = aggregate.group();
    List<Goal> settled =
        Goal.evaluable(branch.goals().stream().filter(goal -> !scope.isRecursive(goal)).toList());
    boolean isDeferred =
        Goal.boundBy(settled).containsAll(group)
            && recursOnlyAsACondition(branch, group)
            && isDear(aggregate, settled);
    if (isDeferred || !Goal.boundBy(settled).containsAll(group)) {
      boolean maySplit =
          !aggregate.hasDefault()
              || Math.pow(2, (double) defaults) * whole.aggregateCount() <= MOST_SPLIT_AGGREGATES;
      if (!isDeferred && maySplit && bindsItsGroup(aggregate)) {
        return casesOf(aggregate, branch, resultsForAll(aggregate), List.of());
      }
      if (!isDeferred
          && !aggregate.needsRelation()
          && aggregate.conditionOfDefault().isEmpty()
          && fitsOnePartition(aggregate)) {
        return List.of(new Case(branch.and(subquery(aggregate)), List.of()));
      }
      Clause asking = lowering.clause(Atom.of(name("groups", aggregate), group), branch.goals());
      String asked =
          scope.define(
              Definition.of(Merge.SET, List.of(asking)).by(new Definition.PreviousRound()));
      Atom groups = Atom.of(asked, group);
      List<Goal> known = List.of(new Goal.Match(groups));
      Results results = results(aggregate, known);
      return maySplit
          ? casesOf(aggregate, branch, results, known)
          : casesOf(aggregate, branch, filled(aggregate, groups, results), null);
    }

    boolean fill = aggregate.hasDefault() && defaults > MOST_DEFAULTS;
    if (!fill
        && aggregate.outcome().isEmpty()
        && bindsItsGroup(aggregate)
        && !isSelective(settled, aggregate)) {
      return casesOf(aggregate, branch, resultsForAll(aggregate), List.of());
    }
    Atom groups = groupsOf(aggregate, settled, whole);
    Optional<RankByCount> rank = RankByCount.of(aggregate, settled, scope);
    Results results =
        rank.isPresent()
            ? new Results(rank.get().define(groups, lowering, scope), Optional.empty())
            : resultsFor(aggregate, List.of(new Goal.Match(groups)));
    if (aggregate.outcome().isPresent()) {
      return List.of(new Case(branch.and(outcomes(aggregate, groups, results)), List.of()));
    } else if (rank.isPresent()) {
      return casesOf(aggregate, branch, results, null);
    }
    return fill
        ? casesOf(aggregate, branch, filled(aggregate, groups, results), null)
        : casesOf(aggregate, branch, results, List.of());
  }

  /** Where it is chosen, the aggregate is then planned as if there were no {@code if}. */
  private List<Case> splitByGuard(Body.Aggregate aggregate, Branch branch, Body whole) {
    Register guard = aggregate.guard().orElseThrow();
    Goal chosen = new Goal.Test(guard);
    Goal skipped = new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, guard, 0));
    Goal zero = new Goal.Define(aggregate.result(), Expressions.zero(aggregate.result().type()));
    return Lists.plus(
        cases(aggregate.unguarded(), branch.and(chosen), whole.after(List.of(chosen))),
        new Case(branch.and(skipped), List.of(zero)));
  }

  /** The goals that give a group with no rows its result. */
  private static List<Goal> defaultOf(Body.Aggregate aggregate, Register result) {
    return Lists.plus(
        aggregate.conditionOfDefault().stream().<Goal>map(Goal.Test::new).toList(),
        new Goal.Define(result, Expressions.zero(result.type())));
  }

  /**
   * Whether all that one group needs can be brought together: every relation is small enough to
   * copy to each partition, but for those that one variable of the group leads into.
   */
  private boolean fitsOnePartition(Body.Aggregate aggregate) {
    ProgramStatistics statistics = scope.statistics();
    List<Atom> large =
        Lists.without(aggregate.body().goals(), conditions(aggregate)).stream()
            .flatMap(goal -> goal.tableAtom().stream())
            .filter(
                atom -> statistics.rows(atom.relation()) > statistics.thresholds().broadcastRows())
            .toList();
    return aggregate.body().aggregates().isEmpty()
        && aggregate.group().stream()
            .anyMatch(
                variable -> large.stream().allMatch(atom -> atom.variables().contains(variable)));
  }

  /** The parts of the body that hold, or do not, for all groups and solutions alike. */
  private List<Goal> conditions(Body.Aggregate aggregate) {
    return Goal.connectedParts(aggregate.body().goals()).stream()
        .filter(part ->
            part.stream()
                .allMatch(
                    goal -> Collections.disjoint(goal.variables(), aggregate.namedVariables())))
        .filter(part -> !scope.statistics().bounds(part).mayFail())
        .flatMap(List::stream)
        .toList();
  }

  /** Leaves out the columns that do not tell one solution from another. */
  private Goal subquery(Body.Aggregate aggregate) {
    List<Goal> conditions = conditions(aggregate);
    List<Goal> body = Lists.without(aggregate.body().goals(), conditions);
    if (!conditions.isEmpty()) {
      Atom holds = Atom.of(name("condition", aggregate));
      scope.define(Definition.of(Merge.SET, List.of(lowering.clause(holds, conditions))));
      body = Lists.plus(body, new Goal.Match(holds));
    }
    return new Goal.Subquery(
        Step.Aggregate.Function.valueOf(aggregate.function().name()),
        aggregate.result(),
        aggregate.value(),
        lowering
            .clause(Atom.of("", aggregate.namedVariables()), body)
            .withoutUnusedColumns()
            .body(),
        aggregate.group());
  }

  /** A missing group is empty if it meets the given goals; with null, no group is missing. */
  private List<Case> casesOf(
      Body.Aggregate aggregate, Branch branch, Results results, @Nullable List<Goal> emptyIf) {
    List<Register> group = aggregate.group();
    Register result = aggregate.result();
    Register value = lowering.variables().fresh(result.type());
    Register code = lowering.variables().fresh(Type.NUMBER);
    List<Case> cases = new ArrayList<>();
    Branch sound = branch;
    if (results.errors().isPresent()) {
      String errors = results.errors().get();
      Goal failed = new Goal.Match(Atom.of(errors, Lists.plus(group, code)));
      cases.add(new Case(branch.and(failed).failedWith(code), List.of(), false));
      sound = branch.and(new Goal.Absent(Atom.of(errors, group)));
    }
    boolean canFail = aggregate.addsUp();
    List<Register> row = Lists.concat(group, canFail ? List.of(value, code) : List.of(value));
    cases.add(
        new Case(
            sound.and(new Goal.Match(Atom.of(results.values(), row))),
            List.of(new Goal.Define(result, canFail ? new Expression.Raise(code, value) : value))));
    if (aggregate.hasDefault() && emptyIf != null) {

      Goal missing = new Goal.Absent(Atom.of(results.values(), group));
      cases.add(new Case(sound.and(missing), Lists.concat(emptyIf, defaultOf(aggregate, result))));
    }
    return cases;
  }

  /** The results with a zero added for each of the groups that has none. */
  private Results filled(Body.Aggregate aggregate, Atom groups, Results results) {
    Register value = lowering.variables().fresh(aggregate.result().type());
    Register code = lowering.variables().fresh(Type.NUMBER);
    List<Register> row = Lists.plus(groups.variables(), value);
    Atom head =
        Atom.of(name("defaults", aggregate), isMerged(aggregate) ? row : Lists.plus(row, code));
    List<Goal> missing =
        Lists.concat(
            List.of(
                new Goal.Match(groups),
                new Goal.Absent(Atom.of(results.values(), groups.variables()))),
            Lists.plus(defaultOf(aggregate, value), new Goal.Define(code, Expressions.number(0))));
    List<Clause> clauses =
        List.of(
            Clause.copying(head.relation(), results.values(), head.types()),
            lowering.clause(head, missing));
    return new Results(scope.define(Definition.of(Merge.SET, clauses)), results.errors());
  }

  /**
   * Matches a relation that has each group, whether it failed, has rows or has none. Only witnesses
   * give a group several rows.
   */
  private Goal outcomes(Body.Aggregate aggregate, Atom groups, Results results) {
    List<Register> group = groups.variables();
    Register value = aggregate.result();
    Body.Outcome outcome = aggregate.outcome().orElseThrow();
    Register code = outcome.code();
    List<Register> values = Lists.plus(outcome.standIns(), value);
    Atom head =
        Atom.of(
            name("outcomes", aggregate),
            Lists.concat(Lists.concat(group, values), List.of(code, outcome.holds())));
    Optional<String> errors = results.errors();
    List<Goal> sound =
        errors.stream().<Goal>map(each -> new Goal.Absent(Atom.of(each, group))).toList();
    Goal noError = new Goal.Define(code, Expressions.number(0));
    Goal holding = new Goal.Define(outcome.holds(), Expressions.number(1));
    List<Register> row =
        Lists.concat(group, aggregate.addsUp() ? List.of(value, code) : List.of(value));
    List<Goal> result =
        new ArrayList<>(List.of(new Goal.Match(Atom.of(results.values(), row)), holding));
    result.addAll(aggregate.addsUp() ? sound : Lists.plus(sound, noError));
    List<List<Goal>> bodies = new ArrayList<>(List.of(result));
    String withRows = results.values();
    if (!outcome.standIns().isEmpty()) {
      withRows = witnessed(aggregate, head.variables(), outcome.witnessing().after(result));
      bodies.set(0, List.of(new Goal.Match(Atom.of(withRows, head.variables()))));
    }

    List<Goal> noValues =
        values.stream()
            .<Goal>map(each -> new Goal.Define(each, Expressions.zero(each.type())))
            .toList();
    List<Goal> empty =
        List.of(
            new Goal.Match(groups),
            new Goal.Absent(Atom.of(withRows, group)),
            noError,
            new Goal.Define(
                outcome.holds(),
                aggregate
                    .conditionOfDefault()
                    .orElse(Expressions.number(aggregate.hasDefault() ? 1 : 0))));
    bodies.add(Lists.concat(empty, Lists.concat(sound, noValues)));
    errors
        .map(each -> new Goal.Match(Atom.of(each, Lists.plus(group, code))))
        .ifPresent(failed -> bodies.add(Lists.concat(List.of(failed, holding), noValues)));
    scope.define(
        Definition.of(
            Merge.SET, bodies.stream().map(body -> lowering.clause(head, body)).toList()));
    return new Goal.Match(head);
  }

  /** The body repeats the aggregate's, so it fails in no group that has a result. */
  private String witnessed(Body.Aggregate aggregate, List<Register> row, Body body) {
    Atom head = Atom.of(name("witnesses", aggregate), row);
    return scope.define(
        Definition.of(
            Merge.SET,
            lowering.branches(body, row).stream()
                .filter(branch -> !branch.hasFailed())
                .map(branch -> lowering.clause(head, branch.goals()))
                .toList()));
  }

  private Results resultsForAll(Body.Aggregate aggregate) {
    return resultsFor(aggregate, List.of());
  }

  private Results resultsFor(Body.Aggregate aggregate, List<Goal> groups) {
    Results results = answered.get(new Asked(aggregate, groups));
    if (results == null) {
      results = results(aggregate, groups);
      answered.put(new Asked(aggregate, groups), results);
    }
    return results;
  }

  /**
   * If the rule makes no use of its earlier aggregates so far, they are left out. Its aggregates
   * then share their groups, and are derived side by side.
   */
  private Atom groupsOf(Body.Aggregate aggregate, List<Goal> settled, Body whole) {
    Clause asking =
        lowering.clause(
            Atom.of("", aggregate.group()),
            lowering.isCheck() ? settled : withoutEarlierAggregates(aggregate, settled, whole));
    return groupsByClause.computeIfAbsent(
        asking,
        _ -> {
          Clause named = asking.deriving(name("groups", aggregate), aggregate.group());
          scope.define(Definition.of(Merge.SET, List.of(named)));
          return named.head();
        });
  }

  private static List<Goal> withoutEarlierAggregates(
      Body.Aggregate aggregate, List<Goal> settled, Body whole) {
    List<Goal> written = settled.stream().filter(whole.goals()::contains).toList();
    List<Goal> independent = Goal.evaluable(written);
    boolean onlyNamesResults =
        Lists.without(written, independent).stream()
            .allMatch(goal -> goal instanceof Goal.Define(_, Register _));
    return onlyNamesResults && Goal.boundBy(independent).containsAll(aggregate.group())
        ? independent
        : settled;
  }

  private Results results(Body.Aggregate aggregate, List<Goal> groups) {
    List<Branch> branches =
        lowering.branches(aggregate.body().after(groups), aggregate.namedVariables());
    List<Clause> errors = lowering.errors(name("errors", aggregate), aggregate.group(), branches);
    List<Branch> sound = branches.stream().filter(branch -> !branch.hasFailed()).toList();
    return new Results(
        defineValues(aggregate, sound),
        errors.isEmpty()
            ? Optional.empty()
            : Optional.of(scope.define(Definition.of(Merge.MAX, errors))));
  }

  /** The least and the greatest are merged. The others must see each assignment exactly once. */
  private String defineValues(Body.Aggregate aggregate, List<Branch> branches) {
    String function = aggregate.function().name();
    boolean merged = isMerged(aggregate);
    List<Register> value = aggregate.value().stream().toList();
    List<Register> row = new ArrayList<>(aggregate.group());
    row.addAll(merged ? List.of() : Lists.without(aggregate.locals(), value));
    row.addAll(value);
    Atom head = Atom.of(name("results", aggregate), row);
    List<Clause> clauses =
        branches.stream().map(each -> lowering.clause(head, each.goals())).toList();
    if (merged) {
      return scope.define(Definition.of(Merge.valueOf(function), clauses));
    }
    if (aggregate.function() == Literal.Aggregate.Function.QUANTILE) {
      return scope.define(
          Definition.of(Merge.SET, clauses)
              .by(new Definition.Quantile(aggregate.group().size(), aggregate.fraction())));
    }
    Type type = aggregate.value().map(Register::type).orElse(Type.NUMBER);
    return scope.define(
        Definition.of(Merge.SET, clauses)
            .by(
                new Definition.GroupBy(
                    aggregate.group().size(), Reduction.Function.valueOf(function), type)));
  }

  /** Such as "count in degree", or "groups of count in degree". */
  private String name(String part, Body.Aggregate aggregate) {
    String function = aggregate.function().name().toLowerCase(Locale.ROOT) + " in";
    return scope.name(
        part.equals("results") ? function : part + " of " + function, lowering.headRelation());
  }

  private static boolean isMerged(Body.Aggregate aggregate) {
    return aggregate.function() == Literal.Aggregate.Function.MIN
        || aggregate.function() == Literal.Aggregate.Function.MAX;
  }

  private static boolean bindsItsGroup(Body.Aggregate aggregate) {
    return aggregate.body().certain().containsAll(aggregate.group());
  }

  /**
   * Then the recursion asks for no group or for all, so that asking takes one more round at most.
   */
  private boolean recursOnlyAsACondition(Branch branch, List<Register> group) {
    return branch.goals().stream().anyMatch(scope::isRecursive)
        && Goal.connectedTo(group, branch.goals(), List.of()).stream()
            .noneMatch(scope::isRecursive);
  }

  /**
   * Whether it joins so much more than it reads that a recursion should first show a need for it.
   */
  private boolean isDear(Body.Aggregate aggregate, List<Goal> settled) {
    ProgramStatistics statistics = scope.statistics();
    List<Goal> own =
        Goal.evaluable(aggregate.body().goals().stream().filter(scope::isAnalysed).toList());
    List<Goal> asking = settled.stream().filter(scope::isAnalysed).toList();
    double joins =
        statistics.estimate(own).rows()
            * statistics
                .estimate(asking)
                .distinct(Lists.without(aggregate.group(), Goal.boundBy(own)));
    double read =
        statistics.largest(
            Lists.concat(own, asking).stream().flatMap(Goal::relationsRead).toList());
    return joins > Math.max(DEAR_RATIO * read, (double) statistics.thresholds().largeRows());
  }

  /** Whether the rest of the rule is expected to ask for few of the groups that the body has. */
  private boolean isSelective(List<Goal> outer, Body.Aggregate aggregate) {
    ProgramStatistics statistics = scope.statistics();
    JoinEstimate asking = statistics.estimate(outer.stream().filter(scope::isAnalysed).toList());
    double all = statistics.estimate(aggregate.body().goals()).distinct(aggregate.group());
    return asking.distinct(aggregate.group()) * Heuristics.SELECTIVE_RATIO < all;
  }
}
