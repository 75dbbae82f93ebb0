package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.compiler.planner.logical.StructuralIdentity;
import org.accrete.compiler.planner.logical.Variables;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * The problem of giving each vertex the best label among the seeds of its connected component, with
 * a vocabulary for writing the clauses that solve it.
 *
 * @param prefix of the names that are made up for it
 * @param labels the relation to be defined, with no clauses: the keys, a vertex and its label
 * @param links the keys and two vertices; symmetric in those
 * @param seeds if absent, each vertex of a link is its own first label
 */
record ComponentsProblem(
    String prefix,
    Definition labels,
    String links,
    Optional<String> seeds,
    Variables variables,
    KeyPrefix keys) {
  ComponentsProblem(Definition labels, String links, Optional<String> seeds) {
    this(labels, links, seeds, new Variables());
  }

  private ComponentsProblem(
      Definition labels, String links, Optional<String> seeds, Variables variables) {
    this(
        labels.name(),
        labels.with(List.of()),
        links,
        seeds,
        variables,
        new KeyPrefix(
            labels.types().subList(0, labels.types().size() - 2).stream()
                .map(type -> variables.named("key", type))
                .toList()));
  }

  Type vertexType() {
    return labels.types().get(labels.types().size() - 2);
  }

  Type labelType() {
    return labels.types().getLast();
  }

  /** The same problem, with names that are made up for it marked as of this version. */
  ComponentsProblem named(String version) {
    return new ComponentsProblem(
        prefix + StageBuilder.VERSION + version, labels, links, seeds, variables, keys);
  }

  /**
   * The same problem, with names that are tied to the very tables that hold the links. What is
   * derived on the way depends on how those lie, so it does not fit the same links in other tables.
   */
  ComponentsProblem over(RelationStats stored) {
    List<String> layout =
        Lists.ofKind(RelationSource.OfTable.class, stored.rowSources()).stream()
            .map(source -> source.table().id() + " " + source.columns())
            .toList();
    return named(StructuralIdentity.digest(layout.toString()));
  }

  /** Names a relation that is made up for this problem. */
  String name(String purpose) {
    return RelationNames.helper(prefix, purpose);
  }

  Register vertex(String name) {
    return variables.named(name, vertexType());
  }

  Register label() {
    return variables.named("label", labels.types().getLast());
  }

  Register number(String name) {
    return variables.named(name, Type.NUMBER);
  }

  Clause clause(Atom head, Goal... body) {
    return clause(head, List.of(body));
  }

  private Clause clause(Atom head, List<Goal> body) {
    return new Clause(
        Clause.NO_RULE, variables, keys.atom(head), body.stream().map(keys::goal).toList());
  }

  /** A clause over the seeds of the vertices that the given relation starts with. */
  Clause seedsIn(Atom vertices, Atom head, Goal... more) {
    Register label = head.variables().getLast();
    Goal seed =
        seeds
            .map(each -> Goal.match(each, vertices.at(0), label))
            .orElse(new Goal.Define(label, vertices.at(0)));
    return clause(head, Lists.concat(List.of(new Goal.Match(vertices), seed), List.of(more)));
  }

  /** Derives the seeds that pass the tests. The relation starts with every vertex of a link. */
  Clause seedsWhere(String vertices, Atom head, Goal... tests) {
    List<Goal> seed =
        seeds
            .map(each -> List.of(Goal.match(each, head.at(0), head.at(1))))
            .orElse(
                List.of(Goal.match(vertices, head.at(0)), new Goal.Define(head.at(1), head.at(0))));
    return clause(head, Lists.concat(seed, List.of(tests)));
  }

  /** Defines the labels by clauses that agree on each vertex, so that nothing needs merging. */
  void conclude(Worklist worklist, Clause... clauses) {
    worklist.define(Definition.of(Merge.SET, List.of(clauses)).as(labels.form()));
  }

  /** Defines the labels by passing them along the links, as the program does. */
  void propagate(Worklist worklist) {
    worklist.define(passingAlong(links));
  }

  /**
   * Defines the labels by passing them both ways between the pairs of a table, which connect just
   * what the links do. The pairs are exchanged in the same stage, to spare one for an index.
   */
  void propagateOver(Worklist worklist, String table) {
    Register from = vertex("from");
    Register to = vertex("to");
    String pairs = name("pairs");
    List<Clause> bothWays =
        List.of(
            clause(Atom.of(pairs, from, to), Goal.match(table, from, to)),
            clause(Atom.of(pairs, to, from), Goal.match(table, from, to)));
    worklist.define(List.of(passingAlong(pairs), Definition.of(Merge.SET, bothWays)));
  }

  private Definition passingAlong(String pairs) {
    Atom seeded = Atom.of(labels.name(), vertex("vertex"), label());
    Register label = seeded.at(1);
    Register from = vertex("from");
    Register to = vertex("to");
    Clause passing =
        clause(
            Atom.of(labels.name(), to, label),
            Goal.match(labels.name(), from, label),
            Goal.match(pairs, from, to));
    return labels.with(List.of(seedsWhere(pairs, seeded), passing));
  }

  /** The same problem for a smaller graph, whose seeds are defined by the clauses. */
  ComponentsProblem smaller(Worklist worklist, String newLinks, List<Clause> newSeeds) {
    Definition seeded = Definition.of(labels.merge(), newSeeds);
    Definition shell =
        new Definition(
            name("reduced"), seeded.types(), labels.merge(), new Definition.Free(), List.of());
    return new ComponentsProblem(shell, newLinks, Optional.of(worklist.define(seeded)));
  }
}
