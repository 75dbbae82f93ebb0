package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Cuts clauses until none joins more than two growing relations, and those two directly. What has
 * been joined before a cut is kept in a supplementary relation. That may come to hold values that
 * have since improved, which is sound because the compiler allows only monotone uses of them.
 */
final class BinaryJoinSplitter {
  private final AccessPathEnumerator accessPaths;
  private final Map<String, Definition> relations = new LinkedHashMap<>();
  private final List<ClauseTrigger> firings = new ArrayList<>();

  BinaryJoinSplitter(
      List<Definition> group, AccessPathEnumerator accessPaths, Map<String, Long> observedRows) {
    this.accessPaths = accessPaths.forRecursion(group, observedRows);
    group.forEach(definition -> relations.put(definition.name(), definition));
    group.forEach(definition -> definition.clauses().forEach(clause -> split(testOnce(clause))));
  }

  /** The group's relations and the supplementary ones, by name. */
  Map<String, Definition> relations() {
    return relations;
  }

  List<ClauseTrigger> firings() {
    return firings;
  }

  /**
   * An atom whose improving value is only tested, or not read at all, would repeat the rest of the
   * join at every improvement. A set of the keys that have passed stands in for it.
   */
  private Clause testOnce(Clause clause) {
    Clause rest = clause;
    for (Goal.Match match : clause.matches(relations.keySet())) {
      Definition relation = Objects.requireNonNull(relations.get(match.atom().relation()));
      if (relation.merge() == Merge.SET || clause.joins() < 2) {
        continue;
      }
      List<Goal> simple = rest.body().stream().filter(goal -> !goal.needsOrdering()).toList();
      List<Goal> done = Goal.evaluable(Lists.concat(List.of(match), simple));
      List<Goal> later = Lists.without(Lists.minus(rest.body(), match), Lists.minus(done, match));
      if (Collections.disjoint(
          improving(match.atom(), relation, done), rest.liveVariables(done, later))) {
        Atom passed = supplement(rest, done, later);
        firings.add(new ClauseTrigger.Linear(rest.with(passed, done), match));
        rest = rest.with(rest.head(), Lists.concat(List.of(new Goal.Match(passed)), later));
      }
    }
    return rest;
  }

  /** The atom's merged value, and what these goals, in this order, compute from it. */
  private static List<Register> improving(Atom atom, Definition relation, List<Goal> goals) {
    List<Register> improving =
        new ArrayList<>(atom.at(Lists.without(atom.columns(), relation.keyColumns())));
    for (Goal goal : goals) {
      if (!Collections.disjoint(goal.reads(), improving)) {
        improving.addAll(goal.binds());
      }
    }
    return improving;
  }

  private void split(Clause clause) {
    List<Goal.Match> growing = clause.matches(relations.keySet());
    if (growing.isEmpty()) {
      firings.add(new ClauseTrigger.Once(clause));
      return;
    }
    List<List<Goal>> cuts = accessPaths.bestFrom(clause, growing).cuts();
    if (growing.size() == 1) {
      splitLinear(clause, growing.getFirst(), cuts);
      return;
    }
    List<Goal> done = Lists.without(clause.body(), cuts.getFirst());
    Goal.Match left = growing.stream().filter(done::contains).findFirst().orElseThrow();
    if (!joinsDirectly(left, done, (Goal.Match) cuts.getFirst().getFirst())) {
      Clause first = clause.with(supplement(clause, done, cuts.getFirst()), done);
      firings.add(new ClauseTrigger.Linear(first, left));
      left = new Goal.Match(first.head());
      done = List.of(left);
    }
    for (int cut = 0; cut < cuts.size(); cut++) {
      boolean last = cut == cuts.size() - 1;
      List<Goal> later = last ? List.of() : cuts.get(cut + 1);
      List<Goal> body = Lists.concat(done, Lists.without(cuts.get(cut), later));
      Atom head = last ? clause.head() : supplement(clause, body, later);
      Goal.Match right = (Goal.Match) cuts.get(cut).getFirst();
      firings.add(new ClauseTrigger.Symmetric(clause.with(head, body), left, right));
      left = new Goal.Match(head);
      done = List.of(left);
    }
  }

  /** Such a clause is cut only to remove repeats. */
  private void splitLinear(Clause clause, Goal.Match start, List<List<Goal>> cuts) {
    Goal.Match fired = start;
    List<Goal> body = clause.body();
    for (List<Goal> later : cuts) {
      List<Goal> done = Lists.without(body, later);
      Atom stored = supplement(clause, done, later);
      firings.add(new ClauseTrigger.Linear(clause.with(stored, done), fired));
      fired = new Goal.Match(stored);
      body = Lists.concat(List.of(fired), later);
    }
    firings.add(new ClauseTrigger.Linear(clause.with(clause.head(), body), fired));
  }

  /** Whether the first atom can be stored as it is, with the tests on it made at each firing. */
  private static boolean joinsDirectly(Goal.Match left, List<Goal> done, Goal.Match right) {
    List<Goal> between = Lists.minus(done, left);
    return between.stream().noneMatch(Goal::needsOrdering)
        && between.stream()
            .filter(goal -> !goal.reads().isEmpty())
            .allMatch(goal -> Collections.disjoint(goal.binds(), right.binds()));
  }

  /** Defines a relation of the variables that are bound before a cut and needed after it. */
  private Atom supplement(Clause clause, List<Goal> done, List<Goal> later) {

    String name = "partial join " + relations.size() + " for " + clause.head().relation();
    Atom atom = Atom.of(name, clause.liveVariables(done, later));
    relations.put(
        name, new Definition(name, atom.types(), Merge.SET, new Definition.Free(), List.of()));
    return atom;
  }
}
