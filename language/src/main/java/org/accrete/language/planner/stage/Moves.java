package org.accrete.language.planner.stage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.language.plan.Expression.Register;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Source;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.clause.Atom;
import org.accrete.language.planner.clause.Clause;
import org.accrete.language.planner.clause.Goal;
import org.accrete.language.planner.clause.Lists;
import org.accrete.language.planner.extent.Extent;
import org.accrete.language.planner.extent.Index;
import org.accrete.language.planner.extent.Indexes;

/** The ways to start a draft and to take it one goal further, each with its estimated cost. */
public final class Moves {
  /** What it costs to put one row in an index, where reading a row costs 1. */
  private static final double BUILD = 8;

  /**
   * The same for an index that is kept. It serves later queries too, so it is preferred to a scan.
   */
  private static final double BUILD_KEPT = 0.5;

  /** What waiting for one more stage is worth. */
  private static final double STAGE = 20_000;

  /** A projection is worth an index of its own when each row stands for this many. */
  static final double MANY_REPEATS = 4;

  /** A probe reads an index widely if it asks for at least one key in this many. */
  private static final double WIDE = 32;

  /** A query that has already derived this fraction of a relation's rows is not a mere lookup. */
  private static final double HEAVY = 1024;

  /** Allows for large groups that a sample is too small to show. */
  private static final double SEARCH = 4;

  private static final double RANGE_LENGTH = 100;

  private final Map<String, Extent> extents;
  private final Indexes indexes;
  private final int partitions;

  /** Stands for the size of a recursive relation, which nothing tells in advance. */
  private final double growingRows;

  public Moves(Map<String, Extent> extents, Indexes indexes, int partitions) {
    this.extents = extents;
    this.indexes = indexes;
    this.partitions = partitions;
    growingRows = (double) extents.values().stream().mapToLong(Extent::rows).reduce(100, Math::max);
  }

  double growingRows() {
    return growingRows;
  }

  /** For a clause of finished relations. */
  public Estimate estimate(Clause clause) {
    Flow flow = best(clause).flow();
    return new Estimate(flow.rows(), flow.outlook());
  }

  /** Whether a recursive clause has to wait for an index of a large relation. */
  public boolean lacksLargeIndex(Clause clause, Goal.Match match) {
    return JoinOrder.cheapest(List.of(fired(clause, match, -1, match.atom().columns())), this)
        .indexes()
        .stream()
        .anyMatch(index -> !index.isBuilt() && index.extent().rows() > indexes.largeRows());
  }

  /** The goals after the place where such a clause is best cut in two, if there is one. */
  public Optional<List<Goal>> cut(Clause clause) {
    return best(clause).cuts().stream().findFirst();
  }

  /** For a clause that reads no growing relation. */
  Draft best(Clause clause) {
    List<Draft> starts = new ArrayList<>();
    for (Goal.Match match : Lists.ofKind(Goal.Match.class, clause.body())) {
      starts.addAll(scans(clause, match));
    }
    Draft nothing = new Draft(clause, Flow.of(1));
    nothing.startFromNothing();
    starts.add(nothing);
    return JoinOrder.cheapest(starts, this);
  }

  /** Starts from each new fact of a store with this route. */
  public Draft fired(Clause clause, Goal.Match match, int store, List<Integer> route) {
    Draft draft = new Draft(clause, Flow.of(growingRows));
    draft.startFrom(
        match, Optional.of(route), (_, bindings) -> List.of(new Source.Fired(store, bindings)));
    return draft;
  }

  public List<Draft> after(Draft draft) {
    List<Draft> next = new ArrayList<>();
    for (Goal goal : draft.remaining()) {
      switch (goal) {
        case Goal.Match match when !extents.containsKey(match.atom().relation()) ->
            next.add(meeting(draft, match));
        case Goal.Match(Atom atom) -> next.addAll(probes(draft, goal, atom));
        case Goal.Absent(Atom atom) when draft.isReady(goal) ->
            next.addAll(probes(draft, goal, atom));
        case Goal.Range range when draft.isReady(goal) -> next.add(enumeration(draft, range));
        default -> {}
      }
    }
    return next;
  }

  private List<Draft> scans(Clause clause, Goal.Match match) {
    Atom atom = match.atom();
    Extent extent = extentOf(atom);
    List<Draft> drafts = new ArrayList<>();
    for (Index index : indexes.available(extent)) {
      if (index.columns().containsAll(atom.columns())
          && !(index.table().route() instanceof Route.Everywhere)) {
        drafts.add(scan(clause, match, index, 0));
      }
    }
    Draft direct = new Draft(clause, start(atom, (double) extent.rows()));
    direct.startFrom(match, Optional.empty(), (stage, bindings) -> stage.scan(extent, bindings));
    drafts.add(direct);
    if (extent.isShared() && extent.distinct(atom.columns()) * MANY_REPEATS < extent.rows()) {
      Index projection = Indexes.hashed(extent, atom.columns(), atom.columns(), atom.columns());
      drafts.add(scan(clause, match, projection, buildCost(projection)));
    }
    if (extent.rows() > indexes.largeRows()) {
      for (Index grouped : Seeks.forSelfJoin(clause, match, extent, indexes.largeRows())) {
        drafts.add(scan(clause, match, grouped, buildCost(grouped)));
      }
    }
    return drafts;
  }

  private Draft scan(Clause clause, Goal.Match match, Index index, double buildCost) {
    Table table = index.table();
    boolean keysOnly =
        index.key().containsAll(match.atom().columns())
            && table.key().size() < table.types().size();
    double rows = keysOnly && !index.key().contains(-1) ? index.keys() : index.rows();
    Draft draft = new Draft(clause, start(match.atom(), rows).spend(buildCost));
    draft.use(index);
    if (match.atom().columns().containsAll(index.key())) {
      draft.comeInRunsOf(match.atom().at(index.key()));
    }
    draft.startFrom(
        match,
        table.route() instanceof Route.Hashed(List<Integer> key)
            ? Optional.of(index.inRelation(key))
            : Optional.empty(),
        (_, bindings) -> List.of(new Source.Scan(table.id(), keysOnly, index.translate(bindings))));
    return draft;
  }

  private Flow start(Atom atom, double rows) {
    Flow flow = Flow.of(rows);
    for (int column : atom.columns()) {
      flow = flow.reading(atom.at(column), extentOf(atom), column);
    }
    return flow;
  }

  private List<Draft> probes(Draft draft, Goal goal, Atom atom) {
    Extent extent = extentOf(atom);
    List<Integer> bound = atom.only(draft::isBound).columns();
    if (bound.isEmpty() && draft.joinsDone() == 0) {
      return List.of();
    }
    List<Draft> drafts = new ArrayList<>();
    for (Index index : indexes.available(extent)) {
      if (serves(index, goal, atom, bound)) {
        drafts.add(probe(draft, goal, atom, index, 0));
      }
    }
    Stream.concat(indexes.available(extent).stream(), draft.indexes().stream())
        .filter(index -> index.extent().equals(extent))
        .distinct()
        .forEach(index ->
            Seeks.seek(draft, goal, atom, index, partitions, indexes.thresholds())
                .ifPresent(drafts::add));
    List<Integer> located =
        draft
            .location()
            .filter(atom.variables()::containsAll)
            .map(atom::columnsOf)
            .orElse(List.of());
    for (Index index : indexes.conceivable(extent, atom.columns(), bound, located)) {
      drafts.add(probeUnbuilt(draft, goal, atom, index));
    }
    return drafts;
  }

  /**
   * An index counts at its full price if it would be read widely, or by a query that is far from
   * selective anyway: one scan adds little to such a query, and a build would add much.
   */
  private Draft probeUnbuilt(Draft before, Goal goal, Atom atom, Index index) {
    double rows = (double) index.extent().rows();
    boolean wide =
        goal instanceof Goal.Match
            && index.extent().isShared()
            && rows > indexes.largeRows()
            && extents.keySet().containsAll(before.clause().relationsRead())
            && (before.flow().rows() * WIDE >= index.keys()
                || indexes.derivedRows() * HEAVY >= rows);
    if (!wide) {
      return probe(before, goal, atom, index, buildCost(index));
    }
    if (before.joinsDone() < 2 || before.flow().rows() * BUILD > rows) {
      return probe(before, goal, atom, index, rows * BUILD + STAGE);
    }
    Draft cut = before.copy();
    cut.cutBefore(goal);
    return probe(cut, goal, atom, index, rows * (1 + Flow.PROBE) + before.flow().rows() * BUILD);
  }

  private static boolean serves(Index index, Goal goal, Atom atom, List<Integer> bound) {
    List<Integer> key = index.key();
    if (!bound.containsAll(key) || !index.columns().containsAll(atom.columns())) {
      return false;
    }
    Route route = index.table().route();
    if (key.containsAll(atom.columns())) {
      return !(route instanceof Route.Sliced);
    }
    boolean leavesHubsWhole =
        route instanceof Route.Hashed && !key.isEmpty() && !index.extent().hubs(key).isEmpty();
    return goal instanceof Goal.Match && !leavesHubsWhole;
  }

  private Draft probe(Draft before, Goal goal, Atom atom, Index index, double buildCost) {
    Draft draft = before.copy();
    draft.estimate(flow -> flow.spend(buildCost).spendOnEach(Flow.PROBE));
    draft.goTo(atom, index, partitions);
    double found = 1;
    for (int column : atom.columns()) {
      Register variable = atom.at(column);

      if (index.key().contains(column)) {
        found *=
            Math.min(1, index.extent().distinct(List.of(column)) / draft.flow().domain(variable));
      } else {
        draft.estimate(flow -> flow.reading(variable, index.extent(), column));
      }
    }
    if (goal instanceof Goal.Match match && !index.key().containsAll(atom.columns())) {
      double group = index.rows() / index.keys();
      // Reading a whole group to keep one row is quadratic, so the large groups set the price.
      boolean searches =
          before.joinsDone() > 0 && !index.key().containsAll(atom.only(before::isBound).columns());
      double fanOut =
          found
              * (searches
                  ? SEARCH * Math.max(group, index.extent().rowsBesideARow(index.key()))
                  : group);
      draft.estimate(flow -> flow.times(fanOut).spendOnEach(Flow.PROBE));
      draft.probe(match, index);
    } else {
      double passing = Math.min(Flow.PASSING, goal instanceof Goal.Match ? found : 1);
      draft.estimate(flow -> flow.times(passing));
      draft.check(goal, atom, index);
    }
    return draft;
  }

  /** Only estimates: the clause will be cut here, and each part planned by itself. */
  private Draft meeting(Draft before, Goal.Match match) {
    Draft draft = before.copy();
    Atom atom = match.atom();
    List<Integer> key = atom.only(draft::isBound).columns();
    double unbound = key.isEmpty() ? 1 : 1 - (double) key.size() / atom.columns().size();
    double fanOut = StrictMath.pow(growingRows, unbound * (key.isEmpty() ? 1 : 0.5));
    draft.estimate(flow -> flow.spendOnEach(BUILD).times(fanOut).spendOnEach(1));
    draft.meet(match, -1, key);
    return draft;
  }

  private static Draft enumeration(Draft before, Goal.Range range) {
    Draft draft = before.copy();
    draft.estimate(
        flow -> flow.times(RANGE_LENGTH).spendOnEach(1).withDomain(range.variable(), RANGE_LENGTH));
    draft.enumerate(range);
    return draft;
  }

  private double buildCost(Index index) {
    int copies = index.table().route() instanceof Route.Everywhere ? partitions : 1;
    double rows = (double) index.extent().rows();
    return index.extent().isShared() ? rows * BUILD_KEPT : rows * (BUILD + copies) + STAGE;
  }

  private Extent extentOf(Atom atom) {
    return Objects.requireNonNull(extents.get(atom.relation()));
  }
}
