package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/** Proves from the shape of clauses that whenever they derive a pair they derive its reverse. */
final class SymmetryProof {
  private static final List<Integer> ENDS = List.of(0, 1);

  private SymmetryProof() {}

  /**
   * Whether the pairs are symmetric whatever the data. False if it cannot tell.
   *
   * @param derivations all the clauses of a relation, if they are known
   */
  static boolean holds(
      List<Clause> pairs, Worklist worklist, Function<String, Optional<List<Clause>>> derivations) {
    List<Set<Goal>> shapes = shapes(pairs);
    if (pairs.stream()
        .allMatch(clause ->
            shapes.contains(mirrored(clause, ENDS))
                || shapes.contains(mirrored(turned(clause, derivations), ENDS)))) {
      return true;
    }
    List<RelationSource> sources = new ArrayList<>();
    for (Clause clause : pairs) {
      Atom atom = clause.projected().orElse(null);
      RelationStats stats = atom == null ? null : worklist.known(atom.relation()).orElse(null);
      if (atom == null || stats == null) {
        return false;
      }
      List<Integer> ends = atom.columnsOf(clause.head().variables());
      for (RelationSource source : stats.rowSources()) {
        sources.add(source.select(ends));
        if (derivations.apply(atom.relation()).filter(all -> holdsOf(all, ends)).isPresent()) {
          sources.add(source.select(ends.reversed()));
        }
      }
    }
    return sources.stream().allMatch(source -> sources.contains(source.select(List.of(1, 0))));
  }

  /** Whether the relation that the clauses derive is symmetric in two of its columns. */
  private static boolean holdsOf(List<Clause> clauses, List<Integer> ends) {
    for (Clause clause : clauses) {
      Atom head = clause.head();
      if (clause
          .projected()
          .filter(atom -> atom.relation().equals(head.relation()))
          .filter(atom -> atom.at(ends).equals(head.at(ends).reversed()))
          .isPresent()) {
        return true;
      }
    }
    return mirrorEachOther(
        clauses.stream().map(clause -> clause.deriving("", clause.head().at(ends))).toList(), ENDS);
  }

  /** The same clause, with its ends changing places in each atom where that makes no difference. */
  private static Clause turned(Clause pair, Function<String, Optional<List<Clause>>> derivations) {
    List<Register> ends = pair.head().variables();
    List<Goal> body = new ArrayList<>();
    for (Goal goal : pair.body()) {
      if (goal instanceof Goal.Match(Atom atom)
          && atom.variables().containsAll(ends)
          && derivations
              .apply(atom.relation())
              .filter(all -> isReversible(all, atom.columnsOf(ends)))
              .isPresent()) {
        body.add(new Goal.Match(swapped(atom, atom.columnsOf(ends))));
      } else {
        body.add(goal);
      }
    }
    return pair.with(pair.head(), body);
  }

  /** Whether a row's reverse is there too, with the same values in all its other columns. */
  private static boolean isReversible(List<Clause> clauses, List<Integer> ends) {
    return mirrorEachOther(clauses, ends)
        || clauses.stream()
            .anyMatch(
                clause -> clause.projected().equals(Optional.of(swapped(clause.head(), ends))));
  }

  private static boolean mirrorEachOther(List<Clause> clauses, List<Integer> ends) {
    List<Set<Goal>> shapes = shapes(clauses);
    return clauses.stream().allMatch(clause -> shapes.contains(mirrored(clause, ends)));
  }

  private static List<Set<Goal>> shapes(List<Clause> clauses) {
    return clauses.stream().map(clause -> shape(clause, clause.head().variables())).toList();
  }

  private static Set<Goal> mirrored(Clause clause, List<Integer> ends) {
    return shape(clause, swapped(clause.head(), ends).variables());
  }

  private static Atom swapped(Atom atom, List<Integer> ends) {
    List<Register> variables = new ArrayList<>(atom.variables());
    List<Integer> columns = atom.columns();
    Collections.swap(variables, columns.indexOf(ends.getFirst()), columns.indexOf(ends.getLast()));
    return new Atom(atom.relation(), columns, variables);
  }

  /** The clause with this head, and its variables numbered in order of appearance. */
  private static Set<Goal> shape(Clause clause, List<Register> head) {
    List<Register> order = new ArrayList<>(head);
    clause.body().forEach(goal -> order.addAll(goal.variables()));
    Set<Goal> shape = new HashSet<>();
    for (Goal goal : Lists.plus(clause.body(), new Goal.Match(Atom.of("", head)))) {
      Goal renamed = goal.rename(each -> new Register(order.indexOf(each), each.type()));
      shape.add(renamed);
      if (renamed instanceof Goal.Test(Expression.Apply(var operator, var operands, var type))
          && operator == ScalarOperator.NOT_EQUAL) {
        shape.add(new Goal.Test(new Expression.Apply(operator, operands.reversed(), type)));
      }
    }
    return shape;
  }
}
