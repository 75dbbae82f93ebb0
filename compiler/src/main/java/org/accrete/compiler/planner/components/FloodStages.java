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
import org.accrete.core.plan.FloodSize;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.plan.Table;

/** Lays out the stages of a {@link Flood} that handle every vertex. */
record FloodStages(ComponentsProblem problem) {
  private static final int CELL = 0;
  private static final int LABEL = 1;
  private static final int NEIGHBOUR = 2;
  private static final int VERTEX = 3;
  private static final List<String> NAMES = List.of("cell", "label", "neighbour", "vertex");

  /** Only for estimates. */
  private static final double LINKS_PER_CONTACT = 32;

  /** Where the labels are to lie. */
  enum Placement {
    /** Rules may look their vertices up. */
    BY_VERTEX,
    /** They are likely to be only scanned, as an answer is. */
    ANYWHERE
  }

  /** Grows cells along the index. */
  void flood(StageBuilder stage, Index index, Flood.Tables tables, FloodSize size) {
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
                Flood.sealsBesideIndex(problem)
                    ? temporary(tables.cells(), List.of()).by(Seal.Method.BESIDE_INDEX)
                    : temporary(tables.cells(), vertexColumns()),
                keyed(VERTEX, CELL),
                Merge.FIRST,
                new Route.Hashed(routedBy)),
            index.keys());
    stage.add(ContactFiltering.store(tables.contacts()), index.rows() / LINKS_PER_CONTACT);

    List<Binding> fact = into(keyed(VERTEX, CELL));
    pipe(
        stage,
        new Source.Centres(links.id(), links.key(), cells, size, fact),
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
  void groupByCell(StageBuilder stage, Flood flood, String members) {
    RelationStats cells = flood.cells();
    List<Integer> byCell = List.of(lastColumn());
    List<Long> hubs = cells.hubs(byCell);
    Route route =
        hubs.isEmpty() ? new Route.Hashed(byCell) : new Route.Sliced(byCell, hubs, vertexColumns());
    List<Integer> row = keyed(VERTEX, CELL);
    Store store = store(temporary(members, byCell), row, Merge.COLLECT, route);
    pipe(
        stage,
        flood.scan(stage, Optional.empty(), into(row)),
        List.of(new Step.Emit(stage.add(store, (double) cells.rows()), row)));
  }

  /**
   * Finds the best seed of each component, among the seeds in an index or else the vertices
   * themselves.
   */
  void findBestSeeds(
      StageBuilder stage, Flood flood, RelationStats contacts, Optional<Index> seeds, String best) {
    Optional<Relabelling> toComponents =
        Optional.of(new Relabelling(read(stage, contacts), Optional.empty()));

    int store =
        stage.add(
            store(
                temporary(best, List.of()),
                List.of(CELL, LABEL),
                problem.labels().merge(),
                new Route.Hashed(List.of(0))),
            flood.cellCount());
    List<Step> steps = new ArrayList<>();
    boolean hasLabels = seeds.filter(index -> index.columns().contains(lastColumn())).isPresent();
    seeds.ifPresent(index -> {
      stage.read(index.table(), index.stats().name());
      List<Binding> label = hasLabels ? List.of(new Binding(lastColumn(), LABEL)) : List.of();
      steps.add(new Step.Probe(index.table().id(), keyed(VERTEX), index.translate(label)));
    });
    int seed = hasLabels ? LABEL : VERTEX;
    steps.add(new Step.DropBeaten(CELL, seed, problem.labels().merge()));
    steps.add(new Step.Emit(store, List.of(CELL, seed)));
    pipe(stage, flood.scan(stage, toComponents, into(keyed(VERTEX, CELL))), steps);
  }

  /** Gives each vertex the best seed of its component. */
  void labelInPlace(
      StageBuilder stage,
      Flood flood,
      RelationStats contacts,
      RelationStats best,
      Optional<RelationStats> unlinked,
      Placement placement) {
    List<Source> sources = new ArrayList<>();
    if (best.rows() > 0) {
      Relabelling toLabels = new Relabelling(read(stage, contacts), read(stage, best));
      sources.add(flood.scan(stage, Optional.of(toLabels), into(keyed(VERTEX, LABEL))));
    }
    stream(
        stage,
        sources,
        unlinked,
        placement == Placement.ANYWHERE ? new Route.Anywhere() : flood.route(),
        flood.cells().rows());
  }

  /** Has the labels written straight from their sources, which must lie as the route says. */
  private void stream(
      StageBuilder stage,
      List<Source> sources,
      Optional<RelationStats> unlinked,
      Route route,
      long rows) {
    List<Integer> row = keyed(VERTEX, LABEL);
    List<Integer> key = route instanceof Route.Hashed ? vertexColumns() : List.of();
    Seal seal =
        new Seal(problem.labels().name(), key, problem.labels().role(), Optional.empty())
            .by(Seal.Method.STREAMED);
    List<Step> steps =
        List.of(
            new Step.Emit(stage.add(store(seal, row, Merge.COLLECT, route), (double) rows), row));
    sources.forEach(source -> pipe(stage, source, steps));
    unlinked
        .flatMap(each -> read(stage, each))
        .ifPresent(table -> pipe(stage, labelled(table, Optional.empty()), steps));
  }

  private Source labelled(long table, Optional<Long> labelsOfCells) {
    return new Source.Cells(
        table, Optional.empty(), Optional.empty(), labelsOfCells, into(keyed(VERTEX, LABEL)));
  }

  /** Makes a relation's one table an input and gives its id, unless it is empty. */
  private static Optional<Long> read(StageBuilder stage, RelationStats relation) {
    Optional<Table> table = relation.tables().stream().findFirst();
    table.ifPresent(each -> stage.read(each, relation.name()));
    return table.map(Table::id);
  }

  /** Rows that may lie anywhere are grouped by label, which is then stored once for each group. */
  private Store sortedLabels(Placement placement) {
    boolean stays = placement == Placement.ANYWHERE;
    List<Integer> key = stays ? List.of(lastColumn()) : vertexColumns();
    return store(
        new Seal(problem.labels().name(), key, problem.labels().role(), Optional.empty()),
        keyed(VERTEX, LABEL),
        Merge.COLLECT,
        stays ? new Route.Anywhere() : new Route.Hashed(key));
  }

  /** Gives each vertex the label of its cell. */
  void labelMembers(
      StageBuilder stage,
      RelationStats labelsOfCells,
      RelationStats members,
      Optional<RelationStats> unlinked,
      Placement placement) {
    Table byCell = members.tables().getFirst();
    stage.read(byCell, members.name());
    boolean lieTogether = byCell.route() instanceof Route.Hashed && isHashedByCell(labelsOfCells);
    if (lieTogether && placement == Placement.ANYWHERE) {
      List<Source> sources =
          read(stage, labelsOfCells)
              .map(table -> labelled(byCell.id(), Optional.of(table)))
              .stream()
              .toList();
      stream(stage, sources, unlinked, new Route.Anywhere(), members.rows());
      return;
    }
    List<Integer> row = keyed(VERTEX, LABEL);
    int labels = stage.add(sortedLabels(placement), (double) members.rows());
    List<Step> steps = new ArrayList<>();
    if (!lieTogether) {
      steps.add(exchangeToMeet(byCell, List.of(CELL)));
    }
    steps.add(new Step.Probe(byCell.id(), List.of(CELL), into(keyed(VERTEX))));
    steps.add(new Step.Emit(labels, row));
    stage.scan(labelsOfCells, into(List.of(CELL, LABEL))).forEach(scan -> pipe(stage, scan, steps));
    unlinked.ifPresent(each -> copy(stage, each, row, labels));
  }

  private static boolean isHashedByCell(RelationStats labelsOfCells) {
    List<Integer> cell = List.of(0);
    return labelsOfCells.rowSources().size() <= 1
        && labelsOfCells.rowSources().stream()
            .allMatch(source ->
                source instanceof RelationSource.OfTable(Table table, var columns, _)
                    && columns.equals(Lists.upTo(table.types().size()))
                    && table.key().equals(cell)
                    && table.route().equals(new Route.Hashed(cell)));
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
