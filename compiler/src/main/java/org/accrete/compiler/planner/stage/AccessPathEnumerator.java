package org.accrete.compiler.planner.stage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.accrete.compiler.planner.analysis.SampledSelectivity;
import org.accrete.compiler.planner.context.Heuristics;
import org.accrete.compiler.planner.logical.Atom;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Definition;
import org.accrete.compiler.planner.logical.Goal;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.statistics.Index;
import org.accrete.compiler.planner.statistics.IndexCatalogue;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Expression.Register;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;

/**
 * The ways to start a partial plan and to take it one goal further, each with its estimated cost.
 */
public final class AccessPathEnumerator {
  /** What it costs to put one row in an index, where reading a row costs 1. */
  static final double BUILD_COST = 8;

  /**
   * The same for an index that is kept. It serves later queries too, so it is preferred to a scan.
   */
  private static final double CACHED_BUILD_COST = 0.5;

  /** What waiting for one more stage is worth. */
  private static final double STAGE_COST = 20_000;

  /** A projection is worth an index of its own when each row stands for this many. */
  static final double MANY_REPEATS = 4;

  /** A probe reads an index widely if it asks for at least one key in this many. */
  private static final double WIDE_PROBE_RATIO = 32;

  /** The same for keys that each have more rows than this, as snapshots do. */
  private static final double COARSE_KEY_RATIO = 1024;

  /** A query that has already derived this fraction of a relation's rows is not a mere lookup. */
  private static final double HEAVY_QUERY_RATIO = 1024;

  /** Allows for large groups that a sample is too small to show. */
  private static final double GROUP_SIZE_MARGIN = 4;

  private static final double NEIGHBOURING_KEYS = 2;

  private static final double LEAST_SHARE_NOT_IN = 1.0 / 16;

  private final Map<String, RelationStats> relations;
  private final IndexCatalogue indexes;
  private final int partitions;
  private final int clauses;

  /** Stands for the size of a recursive relation, which nothing tells in advance. */
  private final double growingRows;

  private GrowingSizes growing = GrowingSizes.UNKNOWN;

  private final Map<Clause, Map<Goal, Optional<Double>>> selectivities = new HashMap<>();

  /** For a group of so many clauses. */
  public AccessPathEnumerator(
      Map<String, RelationStats> relations, IndexCatalogue indexes, int partitions, int clauses) {
    this.clauses = clauses;
    this.relations = relations;
    this.indexes = indexes;
    this.partitions = partitions;
    growingRows =
        (double) relations.values().stream().mapToLong(RelationStats::rows).reduce(100, Math::max);
  }

  /** The same, knowing what can be estimated of the recursion that it is to plan. */
  AccessPathEnumerator forRecursion(List<Definition> group, Map<String, Long> observedRows) {
    AccessPathEnumerator informed =
        new AccessPathEnumerator(relations, indexes, partitions, clauses);
    informed.growing = new GrowingSizes(group, relations, growingRows, observedRows);
    return informed;
  }

  private Function<Goal, Optional<Double>> selectivityIn(Clause clause) {

    Map<Goal, Optional<Double>> known = selectivities.computeIfAbsent(clause, _ -> new HashMap<>());
    return goal ->
        known.computeIfAbsent(
            goal,
            _ ->
                SampledSelectivity.of(
                    goal, clause.body(), name -> Optional.ofNullable(relations.get(name))));
  }

  int clauses() {
    return clauses;
  }

  double growingRows() {
    return growingRows;
  }

  /** For a clause of finished relations. */
  public ClauseEstimate estimate(Clause clause) {
    CostEstimate cost = best(clause).estimate();
    return new ClauseEstimate(cost.rows(), cost.totalCost());
  }

  /** The goals after the place where such a clause is best cut in two, if there is one. */
  public Optional<List<Goal>> cut(Clause clause) {
    return best(clause).cuts().stream().findFirst();
  }

  /** For a clause that reads no growing relation. */
  PartialPlan best(Clause clause) {
    List<PartialPlan> starts = new ArrayList<>(scans(clause));
    PartialPlan nothing = new PartialPlan(clause, CostEstimate.of(1), selectivityIn(clause));
    nothing.startFromNothing();
    starts.add(nothing);
    return JoinOrder.cheapest(starts, this);
  }

  /** Every way to start such a clause by scanning one of its atoms. */
  List<PartialPlan> scans(Clause clause) {
    return Lists.ofKind(Goal.Match.class, clause.body()).stream()
        .map(match ->
            new ScanEnumerator(
                clause,
                match,
                statsOf(match.atom()),
                indexes,
                this::buildCost,
                selectivityIn(clause)))
        .flatMap(scans -> scans.all().stream())
        .toList();
  }

  /** For a clause that is fired by whichever of these growing atoms is best. */
  PartialPlan bestFrom(Clause clause, List<Goal.Match> starts) {
    return JoinOrder.cheapest(
        starts.stream().map(match -> fired(clause, match, -1, List.of())).toList(), this);
  }

  /** Starts from each new fact of a store with this route. */
  public PartialPlan fired(Clause clause, Goal.Match match, int store, List<Integer> route) {
    Atom atom = match.atom();
    CostEstimate start =
        growing.knows(atom.relation())
            ? withDomains(CostEstimate.of(growing.rows(atom.relation())), atom)
            : CostEstimate.of(growingRows);
    PartialPlan partial = new PartialPlan(clause, start);
    partial.startFrom(
        match, Optional.of(route), (_, bindings) -> List.of(new Source.Fired(store, bindings)));
    return partial;
  }

  public List<PartialPlan> extensionsOf(PartialPlan partial, List<Goal> goals) {
    List<PartialPlan> next = new ArrayList<>();
    List<Goal> open = goals;
    for (Intersection intersection : Intersection.worthwhile(partial, relations, indexes)) {
      next.add(intersect(partial, intersection));
      open = Lists.without(open, intersection.tooLongToJoin());
    }
    Optional<PartialPlan> stored =
        isLinearAndEstimated(partial.clause())
            ? EarlyDeduplication.of(partial, indexes.thresholds())
            : Optional.empty();
    for (Goal goal : open) {
      switch (goal) {
        case Goal.Match match when !relations.containsKey(match.atom().relation()) ->
            next.add(joinGrowing(partial, match));
        case Goal.Match(Atom atom) -> {
          next.addAll(probes(partial, goal, atom));
          stored.ifPresent(each -> next.addAll(probes(each.cutBefore(goal), goal, atom)));
        }
        case Goal.Absent(Atom atom) when partial.isReady(goal) ->
            next.addAll(probes(partial, goal, atom));
        case Goal.Range range when partial.isReady(goal) -> next.add(enumeration(partial, range));
        case Goal.Subquery subquery when partial.isReady(goal) ->
            next.add(new SubqueryPlanner(relations, indexes, partitions).extend(partial, subquery));
        default -> {}
      }
    }
    return next;
  }

  /** An atom with further columns is then joined as usual, on a key that holds the new variable. */
  private PartialPlan intersect(PartialPlan before, Intersection intersection) {
    PartialPlan partial = intersection.extend(before, partitions, this::buildCost);
    for (Goal.Match match : intersection.atomsWithMoreColumns()) {
      Atom atom = match.atom();
      List<Integer> key = atom.only(partial::isBound).columns();
      Index index = indexes.copiedOrHashed(statsOf(atom), atom.columns(), key, key);
      partial = probe(partial, match, atom, index, index.isBuilt() ? 0 : buildCost(index));
    }
    return partial;
  }

  /** Whether it reads at most one growing relation, and that has an estimate of its own. */
  private boolean isLinearAndEstimated(Clause clause) {
    List<String> unfinished =
        Lists.without(clause.atoms().stream().map(Atom::relation).toList(), relations.keySet());
    return unfinished.size() <= 1 && unfinished.stream().allMatch(growing::knows);
  }

  private List<PartialPlan> probes(PartialPlan partial, Goal goal, Atom atom) {
    RelationStats stats = statsOf(atom);
    List<Integer> bound = atom.only(partial::isBound).columns();
    if (bound.isEmpty() && partial.joinsDone() == 0) {
      return List.of();
    }
    List<PartialPlan> partials = new ArrayList<>();
    for (Index index : indexes.available(stats)) {
      if (serves(index, goal, atom, bound)) {
        partials.add(probe(partial, goal, atom, index, 0));
      } else if (goal instanceof Goal.Match match) {
        probeAndFetch(partial, match, index).ifPresent(partials::add);
      }
    }
    Stream.concat(indexes.available(stats).stream(), partial.indexes().stream())
        .filter(index -> index.stats().equals(stats) && bound.size() > index.key().size())
        .distinct()
        .forEach(index ->
            GroupLocalJoin.seek(partial, goal, atom, index, partitions, indexes.thresholds())
                .ifPresent(partials::add));
    List<Integer> located =
        partial
            .location()
            .filter(atom.variables()::containsAll)
            .map(atom::columnsOf)
            .orElse(List.of());
    for (Index index : indexes.candidates(stats, atom.columns(), bound, located)) {
      partials.addAll(probesOfUnbuilt(partial, goal, atom, index));
    }
    // Only the size of a scan is known well enough to be staked against the copies. That of an
    // index still is while its rows have not left their partition.
    boolean inPlace = !partial.runs().isEmpty();
    double probing =
        Math.min(
            partial.estimate().rows(),
            inPlace ? partial.indexes().getFirst().rows() : Double.MAX_VALUE);
    if ((partial.joinsDone() == 1 || inPlace)
        && relations.keySet().containsAll(partial.clause().relationsRead())) {
      indexes
          .broadcast(stats, atom.columns(), bound, probing)
          .ifPresent(index ->
              partials.add(
                  probe(
                      partial,
                      goal,
                      atom,
                      index,
                      stats.rows() * BUILD_COST * partitions + STAGE_COST)));
    }
    return partials;
  }

  /**
   * Finds rows by an index that lacks some of their columns, and fetches those by the relation's
   * unique key. That spares a scan or a second index. A lookup or a recursion is better served by
   * an index with all the columns, which later queries find too.
   */
  private Optional<PartialPlan> probeAndFetch(PartialPlan before, Goal.Match match, Index index) {
    Atom atom = match.atom();
    Atom found = atom.onlyColumns(index.columns()::contains);
    List<Integer> key = index.stats().uniqueKey().orElse(List.of());
    List<Integer> bound = atom.only(before::isBound).columns();
    if (bound.containsAll(key)
        || !found.columns().containsAll(key)
        || index.key().isEmpty()
        || !serves(index, match, found, bound)
        || before.estimate().rows() <= indexes.thresholds().requiredRatio(Heuristics.LOOKUP_KEYS)
        || !relations.keySet().containsAll(before.clause().relationsRead())) {
      return Optional.empty();
    }
    Atom rest =
        atom.onlyColumns(column -> key.contains(column) || !index.columns().contains(column));
    return indexes.available(index.stats()).stream()
        .filter(stored -> stored.key().equals(key) && serves(stored, match, rest, key))
        .findFirst()
        .map(stored -> {
          PartialPlan keys = probe(before, new Goal.Match(found), found, index, 0);
          PartialPlan rows = probe(keys, new Goal.Match(rest), rest, stored, 0);
          rows.tested(match);
          return rows;
        });
  }

  /**
   * An index counts at its full price if it would be read widely, or by a query that is far from
   * selective anyway: one scan adds little to such a query, and a build would add much. So the
   * clause may be cut, to scan the relation against the rows so far, or to index only the rows that
   * pass its own tests.
   */
  private List<PartialPlan> probesOfUnbuilt(PartialPlan before, Goal goal, Atom atom, Index index) {
    double rows = (double) index.stats().rows();
    double probing = before.estimate().rows();
    if (!relations.keySet().containsAll(before.clause().relationsRead())) {
      return List.of(probe(before, goal, atom, index, buildCost(index)));
    }
    boolean wide =
        index.stats().isShared()
            && rows > indexes.largeRows()
            && (probing
                        * (rows > COARSE_KEY_RATIO * index.keys()
                            ? COARSE_KEY_RATIO
                            : WIDE_PROBE_RATIO)
                    >= index.keys()
                || indexes.derivedRows() * HEAVY_QUERY_RATIO >= rows
                || (probing > Heuristics.LOOKUP_KEYS && isIndexedOtherwise(index.stats())));
    if (!wide) {
      return List.of(probe(before, goal, atom, index, buildCost(index) + waitFor(index)));
    }
    List<PartialPlan> ways = new ArrayList<>();
    ways.add(probe(before, goal, atom, index, rows * BUILD_COST + STAGE_COST));
    if (probing * BUILD_COST <= rows
        && before.joinsDone() > 0
        && (goal instanceof Goal.Absent
            || before.clause().prefix("", before.remaining()).projected().isEmpty())) {
      ways.add(
          probe(
              before.cutBefore(goal),
              goal,
              atom,
              index,
              rows * (1 + CostEstimate.PROBE) + probing * BUILD_COST));
    }
    List<Goal> tests =
        before.remaining().stream()
            .filter(
                each -> each instanceof Goal.Test && atom.variables().containsAll(each.variables()))
            .toList();
    double share =
        tests.stream()
            .mapToDouble(test -> selectivityIn(before.clause()).apply(test).orElse(1.0))
            .reduce(1, (a, b) -> a * b);
    if (goal instanceof Goal.Match
        && before.joinsDone() > 0
        && share < Heuristics.DEFAULT_SELECTIVITY) {
      ways.add(
          probe(
              before.cutOff(Lists.plus(tests, goal)),
              goal,
              atom,
              index,
              rows * (1 + share * BUILD_COST) + STAGE_COST));
    }
    return ways;
  }

  /**
   * A small table takes no time to index, but the stage that does it takes as long as a large scan.
   * An index that is kept is worth that wait, unless it only spares the exchange to a stored key.
   */
  private double waitFor(Index index) {
    boolean onlyCopies = index.stats().storedKey().equals(Optional.of(index.key()));
    return index.stats().isShared() && !onlyCopies ? 0 : (double) indexes.largeRows();
  }

  private boolean isIndexedOtherwise(RelationStats stats) {
    return indexes.available(stats).stream()
        .anyMatch(other -> !other.key().isEmpty() || !stats.tables().contains(other.table()));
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
    // A stored layout was chosen by another sample, in which a marginal hub may not have shown.
    int margin = index.table().span().isPresent() ? 2 : 1;
    boolean leavesHubsWhole =
        route instanceof Route.Hashed
            && !key.isEmpty()
            && !index.stats().hubs(key, margin).isEmpty();
    return goal instanceof Goal.Match && !leavesHubsWhole;
  }

  private PartialPlan probe(
      PartialPlan before, Goal goal, Atom atom, Index index, double buildCost) {
    PartialPlan partial = before.copy();
    partial.updateEstimate(cost -> cost.addCost(buildCost).addCostPerRow(CostEstimate.PROBE));
    boolean isCostly =
        index.table().route() instanceof Route.Everywhere
            ? index.rows() > indexes.thresholds().broadcastRows()
            : !before.location().equals(Optional.of(atom.at(index.key())));
    double inRange =
        goal instanceof Goal.Match && before.joinsDone() == 1 && isCostly
            ? RangeFilter.apply(partial, atom, relations, indexes.thresholds())
            : 1;
    partial.routeTo(atom, index, partitions);
    // The estimates below already leave out the rows that were out of range.
    partial.updateEstimate(cost -> cost.times(1 / inRange));
    double found = 1;
    for (int column : atom.columns()) {
      Register variable = atom.at(column);

      if (index.key().contains(column)) {
        double values = index.stats().distinct(List.of(column));
        if (values < partial.estimate().domain(variable)) {
          found *= values / partial.estimate().domain(variable);
          if (goal instanceof Goal.Match) {
            // Otherwise the next atom with these values would seem to be as selective again.
            partial.updateEstimate(cost -> cost.withDomain(variable, values));
          }
        }
      } else {
        partial.updateEstimate(cost -> cost.reading(variable, index.stats(), column));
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
                  ? GROUP_SIZE_MARGIN * Math.max(group, index.stats().typicalGroupSize(index.key()))
                  : group);
      partial.updateEstimate(cost -> cost.times(fanOut).addCostPerRow(CostEstimate.PROBE));
      partial.probe(match, index);
    } else {
      double passing =
          Math.min(
              Heuristics.DEFAULT_SELECTIVITY,
              goal instanceof Goal.Match ? found : shareNotIn(index, before));
      partial.updateEstimate(cost -> cost.times(passing));
      partial.check(goal, atom, index);
    }
    return partial;
  }

  /** A relation that is negated is taken to lie within a scanned one, if that has as many rows. */
  private static double shareNotIn(Index negated, PartialPlan before) {
    double share = 1 - negated.rows() / before.estimate().rows();
    return before.joinsDone() == 1 && share >= 0 ? Math.max(share, LEAST_SHARE_NOT_IN) : 1;
  }

  /** Only estimates: the clause will be cut here, and each part planned by itself. */
  private PartialPlan joinGrowing(PartialPlan before, Goal.Match match) {
    PartialPlan partial = before.copy();
    Atom atom = match.atom();
    List<Integer> key = atom.only(partial::isBound).columns();
    double rows = growing.rows(atom.relation());
    double keys = 1;
    for (int column : key) {
      keys *=
          Math.max(
              growing.domain(atom.relation(), column), before.estimate().domain(atom.at(column)));
    }
    // Columns are seldom independent, so a wide key is not trusted to find fewer than one row.
    double fanOut =
        Math.max(rows / keys, key.equals(atom.columns()) ? Heuristics.DEFAULT_SELECTIVITY : 1);
    double imbalance = before.estimate().imbalance(atom.at(key), partitions);
    partial.updateEstimate(cost ->
        withDomains(
            cost.addCostPerRow(BUILD_COST * imbalance)
                .addCost(rows * BUILD_COST)
                .times(fanOut)
                .addCostPerRow(1),
            atom));
    partial.probeStore(match, -1, key);
    return partial;
  }

  private CostEstimate withDomains(CostEstimate cost, Atom atom) {
    CostEstimate known = cost;
    for (int column : atom.columns()) {
      known =
          known.withDomain(
              atom.at(column),
              Math.max(known.domain(atom.at(column)), growing.domain(atom.relation(), column)));
    }
    return known;
  }

  private static PartialPlan enumeration(PartialPlan before, Goal.Range range) {
    PartialPlan partial = before.copy();
    double length = lengthOf(range, before);
    partial.updateEstimate(cost ->
        cost.times(length)
            .addCostPerRow(1)
            .withDomain(
                range.variable(), Math.max(length, cost.domain(range.bounds().getFirst()))));
    partial.enumerate(range);
    return partial;
  }

  /**
   * A range that starts anew for each row and gives keys to look up, as the cells of a grid do, is
   * short.
   */
  private static double lengthOf(Goal.Range range, PartialPlan before) {
    Map<Register, Long> constants = new HashMap<>();
    for (Goal goal : before.clause().body()) {
      if (goal instanceof Goal.Define(Register variable, Expression.Constant(long bits, Type type))
          && type == Type.NUMBER) {
        constants.put(variable, bits);
      }
    }
    Long from = constants.get(range.bounds().getFirst());
    Long to = constants.get(range.bounds().get(1));
    if (from != null && to != null && range.bounds().size() == 2) {
      return Math.clamp(Math.abs((double) to - (double) from), 1, Heuristics.DEFAULT_RANGE_LENGTH);
    }
    boolean givesKeys =
        before.remaining().stream()
            .anyMatch(
                goal -> goal instanceof Goal.Match && goal.binds().contains(range.variable()));
    return from == null && givesKeys ? NEIGHBOURING_KEYS : Heuristics.DEFAULT_RANGE_LENGTH;
  }

  private double buildCost(Index index) {
    int copies = index.table().route() instanceof Route.Everywhere ? partitions : 1;
    double rows = (double) index.stats().rows();
    return index.stats().isShared()
        ? rows * CACHED_BUILD_COST
        : rows * (BUILD_COST + copies) + STAGE_COST;
  }

  RelationStats statsOf(Atom atom) {
    return Objects.requireNonNull(relations.get(atom.relation()));
  }
}
