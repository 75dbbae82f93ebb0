package org.accrete.language.planner.components;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.language.plan.Expression;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.planner.agenda.Agenda;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Feed;
import org.accrete.language.program.Operator;

/** Proves from the shape of clauses that whenever they derive a pair they derive its reverse. */
public final class Symmetry {
  private Symmetry() {}

  /**
   * Whether the pairs are symmetric whatever the data. False if it cannot tell.
   *
   * @param derivations all the clauses of a relation, if they are known
   */
  public static boolean holds(
      List<Clause> pairs, Agenda agenda, Function<String, Optional<List<Clause>>> derivations) {
    if (mirrorEachOther(pairs)) {
      return true;
    }
    List<Feed> feeds = new ArrayList<>();
    for (Clause clause : pairs) {
      Atom atom = clause.projected().orElse(null);
      Extent extent = atom == null ? null : agenda.known(atom.relation()).orElse(null);
      if (atom == null || extent == null) {
        return false;
      }
      List<Integer> ends = atom.columnsOf(clause.head().variables());
      for (Feed feed : extent.feeds()) {
        feeds.add(feed.select(ends));
        if (derivations.apply(atom.relation()).filter(all -> holdsOf(all, ends)).isPresent()) {
          feeds.add(feed.select(ends.reversed()));
        }
      }
    }
    return feeds.stream().allMatch(feed -> feeds.contains(feed.select(List.of(1, 0))));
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
        clauses.stream().map(clause -> clause.deriving("", clause.head().at(ends))).toList());
  }

  private static boolean mirrorEachOther(List<Clause> pairs) {
    List<Set<Goal>> shapes =
        pairs.stream().map(clause -> shape(clause, clause.head().variables())).toList();
    return pairs.stream()
        .allMatch(clause -> shapes.contains(shape(clause, clause.head().variables().reversed())));
  }

  /** The body with its variables numbered in order of appearance, the ends first. */
  private static Set<Goal> shape(Clause clause, List<Register> ends) {
    List<Register> order = new ArrayList<>(ends);
    clause.body().forEach(goal -> order.addAll(goal.variables()));
    Set<Goal> shape = new HashSet<>();
    for (Goal goal : clause.body()) {
      Goal renamed = goal.rename(each -> new Register(order.indexOf(each), each.type()));
      shape.add(renamed);
      if (renamed instanceof Goal.Test(Expression.Apply(var operator, var operands, var type))
          && operator == Operator.NOT_EQUAL) {
        shape.add(new Goal.Test(new Expression.Apply(operator, operands.reversed(), type)));
      }
    }
    return shape;
  }
}
