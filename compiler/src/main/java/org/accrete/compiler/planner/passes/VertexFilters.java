package org.accrete.compiler.planner.passes;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;

/**
 * Conditions that all of a propagation's links put on one end alone, as in "no label enters a
 * blocked vertex". They spoil symmetry, but only at the first and the last link of a path: every
 * vertex in between passes both filters, and among such vertices the links are symmetric again.
 *
 * @param links the clauses with their filters
 * @param exit what a link's source must satisfy, with {@link #end} for the vertex
 * @param entry the same for its target
 */
record VertexFilters(List<Clause> links, List<Goal> exit, List<Goal> entry) {
  static Optional<VertexFilters> of(List<Clause> written) {
    List<Clause> links = written.stream().map(link -> withImpliedFilters(link, written)).toList();
    VertexFilters filters =
        new VertexFilters(links, filtersOn(links.getFirst(), 0), filtersOn(links.getFirst(), 1));
    boolean agree =
        links.stream()
            .allMatch(link ->
                Set.copyOf(filtersOn(link, 0)).equals(Set.copyOf(filters.exit))
                    && Set.copyOf(filtersOn(link, 1)).equals(Set.copyOf(filters.entry)));
    boolean bindEnds =
        filters.open().stream()
            .allMatch(link ->
                link.atoms().stream()
                        .anyMatch(atom -> atom.variables().containsAll(link.head().variables()))
                    && Goal.evaluable(link.body()).size() == link.body().size());
    return Optional.of(filters).filter(_ -> agree && bindEnds);
  }

  /** Normalisation drops a filter from a link whose own atoms imply it. This puts it back. */
  private static Clause withImpliedFilters(Clause link, List<Clause> links) {
    Set<Goal> body = new LinkedHashSet<>(link.body());
    for (int end : List.of(0, 1)) {
      links.stream()
          .flatMap(other -> at(filtersOn(other, end), link, end).stream())
          .filter(goal ->
              goal instanceof Goal.Match(Atom atom)
                  && link.atoms().stream().anyMatch(own -> own.implies(atom)))
          .forEach(body::add);
    }
    return link.with(link.head(), List.copyOf(body));
  }

  /** The links without the filters. */
  List<Clause> open() {
    return withBodies(link -> Lists.without(link.body(), filtersAt(link, 0, 1)));
  }

  /** The links whose ends both pass both filters. */
  List<Clause> inner() {
    return withBodies(link -> Lists.concat(link.body(), filtersAt(link, 1, 0)));
  }

  private List<Clause> withBodies(Function<Clause, List<Goal>> body) {
    return links.stream().map(link -> link.with(link.head(), body.apply(link))).toList();
  }

  private List<Goal> filtersAt(Clause link, int exitColumn, int entryColumn) {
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

  private static List<Goal> filtersOn(Clause link, int column) {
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

  private static List<Goal> at(List<Goal> filter, Clause link, int column) {
    return filter.stream().map(goal -> goal.rename(_ -> link.head().at(column))).toList();
  }

  private static Goal not(Goal condition) {
    return switch (condition) {
      case Goal.Match(Atom atom) -> new Goal.Absent(atom);
      case Goal.Absent(Atom atom) -> new Goal.Match(atom);
      case Goal.Test(Expression test) ->
          new Goal.Test(Expressions.numeric(ScalarOperator.EQUAL, test, 0));
      case Goal.Define _, Goal.Range _, Goal.Subquery _ ->
          throw new IllegalArgumentException("not a condition");
    };
  }
}
