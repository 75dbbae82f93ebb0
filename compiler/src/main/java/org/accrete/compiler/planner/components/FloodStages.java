package org.accrete.compiler.planner.components;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StageBuilder;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.RelationSource;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/** Lays out the three stages of a {@link Flood} that handle every vertex. */
record FloodStages(ComponentsProblem problem) {
  private static final int CELL = 0;
  private static final int LABEL = 1;
  private static final int NEIGHBOUR = 2;
  private static final int VERTEX = 3;
  private static final List<String> NAMES = List.of("cell", "label", "neighbour", "vertex");

  /** Only for estimates. */
  private static final double LINKS_PER_CONTACT = 32;

  /** Grows cells along the index. */
  void flood(StageBuilder stage, Index index, Flood.Tables tables, int partitions) {
    Table links = index.table();
    stage.read(links, index.stats().name());
    List<Step> steps = new ArrayList<>();
    List<Integer> routedBy =
        switch (links.route()) {
          case Route.Hashed(var key) -> index.inRelation(key);
          case Route.Sliced(var key, _, _) -> index.inRelation(key);
          default -> throw new IllegalArgumentException("the index is not partitioned by vertex");
        };
    if (links.route() instanceof Route.Sliced) {
      steps.add(exchangeToMeet(links, Lists.pick(keyed(VERTEX), routedBy)));
    }
    int cells =
        stage.add(
            store(
                temporary(tables.cells(), vertexColumns()),
                keyed(VERTEX, CELL),
                Merge.FIRST,
                new Route.Hashed(routedBy)),
            index.keys());
    stage.add(
        store(
            temporary(tables.contacts(), List.of(0)),
            List.of(CELL, CELL),
            Merge.COLLECT,
            new Route.Anywhere()),
        index.rows() / LINKS_PER_CONTACT);

    List<Binding> fact = into(keyed(VERTEX, CELL));
    pipe(
        stage,
        new Source.Centres(links.id(), links.key(), cells, partitions, fact),
        List.of(new Step.Emit(cells, keyed(VERTEX, CELL))));
    List<Binding> neighbour = index.translate(List.of(new Binding(lastColumn(), NEIGHBOUR)));
    steps.add(new Step.Probe(links.id(), keyed(VERTEX), neighbour));
    steps.add(new Step.Emit(cells, keyed(NEIGHBOUR, CELL)));
    pipe(stage, new Source.Fired(cells, fact), steps);
  }

  /**
   * Moves each vertex to its cell's partition, where both the cell's seed and the vertex's label
   * are then found without an exchange. The vertices of a very large cell stay where they are.
   */
  void groupByCell(StageBuilder stage, RelationStats cells, String members) {
    List<Integer> byCell = List.of(lastColumn());
    List<Long> hubs = cells.hubs(byCell);
    Route route =
        hubs.isEmpty() ? new Route.Hashed(byCell) : new Route.Sliced(byCell, hubs, vertexColumns());
    List<Integer> row = keyed(VERTEX, CELL);
    Store store = store(temporary(members, byCell), row, Merge.COLLECT, route);
    copy(stage, cells, row, stage.add(store, (double) cells.rows()));
  }

  /** Gives each vertex the label of its cell. */
  void label(
      StageBuilder stage,
      RelationStats labelsOfCells,
      RelationStats members,
      Optional<RelationStats> unlinked) {
    // An answer is spared the exchange that would let other rules look its vertices up. Its rows
    // are grouped by label, which is then stored once for each group.
    Seal.Role role = problem.labels().role();
    boolean stays = role instanceof Seal.Output;
    List<Integer> key = stays ? List.of(lastColumn()) : vertexColumns();
    List<Integer> row = keyed(VERTEX, LABEL);
    int labels =
        stage.add(
            store(
                new Seal(problem.labels().name(), key, role, Optional.empty()),
                row,
                Merge.COLLECT,
                stays ? new Route.Anywhere() : new Route.Hashed(key)),
            (double) members.rows());

    Table byCell = members.tables().getFirst();
    stage.read(byCell, members.name());
    List<Step> steps = new ArrayList<>();
    if (byCell.route() instanceof Route.Sliced || !isHashedByCell(labelsOfCells)) {
      steps.add(exchangeToMeet(byCell, List.of(CELL)));
    }
    steps.add(new Step.Probe(byCell.id(), List.of(CELL), into(keyed(VERTEX))));
    steps.add(new Step.Emit(labels, row));
    stage.scan(labelsOfCells, into(List.of(CELL, LABEL))).forEach(scan -> pipe(stage, scan, steps));
    unlinked.ifPresent(each -> copy(stage, each, row, labels));
  }

  private static boolean isHashedByCell(RelationStats labelsOfCells) {
    return labelsOfCells.rowSources().stream()
        .allMatch(source ->
            source instanceof RelationSource.OfTable stored
                && stored
                    .table()
                    .route()
                    .equals(new Route.Hashed(List.of(stored.columns().getFirst()))));
  }

  /** Takes a row to every partition in which the table may have rows for its key. */
  private static Step exchangeToMeet(Table table, List<Integer> registers) {
    return new Step.Exchange(
        table.route() instanceof Route.Sliced sliced
            ? new Route.Sliced(registers, sliced.hubs(), List.of())
            : new Route.Hashed(registers));
  }

  private void copy(StageBuilder stage, RelationStats from, List<Integer> row, int store) {
    List<Step> steps = List.of(new Step.Emit(store, row));
    stage.scan(from, into(row)).forEach(scan -> pipe(stage, scan, steps));
  }

  private void pipe(StageBuilder stage, Source source, List<Step> steps) {
    stage.add(
        new Pipeline(Clause.NO_RULE, registerTypes(), source, List.copyOf(steps)),
        Lists.concat(NAMES, Collections.nCopies(problem.keys().variables().size(), "key")));
  }

  private Store store(Seal seal, List<Integer> registers, Merge merge, Route route) {
    return new Store(
        StageBuilder.displayName(seal.name()),
        Lists.pick(registerTypes(), registers),
        merge,
        route,
        List.of(),
        Optional.of(seal));
  }

  private static Seal temporary(String name, List<Integer> key) {
    return new Seal(name, key, new Seal.Temporary(), Optional.empty());
  }

  private List<Type> registerTypes() {
    Type vertex = problem.vertexType();
    return Lists.concat(
        List.of(Type.NUMBER, problem.labels().types().getLast(), vertex, vertex),
        problem.keys().types(List.of()));
  }

  /** The registers of the {@link KeyPrefix}, and then these. */
  private List<Integer> keyed(Integer... registers) {
    List<Integer> all = Lists.upTo(registerTypes().size());
    return Lists.concat(all.subList(NAMES.size(), all.size()), List.of(registers));
  }

  /** Every table here has the keys, a vertex, and one more column. */
  private int lastColumn() {
    return problem.labels().types().size() - 1;
  }

  private List<Integer> vertexColumns() {
    return Lists.upTo(lastColumn());
  }

  private static List<Binding> into(List<Integer> registers) {
    return ComponentsStageBuilder.into(registers.stream().mapToInt(each -> each).toArray());
  }
}
