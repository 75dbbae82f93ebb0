package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.worklist.Simplifier;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * Conditions that all of a propagation's links put on one end alone, as in "no label enters a
 * blocked vertex". They spoil symmetry, but only at the first and the last link of a path: every
 * vertex in between passes both gates, and among such vertices the links are symmetric again.
 *
 * @param links the clauses with their gates
 * @param exit what a link's source must satisfy, with {@link #end} for the vertex
 * @param entry the same for its target
 */
record VertexFilters(List<Clause> links, List<Goal> exit, List<Goal> entry) {
  static Optional<VertexFilters> of(LabelPropagation propagation) {
    List<Clause> links =
        propagation.links().stream().map(Simplifier::withoutUnusedColumns).toList();
    VertexFilters filters =
        new VertexFilters(links, gate(links.getFirst(), 0), gate(links.getFirst(), 1));
    boolean agree =
        links.stream()
            .allMatch(link ->
                Set.copyOf(gate(link, 0)).equals(Set.copyOf(filters.exit))
                    && Set.copyOf(gate(link, 1)).equals(Set.copyOf(filters.entry)));
    boolean bindEnds =
        filters.open().stream()
            .allMatch(link ->
                link.atoms().stream()
                        .anyMatch(atom -> atom.variables().containsAll(link.head().variables()))
                    && Goal.evaluable(link.body()).size() == link.body().size());
    return Optional.of(filters)
        .filter(_ -> agree && bindEnds && propagation.passesLabelsUnchanged());
  }

  /** The links without the gates. */
  List<Clause> open() {
    return withBodies(link -> Lists.without(link.body(), gatesAt(link, 0, 1)));
  }

  /** The links whose ends both pass both gates. */
  List<Clause> inner() {
    return withBodies(link -> Lists.concat(link.body(), gatesAt(link, 1, 0)));
  }

  private List<Clause> withBodies(Function<Clause, List<Goal>> body) {
    return links.stream().map(link -> link.with(link.head(), body.apply(link))).toList();
  }

  private List<Goal> gatesAt(Clause link, int exitColumn, int entryColumn) {
    return Lists.concat(at(exit, link, exitColumn), at(entry, link, entryColumn));
  }

  /** Takes labels one link on, from the vertices that none can enter. */
  List<Clause> firstHop(String head, String labels, Type labelType) {
    return hop(head, labels, labelType, entry, 0);
  }

  /** Takes labels one link on, to the vertices that none can leave. */
  List<Clause> lastHop(String head, String labels, Type labelType) {
    return hop(head, labels, labelType, exit, 1);
  }

  private List<Clause> hop(String head, String labels, Type labelType, List<Goal> failed, int end) {
    List<Clause> clauses = new ArrayList<>();
    for (Clause link : links) {
      Register label = link.variables().named("label", labelType);
      for (Goal condition : at(failed, link, end)) {
        List<Goal> more = List.of(Goal.match(labels, link.head().at(0), label), not(condition));
        clauses.add(
            link.with(Atom.of(head, link.head().at(1), label), Lists.concat(link.body(), more)));
      }
    }
    return clauses;
  }

  private static List<Goal> gate(Clause link, int column) {
    Register vertex = link.head().at(column);
    return link.body().stream()
        .filter(goal -> goal.relation().isPresent() || goal instanceof Goal.Test)
        .filter(goal -> !goal.canFail() && Set.copyOf(goal.variables()).equals(Set.of(vertex)))
        .map(goal -> goal.rename(_ -> end(vertex.type())))
        .toList();
  }

  private static Register end(Type type) {
    return new Register(-1, type);
  }

  private static List<Goal> at(List<Goal> gate, Clause link, int column) {
    return gate.stream().map(goal -> goal.rename(_ -> link.head().at(column))).toList();
  }

  private static Goal not(Goal condition) {
    return switch (condition) {
      case Goal.Match(Atom atom) -> new Goal.Absent(atom);
      case Goal.Absent(Atom atom) -> new Goal.Match(atom);
      case Goal.Test(Expression test) ->
          new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, test, 0));
      case Goal.Define _, Goal.Range _ -> throw new IllegalArgumentException("not a condition");
    };
  }
}
