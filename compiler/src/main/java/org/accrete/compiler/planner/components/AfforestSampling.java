package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Expressions;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.ScalarOperator;
import org.accrete.core.plan.Store.Merge;

/**
 * Finds most of a small world's largest component by following only two links from each vertex, out
 * from a vertex of high degree: to its least successor and its greatest predecessor. Those are the
 * only index. The other links among the vertices so reached cannot change a label, so all that is
 * left is to find the {@link ResidualEdges}.
 */
final class AfforestSampling {
  /** A graph is likely a small world if it has this many links to a vertex... */
  private static final int DENSE = 6;

  /** ...or if a typical link ends at a vertex that has this many. */
  private static final double HUB_DEGREE = 256;

  /** With fewer links to a vertex, as in a forest of stars, the sample would be the whole graph. */
  private static final int SPARSE = 3;

  /** A sample cannot tell a degree below one in this many links from chance. */
  private static final double CHANCE_MEETINGS = 1e6;

  /** Ample for a small world, and stops the search from walking down a long tail. */
  private static final int MOST_HOPS = 48;

  /** Setting fewer vertices aside than one in this many would copy most of the graph. */
  private static final int WORTHWHILE = 2;

  private final Worklist worklist;
  private final ComponentsProblem problem;
  private final RelationStats links;
  private final Expression pivot;
  private final List<String> neighbours;
  private final String vertices;
  private final String reached;

  private AfforestSampling(
      Worklist worklist,
      ComponentsProblem problem,
      RelationStats links,
      Expression.Constant pivot) {
    this.worklist = worklist;
    this.links = links;
    this.pivot = pivot;
    // Another sample of the links may show another pivot, and so another giant.
    this.problem = problem.named(Long.toHexString(pivot.bits()));
    RelationStats forth = links.oneWay();
    neighbours =
        List.of(defineNeighbour(forth, Merge.MIN), defineNeighbour(forth.mirrored(), Merge.MAX));
    vertices = defineVertices();
    reached = defineReached();
  }

  static Optional<AfforestSampling> suspected(
      Worklist worklist, ComponentsProblem problem, RelationStats links) {
    List<Integer> from = List.of(0);
    double byChance = links.rows() / CHANCE_MEETINGS;
    boolean skewed = links.typicalGroupSize(from) > Math.max(HUB_DEGREE, byChance);
    return links.rows() >= (skewed ? SPARSE : DENSE) * links.distinct(from)
        ? links.mostFrequent(0).map(pivot -> new AfforestSampling(worklist, problem, links, pivot))
        : Optional.empty();
  }

  /** Empty until the search has run. */
  Optional<Boolean> isLarge() {
    return worklist.needAll(List.of(vertices, reached))
        ? Optional.of(rows(reached) * WORTHWHILE > rows(vertices))
        : Optional.empty();
  }

  /** Defines the labels in terms of those of a graph in which the pivot stands for the giant. */
  ComponentsProblem setAside() {
    Register vertex = problem.vertex("vertex");
    Register giant = problem.vertex("giant");
    Register label = problem.label();
    Goal isPivot = new Goal.Define(giant, pivot);
    String seeds = problem.name("seeds_left");
    Clause missing =
        problem.clause(
            Atom.of(problem.name("missed"), vertex),
            Goal.match(vertices, vertex),
            Goal.absent(reached, vertex));
    String missed = worklist.define(Definition.of(Merge.SET, List.of(missing)));
    ResidualEdges residual = new ResidualEdges(worklist, problem, links, reached, missing, pivot);
    ComponentsProblem rest =
        problem.smaller(
            worklist,
            residual.define(rows(vertices) - rows(reached)),
            List.of(
                problem.seedsIn(Atom.of(reached, vertex), Atom.of(seeds, giant, label), isPivot),
                problem.seedsWhere(
                    missed, Atom.of(seeds, vertex, label), Goal.absent(reached, vertex))));
    Clause labelling =
        problem.clause(
            Atom.of(problem.name("giant_label"), label),
            Goal.match(rest.labels().name(), giant, label),
            isPivot);
    Definition labels = problem.labels();
    Clause inheriting =
        problem.clause(
            Atom.of(labels.name(), vertex, label),
            Goal.match(reached, vertex),
            Goal.match(worklist.define(Definition.of(Merge.SET, List.of(labelling))), label));
    Clause others = Clause.copying(labels.name(), rest.labels().name(), labels.types());
    problem.conclude(worklist, inheriting, others);
    return rest;
  }

  private String defineNeighbour(RelationStats directed, Merge merge) {
    worklist.give(directed);
    String name = indexName(directed, merge.name().toLowerCase(Locale.ROOT) + "_neighbour");
    return defineIndex(
        Definition.of(merge, List.of(Clause.copying(name, directed.name(), links.types()))));
  }

  private String defineReached() {
    Register from = problem.vertex("from");
    Register to = problem.vertex("to");
    Register hops = problem.number("hops");
    Register more = problem.number("more");
    String sparse = problem.name("sparse_links");
    List<Clause> bothWays = new ArrayList<>();
    for (String neighbour : neighbours) {
      bothWays.add(problem.clause(Atom.of(sparse, from, to), Goal.match(neighbour, from, to)));
      bothWays.add(problem.clause(Atom.of(sparse, to, from), Goal.match(neighbour, from, to)));
    }
    worklist.define(Definition.of(Merge.SET, bothWays));
    Atom head = Atom.of(problem.name("giant"), to, more);
    Clause start =
        problem.clause(
            head, new Goal.Define(to, pivot), new Goal.Define(more, Expressions.number(0)));
    Clause step =
        problem.clause(
            head,
            Goal.match(head.relation(), from, hops),
            new Goal.Test(Expressions.numeric(ScalarOperator.LESS, hops, MOST_HOPS)),
            Goal.match(sparse, from, to),
            new Goal.Define(more, Expressions.numeric(ScalarOperator.ADD, hops, 1)));
    return worklist.define(Definition.of(Merge.MIN, List.of(start, step)));
  }

  private String defineVertices() {
    Register vertex = problem.vertex("vertex");
    Atom head = Atom.of(indexName(links, "vertices"), vertex);
    List<Clause> clauses =
        neighbours.stream().map(each -> problem.clause(head, Goal.match(each, vertex))).toList();
    return defineIndex(Definition.of(Merge.SET, clauses));
  }

  private String indexName(RelationStats indexed, String purpose) {
    return links.isShared()
        ? RelationNames.helper(indexed.identity(), purpose)
        : problem.name(purpose);
  }

  /** It is kept if the links' other indexes would be. */
  private String defineIndex(Definition index) {
    return worklist.define(links.isShared() ? index.cached(links.sources()) : index.stored());
  }

  private long rows(String relation) {
    return worklist.known(relation).orElseThrow().rows();
  }
}
