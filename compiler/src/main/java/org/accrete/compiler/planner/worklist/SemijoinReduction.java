package org.accrete.compiler.planner.worklist;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Plans a join again once it has made far more rows than it reads, only to drop them. Its estimates
 * have proved wrong, so this plan needs none. Semi-joins up and down a join tree leave each atom
 * just the rows that match all the others (Yannakakis, 1981). That takes linear time, and no order
 * of what is left makes rows that a later atom drops.
 *
 * <p>An error counts only in a binding that matches every atom, so none is lost.
 */
public final class SemijoinReduction {
  private static final String LABEL = "matching rows of ";
  private static final int MOST_ATOMS = 12;

  /** The child shares no variable with the later atoms that it does not share with its parent. */
  private record Edge(int child, int parent) {}

  private SemijoinReduction() {}

  /** The name under which the joins of such a rule are among a query's observed rows. */
  public static String observationOf(int rule) {
    return "joins of rule " + rule;
  }

  /** The clause reads only finished relations. */
  static boolean applies(Clause clause, Map<String, Long> observedRows) {
    return !observedRows.isEmpty()
        && clause.rule() != Clause.NO_RULE
        && observedRows.containsKey(observationOf(clause.rule()))
        && clause.atoms().size() <= MOST_ATOMS
        && clause.relationsRead().stream().noneMatch(name -> name.startsWith(LABEL))
        && joinTree(clause.atoms()).size() > 1;
  }

  /** Defines the reduced relations, and returns the clause that reads them. */
  static Clause apply(Clause clause, Worklist worklist) {
    List<Atom> atoms = new ArrayList<>(clause.atoms());
    List<Edge> upwards = joinTree(atoms);
    List<Edge> downwards =
        upwards.reversed().stream()
            .map(edge -> new Edge(/* child= */ edge.parent(), /* parent= */ edge.child()))
            .toList();
    for (Edge edge : Lists.concat(upwards, downwards)) {
      Atom from = atoms.get(edge.child());
      Atom to = atoms.get(edge.parent());
      String label = LABEL + StageBuilder.displayName(clause.atoms().get(edge.parent()).relation());
      Atom keys =
          define(
              "keys for " + label,
              from.only(to.variables()::contains),
              withItsTests(from, clause),
              clause,
              worklist);
      atoms.set(
          edge.parent(),
          define(
              label,
              to,
              Lists.plus(withItsTests(to, clause), new Goal.Match(keys)),
              clause,
              worklist));
    }
    return clause.with(
        clause.head(),
        Stream.concat(
                atoms.stream().map(Goal.Match::new),
                clause.body().stream().filter(goal -> !(goal instanceof Goal.Match)))
            .toList());
  }

  private static List<Goal> withItsTests(Atom atom, Clause clause) {
    return Lists.plus(
        clause.body().stream()
            .filter(
                goal -> goal instanceof Goal.Absent || !(goal.needsOrdering() || goal.canFail()))
            .filter(goal -> atom.variables().containsAll(goal.variables()))
            .toList(),
        new Goal.Match(atom));
  }

  /** It is stored even if it only picks columns, so that it has each key once. */
  private static Atom define(
      String label, Atom columns, List<Goal> body, Clause whole, Worklist worklist) {
    List<Register> row = columns.variables().stream().distinct().toList();
    Clause part = whole.with(Atom.of("", row), body).ofRule(Clause.NO_RULE);
    Clause named = part.deriving(StructuralIdentity.of(label, part), row);
    worklist.define(Definition.of(Merge.SET, List.of(named)).stored());
    return named.head();
  }

  /** Leaves first, by GYO reduction. It is empty if the join is cyclic. */
  private static List<Edge> joinTree(List<Atom> atoms) {
    List<Integer> left = Lists.upTo(atoms.size());
    List<Edge> edges = new ArrayList<>();
    while (left.size() > 1) {
      Optional<Edge> ear = earAmong(left, atoms);
      if (ear.isEmpty()) {
        return List.of();
      }
      left = Lists.minus(left, ear.get().child());
      ear.filter(edge ->
              !Collections.disjoint(
                  atoms.get(edge.child()).variables(), atoms.get(edge.parent()).variables()))
          .ifPresent(edges::add);
    }
    return edges;
  }

  private static Optional<Edge> earAmong(List<Integer> left, List<Atom> atoms) {
    for (int child : left) {
      List<Integer> others = Lists.minus(left, child);
      List<Register> shared =
          atoms
              .get(child)
              .only(variable ->
                  others.stream()
                      .anyMatch(other -> atoms.get(other).variables().contains(variable)))
              .variables();
      for (int parent : others) {
        if (atoms.get(parent).variables().containsAll(shared)) {
          return Optional.of(new Edge(child, parent));
        }
      }
    }
    return Optional.empty();
  }
}
