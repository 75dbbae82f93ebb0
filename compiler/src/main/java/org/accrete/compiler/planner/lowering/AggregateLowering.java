package org.accrete.compiler.planner.lowering;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Literal;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Store.Merge;
import org.jspecify.annotations.Nullable;

/**
 * Replaces an aggregate by a relation from its groups to their results. The rule then has a case
 * for the groups that have rows, one for those that have none and, in an audit, one for those whose
 * rows met a fault.
 */
final class AggregateLowering {
  /** Each default doubles a rule's clauses, so with more than this they are filled in first. */
  private static final int MOST_DEFAULTS = 3;

  /** An outer relation this many times smaller than an inner one is used to narrow it. */
  private static final int SELECTIVE = 16;

  private final Lowering lowering;
  private final LoweringScope scope;
  private final Map<Body.Aggregate, Results> overAllGroups = new HashMap<>();

  /** The goals that stand for the aggregate, to follow the branch. */
  record Case(Branch branch, List<Goal> goals) {}

  /**
   * @param values group, result and, for a reduction, a fault's code
   * @param faults group and code
   */
  private record Results(String values, Optional<String> faults) {}

  AggregateLowering(Lowering lowering, LoweringScope scope) {
    this.lowering = lowering;
    this.scope = scope;
  }

  /** The branch binds the aggregate's group. */
  List<Case> cases(Body.Aggregate aggregate, Branch branch, long defaults) {
    List<Register> group = aggregate.group();
    List<Goal> settled =
        Goal.evaluable(branch.goals().stream().filter(goal -> !scope.isRecursive(goal)).toList());
    if (!Goal.boundBy(settled).containsAll(group)) {
      if (bindsItsGroup(aggregate)) {
        return casesOf(aggregate, branch, resultsForAll(aggregate), List.of());
      }
      String asked =
          scope.demand(
              group.stream().map(Register::type).toList(),
              name -> lowering.clause(Atom.of(name, group), branch.goals()));
      List<Goal> known = List.of(new Goal.Match(Atom.of(asked, group)));
      return casesOf(aggregate, branch, results(aggregate, known), known);
    }
    boolean fill = aggregate.hasDefault() && defaults > MOST_DEFAULTS;
    if (!fill && bindsItsGroup(aggregate) && !isSelective(settled, aggregate)) {
      return casesOf(aggregate, branch, resultsForAll(aggregate), List.of());
    }
    Atom groups = Atom.of(scope.name("groups"), group);
    scope.define(Definition.of(Merge.SET, List.of(lowering.clause(groups, settled))));
    Results results = results(aggregate, List.of(new Goal.Match(groups)));
    return fill
        ? casesOf(aggregate, branch, filled(aggregate, groups, results), null)
        : casesOf(aggregate, branch, results, List.of());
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
    if (results.faults().isPresent()) {
      String faults = results.faults().get();
      Goal faulted = new Goal.Match(Atom.of(faults, Lists.plus(group, code)));
      cases.add(new Case(branch.and(faulted).spoiledBy(code), List.of()));
      sound = branch.and(new Goal.Absent(Atom.of(faults, group)));
    }
    boolean canFault = aggregate.addsUp();
    List<Register> row = Lists.concat(group, canFault ? List.of(value, code) : List.of(value));
    cases.add(
        new Case(
            sound.and(new Goal.Match(Atom.of(results.values(), row))),
            List.of(
                new Goal.Define(result, canFault ? new Expression.Raise(code, value) : value))));
    if (aggregate.hasDefault() && emptyIf != null) {
      Goal zero = new Goal.Define(result, Expressions.zero(result.type()));
      Goal missing = new Goal.Absent(Atom.of(results.values(), group));
      cases.add(new Case(sound.and(missing), Lists.plus(emptyIf, zero)));
    }
    return cases;
  }

  /** The results with a zero added for each of the groups that has none. */
  private Results filled(Body.Aggregate aggregate, Atom groups, Results results) {
    Register value = lowering.variables().fresh(aggregate.result().type());
    Register code = lowering.variables().fresh(Type.NUMBER);
    Atom head =
        Atom.of(scope.name("filled"), Lists.concat(groups.variables(), List.of(value, code)));
    List<Goal> missing =
        List.of(
            new Goal.Match(groups),
            new Goal.Absent(Atom.of(results.values(), groups.variables())),
            new Goal.Define(value, Expressions.zero(value.type())),
            new Goal.Define(code, Expressions.number(0)));
    List<Clause> clauses =
        List.of(
            Clause.copying(head.relation(), results.values(), head.types()),
            lowering.clause(head, missing));
    return new Results(scope.define(Definition.of(Merge.SET, clauses)), results.faults());
  }

  private Results resultsForAll(Body.Aggregate aggregate) {
    Results results = overAllGroups.get(aggregate);
    if (results == null) {
      results = results(aggregate, List.of());
      overAllGroups.put(aggregate, results);
    }
    return results;
  }

  private Results results(Body.Aggregate aggregate, List<Goal> groups) {
    List<Branch> branches = lowering.branches(aggregate.body().after(groups));
    List<Clause> faults = lowering.faults(scope.name("faults"), aggregate.group(), branches);
    List<Branch> sound = branches.stream().filter(branch -> !branch.spoiled()).toList();
    return new Results(
        defineValues(aggregate, sound),
        faults.isEmpty()
            ? Optional.empty()
            : Optional.of(scope.define(Definition.of(Merge.MAX, faults))));
  }

  /** The least and the greatest are merged. The others must see each assignment exactly once. */
  private String defineValues(Body.Aggregate aggregate, List<Branch> branches) {
    String function = aggregate.function().name();
    boolean merged =
        aggregate.function() == Literal.Aggregate.Function.MIN
            || aggregate.function() == Literal.Aggregate.Function.MAX;
    List<Register> value = aggregate.value().stream().toList();
    List<Register> row = new ArrayList<>(aggregate.group());
    row.addAll(merged ? List.of() : Lists.without(aggregate.locals(), value));
    row.addAll(value);
    Atom head = Atom.of(scope.name(function.toLowerCase(Locale.ROOT)), row);
    List<Clause> clauses =
        branches.stream().map(each -> lowering.clause(head, each.goals())).toList();
    if (merged) {
      return scope.define(Definition.of(Merge.valueOf(function), clauses));
    }
    return new ReductionPlanner(
            Definition.of(Merge.SET, clauses), aggregate.group().size(), scope.worklist())
        .define(
            Reduction.Function.valueOf(function),
            aggregate.value().map(Register::type).orElse(Type.NUMBER));
  }

  private static boolean bindsItsGroup(Body.Aggregate aggregate) {
    List<Goal> certain =
        aggregate.body().goals().stream()
            .filter(goal -> !goal.canFail() && !(goal instanceof Goal.Range))
            .toList();
    return Goal.boundBy(Goal.evaluable(certain)).containsAll(aggregate.group());
  }

  /** Whether the group is tied to a constant, or to a relation much smaller than the body's. */
  private boolean isSelective(List<Goal> outer, Body.Aggregate aggregate) {
    Set<Register> tied = new HashSet<>(aggregate.group());
    double fewest = Double.POSITIVE_INFINITY;
    int before = 0;
    while (tied.size() > before) {
      before = tied.size();
      for (Goal goal : outer) {
        if (Collections.disjoint(goal.binds(), tied)) {
          continue;
        }
        tied.addAll(goal.variables());
        if (goal instanceof Goal.Match(Atom atom)) {
          fewest =
              Math.min(
                  fewest,
                  scope
                      .worklist()
                      .known(atom.relation())
                      .map(RelationStats::rows)
                      .orElse(Long.MAX_VALUE));
        } else if (goal.reads().isEmpty()) {
          fewest = 1;
        }
      }
    }
    return fewest * SELECTIVE < scope.worklist().largest(aggregate.body().relations().toList());
  }
}
