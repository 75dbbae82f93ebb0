package org.accrete.language.planner.components;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Store.Merge;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Definition;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.worklist.Simplifier;

/**
 * A recursion that only passes a least or greatest label, unchanged, along links that do not depend
 * on it.
 *
 * @param seeds derive the vertices' first labels
 * @param links derive the pairs of vertices from the first of which a label passes to the second
 */
public record Propagation(List<Clause> seeds, List<Clause> links) {
  public static Optional<Propagation> of(List<Definition> group) {
    Definition labels = group.getFirst();
    if (group.size() > 1
        || labels.types().size() != 2
        || (labels.merge() != Merge.MIN && labels.merge() != Merge.MAX)) {
      return Optional.empty();
    }
    List<Clause> seeds = new ArrayList<>();
    List<Clause> links = new ArrayList<>();
    for (Clause written : labels.clauses()) {
      Clause clause = Simplifier.unify(written);
      List<Goal.Match> recursive = clause.matches(List.of(labels.name()));
      if (recursive.isEmpty()) {
        seeds.add(clause.deriving(labels.name() + ".seeds", clause.head().variables()));
      } else if (recursive.size() == 1) {
        link(clause, recursive.getFirst(), labels.name() + ".links").ifPresent(links::add);
      }
    }
    return !links.isEmpty() && seeds.size() + links.size() == labels.clauses().size()
        ? Optional.of(new Propagation(seeds, links))
        : Optional.empty();
  }

  private static Optional<Clause> link(Clause clause, Goal.Match recursive, String name) {
    List<Register> ends = List.of(recursive.atom().at(0), clause.head().at(0));
    Register label = recursive.atom().at(1);
    List<Goal> rest = Lists.minus(clause.body(), recursive);
    List<Register> bound = Goal.boundBy(rest);
    boolean passesLabel =
        clause.head().at(1).equals(label)
            && Goal.evaluable(rest).size() == rest.size()
            && rest.stream().anyMatch(Goal.Match.class::isInstance)
            && bound.containsAll(ends)
            && !bound.contains(label);
    return passesLabel ? Optional.of(clause.with(Atom.of(name, ends), rest)) : Optional.empty();
  }
}
