package org.accrete.compiler.planner.components;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.planner.worklist.Worklist;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.FloodSize;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/**
 * Contracts a graph by growing <em>cells</em> from a few centres, as a low-diameter decomposition
 * does. Each link is followed once, in one direction. A vertex joins the first cell that reaches
 * it, and each other cell that reaches it makes a <em>contact</em> between the two.
 *
 * <p>The cells and their contacts are a far smaller graph with the same components. {@link
 * BroadcastCells} or {@link GroupedCells} takes it from there.
 *
 * <p>Invariant: every vertex is in one cell, a cell lies within one component, and the ends of a
 * link are in one cell or in two that have a contact. Which cells there are depends on the
 * schedule. So the two tables of a flood are used only together, and all that is derived from them
 * is named after their ids.
 *
 * @param problem makes up such names
 * @param beside the index that holds the vertices of the table of cells, unless that has them
 *     itself
 */
record Flood(
    Worklist worklist, ComponentsProblem problem, Flood.Tables tables, Optional<Index> beside) {
  /** What is left of a flood that lost a table is soon dropped, which frees its names. */
  private static final int MOST_VERSIONS = 16;

  /**
   * The names of what one flood seals.
   *
   * @param cells the keys, a vertex and its cell
   * @param contacts two cells, in either order
   */
  record Tables(String cells, String contacts) {
    static Tables of(ComponentsProblem problem) {
      return new Tables(problem.name("cells"), problem.name("contacts"));
    }

    List<String> both() {
      return List.of(cells, contacts);
    }
  }

  /**
   * A finished flood along any of the indexes, or else sees to it that the stage brings one along
   * the first nearer.
   */
  static Optional<Flood> need(Worklist worklist, ComponentsProblem problem, List<Index> along) {
    Index index =
        along.stream()
            .filter(each ->
                worklist
                    .context()
                    .sealed()
                    .keySet()
                    .containsAll(tablesOfOneFlood(worklist, problem, each).both()))
            .findFirst()
            .orElse(along.getFirst());
    Tables tables = tablesOfOneFlood(worklist, problem, index);
    FloodSize size =
        new BroadcastCosts(worklist.context(), problem.labelType()).sizeFor(index.keys());
    worklist.defineLater(tables.contacts(), () -> {});
    worklist.defineLater(
        tables.cells(),
        () -> {
          if (needIndex(worklist, index)) {
            worklist.defineByPlan(
                tables.cells(),
                stage -> new FloodStages(problem).flood(stage, index, tables, size));
          }
        });
    if (!worklist.needAll(tables.both())) {
      return Optional.empty();
    }
    String id = Long.toString(worklist.context().table(tables.cells()).id());
    return Optional.of(
        new Flood(
            worklist,
            problem.named(id),
            tables,
            Optional.of(index).filter(_ -> sealsBesideIndex(problem))));
  }

  /** Seeds must be looked up among the vertices, which takes a table that has them as its key. */
  static boolean sealsBesideIndex(ComponentsProblem problem) {
    return problem.seeds().isEmpty();
  }

  /** A flood runs only under names that are both free, so two that are taken are of one flood. */
  private static Tables tablesOfOneFlood(
      Worklist worklist, ComponentsProblem problem, Index index) {
    ComponentsProblem along =
        sealsBesideIndex(problem) ? problem.named(FloodIndex.orderOfKeys(index)) : problem;
    List<Tables> versions =
        IntStream.range(0, MOST_VERSIONS)
            .mapToObj(version -> Tables.of(along.named("flood" + version)))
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

  RelationStats cells() {
    return worklist.known(tables.cells()).orElseThrow();
  }

  /** An estimate. */
  double cellCount() {
    return cells().distinct(List.of(problem.labels().types().size() - 1));
  }

  /** By which the vertices lie. */
  Route.Hashed route() {
    return (Route.Hashed) worklist.context().table(tables.cells()).route();
  }

  RelationStats contacts() {
    return worklist.known(tables.contacts()).orElseThrow();
  }

  /** Says whether the cells can be read, and keeps or builds the index that this takes. */
  boolean needVertices() {
    return beside.map(index -> needIndex(worklist, index)).orElse(true);
  }

  static boolean needIndex(Worklist worklist, Index index) {
    worklist.give(index.stats());
    worklist.indexes().request(index);
    return index.isBuilt();
  }

  /** Only once it has its {@linkplain #needVertices vertices}. */
  Source scan(StageBuilder stage, Optional<Relabelling> relabelling, List<Binding> bindings) {
    Table table = worklist.context().table(tables.cells());
    stage.read(table, tables.cells());
    beside.ifPresent(index -> stage.read(index.table(), index.stats().name()));
    return new Source.Cells(
        table.id(),
        beside.map(index -> index.table().id()),
        relabelling,
        Optional.empty(),
        bindings);
  }

  /** Defines the contacts in both directions, and returns their name. */
  String defineLinksOfCells() {
    String name = problem.name("cell_links");
    Clause forth = Clause.copying(name, tables.contacts(), List.of(Type.NUMBER, Type.NUMBER));
    Clause back = forth.deriving(name, forth.head().variables().reversed());
    return worklist.define(Definition.of(Merge.SET, List.of(forth, back)));
  }

  /** Defines the best seeds of the vertices that have no link, if there can be any. */
  Optional<String> defineUnlinked() {
    Register vertex = problem.vertex("vertex");
    Atom head = Atom.of(problem.name("unlinked"), vertex, problem.label());
    return problem
        .seeds()
        .map(_ -> problem.seedsWhere(tables.cells(), head, Goal.absent(tables.cells(), vertex)))
        .map(alone ->
            worklist.define(
                Definition.of(problem.labels().merge(), List.of(alone))
                    .as(
                        new Definition.Keyed(
                            new Seal.Temporary(),
                            problem.labels().types().size() - 1,
                            route(),
                            Optional.empty()))));
  }
}
