package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Store.Merge;

/**
 * Contracts a graph by growing <em>cells</em> from a few centres, as a low-diameter decomposition
 * does. Each link is followed once, in one direction. A vertex joins the first cell that reaches
 * it, and each other cell that reaches it makes a <em>contact</em> between the two.
 *
 * <p>The cells and their contacts are a far smaller graph with the same components. Each cell's
 * seed is the best of its vertices' seeds, and each vertex takes its cell's label.
 *
 * <p>Invariant: every vertex is in one cell, a cell lies within one component, and the ends of a
 * link are in one cell or in two that have a contact. Which cells there are depends on the
 * schedule. So the two tables of a flood are used only together, and all that is derived from them
 * is named after their ids.
 */
final class Flood {
  /** What is left of a flood that lost a table is soon dropped, which frees its names. */
  private static final int MOST_VERSIONS = 16;

  private final Worklist worklist;
  private final Tables tables;
  private final ComponentsProblem problem;
  private final FloodStages stages;

  /**
   * The names of what one flood seals.
   *
   * @param cells the keys, a vertex and its cell
   * @param contacts two cells, the lesser first
   */
  record Tables(String cells, String contacts) {
    static Tables of(ComponentsProblem problem) {
      return new Tables(problem.name("cells"), problem.name("contacts"));
    }

    List<String> both() {
      return List.of(cells, contacts);
    }
  }

  private Flood(Worklist worklist, ComponentsProblem problem, Tables tables) {
    this.worklist = worklist;
    this.tables = tables;
    this.problem = problem.named(Long.toString(worklist.context().table(tables.cells()).id()));
    stages = new FloodStages(this.problem);
  }

  /** The finished flood, or else sees to it that the stage brings that nearer. */
  static Optional<Flood> need(Worklist worklist, ComponentsProblem problem, Supplier<Index> along) {
    Tables tables = tablesOfOneFlood(worklist, problem);
    int partitions = worklist.context().partitions();
    worklist.defineLater(tables.contacts(), () -> {});
    worklist.defineLater(
        tables.cells(),
        () -> {
          Index index = along.get();
          worklist.indexes().request(index);
          if (index.isBuilt()) {
            worklist.defineByPlan(
                tables.cells(),
                stage -> new FloodStages(problem).flood(stage, index, tables, partitions));
          }
        });
    return worklist.needAll(tables.both())
        ? Optional.of(new Flood(worklist, problem, tables))
        : Optional.empty();
  }

  /** A flood runs only under names that are both free, so two that are taken are of one flood. */
  private static Tables tablesOfOneFlood(Worklist worklist, ComponentsProblem problem) {
    List<Tables> versions =
        IntStream.range(0, MOST_VERSIONS)
            .mapToObj(version -> Tables.of(problem.named("flood" + version)))
            .toList();
    var sealed = worklist.context().sealed().keySet();
    return versions.stream()
        .filter(tables -> sealed.containsAll(tables.both()))
        .findFirst()
        .or(() ->
            versions.stream()
                .filter(tables -> tables.both().stream().noneMatch(sealed::contains))
                .findFirst())
        .orElseThrow();
  }

  /** Defines the labels in terms of the cells' labels, and returns the problem of finding those. */
  ComponentsProblem contract() {
    String members = problem.name("members");
    worklist.defineLater(
        members,
        () ->
            worklist.defineByPlan(
                members,
                stage ->
                    stages.groupByCell(
                        stage, worklist.known(tables.cells()).orElseThrow(), members)));
    ComponentsProblem cells =
        problem.smaller(worklist, defineLinksOfCells(), List.of(seedsOfCells(members)));
    String ofCells = cells.labels().name();
    Optional<String> unlinked = problem.seeds().map(_ -> defineUnlinked());
    String labels = problem.labels().name();
    worklist.defineLater(
        labels,
        () -> {
          if (worklist.needAll(
              Lists.concat(List.of(members, ofCells), unlinked.stream().toList()))) {
            worklist.defineByPlan(
                labels,
                stage ->
                    stages.label(
                        stage,
                        worklist.known(ofCells).orElseThrow(),
                        worklist.known(members).orElseThrow(),
                        unlinked.flatMap(worklist::known)));
          }
        });
    return cells;
  }

  private String defineLinksOfCells() {
    String name = problem.name("cell_links");
    Clause forth = Clause.copying(name, tables.contacts(), List.of(Type.NUMBER, Type.NUMBER));
    Clause back = forth.deriving(name, forth.head().variables().reversed());
    return worklist.define(Definition.of(Merge.SET, List.of(forth, back)));
  }

  private Clause seedsOfCells(String members) {
    List<Register> vertex = Lists.plus(problem.keys().variables(), problem.vertex("vertex"));
    Register cell = problem.number("cell");
    Register label = problem.seeds().isPresent() ? problem.label() : vertex.getLast();
    List<Atom> body =
        problem
            .seeds()
            .map(seeds ->
                List.of(
                    Atom.of(seeds, Lists.plus(vertex, label)),
                    Atom.of(tables.cells(), Lists.plus(vertex, cell))))
            .orElse(List.of(Atom.of(members, Lists.plus(vertex, cell))));
    return new Clause(
        Clause.NO_RULE,
        problem.variables(),
        Atom.of(problem.name("cell_seeds"), cell, label),
        body.stream().<Goal>map(Goal.Match::new).toList());
  }

  /** The best seeds of the vertices that have no link. */
  private String defineUnlinked() {
    Register vertex = problem.vertex("vertex");
    Atom head = Atom.of(problem.name("unlinked"), vertex, problem.label());
    Clause alone = problem.seedsWhere(tables.cells(), head, Goal.absent(tables.cells(), vertex));
    return worklist.define(Definition.of(problem.labels().merge(), List.of(alone)));
  }
}
