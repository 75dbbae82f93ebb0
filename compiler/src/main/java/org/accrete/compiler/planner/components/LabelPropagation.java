package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * A recursion that only passes a least or greatest label along links that do not depend on it.
 *
 * @param seeds derive the vertices' first labels
 * @param links derive the pairs of vertices from the first of which a label passes to the second
 * @param absorbed what the link clauses do to a label on its way
 */
record LabelPropagation(List<Clause> seeds, List<Clause> links, Set<Absorbed> absorbed) {
  /** The end of a link whose id replaces the label if it is better. */
  enum Absorbed {
    NEITHER,
    SOURCE,
    TARGET
  }

  private record Link(Clause clause, Absorbed absorbed) {}

  static Optional<LabelPropagation> of(List<Definition> group) {
    Definition labels = group.getFirst();
    if (group.size() > 1
        || labels.types().size() != 2
        || (labels.merge() != Merge.MIN && labels.merge() != Merge.MAX)) {
      return Optional.empty();
    }
    List<Clause> seeds = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (Clause written : labels.clauses()) {
      Clause clause = Simplifier.unify(written);
      List<Goal.Match> recursive = clause.matches(List.of(labels.name()));
      if (recursive.isEmpty()) {
        seeds.add(clause.deriving(labels.name() + ".seeds", clause.head().variables()));
      } else if (recursive.size() == 1) {
        link(clause, recursive.getFirst(), labels).ifPresent(links::add);
      }
    }
    return !links.isEmpty() && seeds.size() + links.size() == labels.clauses().size()
        ? Optional.of(
            new LabelPropagation(
                seeds,
                links.stream().map(Link::clause).toList(),
                links.stream().map(Link::absorbed).collect(Collectors.toSet())))
        : Optional.empty();
  }

  boolean passesLabelsUnchanged() {
    return absorbed.equals(Set.of(Absorbed.NEITHER));
  }

  private static Optional<Link> link(Clause clause, Goal.Match recursive, Definition labels) {
    List<Register> ends = List.of(recursive.atom().at(0), clause.head().at(0));
    Register label = recursive.atom().at(1);
    Register passed = clause.head().at(1);
    List<Goal> rest = Lists.minus(clause.body(), recursive);
    Absorbed absorbed = Absorbed.NEITHER;
    ScalarOperator better = labels.merge() == Merge.MIN ? ScalarOperator.MIN : ScalarOperator.MAX;
    for (Goal.Define define : Lists.ofKind(Goal.Define.class, rest)) {
      if (absorbed == Absorbed.NEITHER
          && define.variable().equals(passed)
          && define.value() instanceof Expression.Apply(var operator, var operands, _)
          && operator == better
          && operands.size() == 2
          && operands.contains(label)
          && ends.stream().anyMatch(operands::contains)) {
        absorbed = operands.contains(ends.getLast()) ? Absorbed.TARGET : Absorbed.SOURCE;
        rest = Lists.minus(rest, define);
      }
    }
    List<Register> bound = Goal.boundBy(rest);
    boolean passesLabel =
        passed.equals(label) == (absorbed == Absorbed.NEITHER)
            && rest.stream().noneMatch(Goal::canFail)
            && Goal.evaluable(rest).size() == rest.size()
            && rest.stream().anyMatch(Goal.Match.class::isInstance)
            && bound.containsAll(ends)
            && !bound.contains(label)
            && !bound.contains(passed);
    Clause link = clause.with(Atom.of(labels.name() + ".links", ends), rest);
    return passesLabel ? Optional.of(new Link(link, absorbed)) : Optional.empty();
  }
}
