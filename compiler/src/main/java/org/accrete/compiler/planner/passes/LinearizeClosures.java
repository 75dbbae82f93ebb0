package org.accrete.compiler.planner.passes;

import java.util.List;
import java.util.Set;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Rewrites a transitive closure that joins itself with itself as one that adds a step at a time.
 * The pairs are the same, but each is then derived once for each last step, not once for every
 * vertex on the way, and is stored once instead of twice.
 */
public final class LinearizeClosures {
  private LinearizeClosures() {}

  /** Returns the group as it is unless it is such a closure. */
  public static List<Definition> linearise(List<Definition> group, Worklist worklist) {
    Definition closure = group.getFirst();
    String name = closure.name();
    List<Clause> recursive =
        closure.clauses().stream().filter(clause -> clause.relationsRead().contains(name)).toList();
    if (group.size() > 1
        || closure.merge() != Merge.SET
        || closure.types().size() != 2
        || recursive.size() != 1
        || !composes(recursive.getFirst())) {
      return group;
    }
    Clause composing = recursive.getFirst();
    String steps = name + ".steps";
    worklist.define(
        Definition.of(
            Merge.SET,
            Lists.minus(closure.clauses(), composing).stream()
                .map(clause -> clause.deriving(steps, clause.head().variables()))
                .toList()));
    Atom head = composing.head();
    Register middle = composing.variables().named("via", head.at(1).type());
    List<Goal> extending =
        List.of(Goal.match(name, head.at(0), middle), Goal.match(steps, middle, head.at(1)));
    return List.of(
        closure.with(
            List.of(
                Clause.copying(name, steps, closure.types()), composing.with(head, extending))));
  }

  private static boolean composes(Clause clause) {
    Atom head = clause.head();
    List<Register> others =
        Goal.boundBy(clause.body()).stream()
            .filter(each -> !head.variables().contains(each))
            .toList();
    return others.size() == 1
        && !head.at(0).equals(head.at(1))
        && Set.copyOf(clause.body())
            .equals(
                Set.of(
                    Goal.match(head.relation(), head.at(0), others.getFirst()),
                    Goal.match(head.relation(), others.getFirst(), head.at(1))));
  }
}
