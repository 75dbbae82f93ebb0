package org.accrete.compiler.planner.statistics;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;

/** The indexes that exist, those that the stage being planned will build, and those it could. */
public final class IndexCatalogue {
  private static final int PROBES_PER_COPY = 16;

  private final PlanningContext context;
  private final long derivedRows;
  private final Map<String, List<Index>> existing = new HashMap<>();
  private final Map<String, Index> requested = new LinkedHashMap<>();

  public IndexCatalogue(PlanningContext context) {
    this.context = context;
    derivedRows = derivedRows(context);
  }

  /** Those that are built or already requested, so cost nothing more. */
  public List<Index> available(RelationStats stats) {
    return existing.computeIfAbsent(stats.name(), _ -> find(stats));
  }

  public void request(Index index) {
    if (!index.isBuilt()) {
      requested.putIfAbsent(index.name(), index);
      existing.clear();
    }
  }

  public PlannerThresholds thresholds() {
    return context.thresholds();
  }

  /** From this size, building an index takes long enough to be worth avoiding. */
  public long largeRows() {
    return context.thresholds().largeRows();
  }

  /**
   * The most rows that the query has derived for any one relation, if that is many. It never falls,
   * or a plan could drop the table that led to it, and bring the previous plan back.
   */
  public long derivedRows() {
    return derivedRows;
  }

  private static long derivedRows(PlanningContext context) {
    long most =
        context.sealed().values().stream()
            .filter(table -> !table.isCached())
            .mapToLong(table -> table.statistics().rows())
            .reduce(context.mostDerivedRows(), Math::max);
    return most > context.thresholds().broadcastRows() ? most : 0;
  }

  public Collection<Index> requested() {
    return requested.values();
  }

  /**
   * The new indexes worth considering for a probe.
   *
   * @param located the columns by which the probing rows are already routed, if they are
   */
  public List<Index> candidates(
      RelationStats stats, List<Integer> columns, List<Integer> key, List<Integer> located) {
    List<Index> options = new ArrayList<>();
    if (isSmall(stats)) {
      options.add(Index.unbuilt(stats, columns, key, _ -> new Route.Everywhere()));
      return options;
    }
    if (key.isEmpty()) {
      return List.of(hashed(stats, columns, key, columns));
    }
    Optional<Index> sliced = sliced(stats, columns, key);
    if (sliced.isPresent()) {
      return List.of(sliced.get());
    }
    options.add(hashed(stats, columns, key, narrowest(stats, key)));
    if (!located.isEmpty() && key.containsAll(located) && stats.spreadsEvenly(located)) {
      options.add(hashed(stats, columns, key, located));
    }
    return options;
  }

  /**
   * The index of just these columns, built or not: hashed by the route if there is one, or copied.
   */
  public Index exactly(
      RelationStats stats,
      List<Integer> columns,
      List<Integer> key,
      Optional<List<Integer>> route) {
    Index wanted =
        route
            .map(some -> hashed(stats, columns, key, some))
            .orElseGet(() -> Index.unbuilt(stats, columns, key, _ -> new Route.Everywhere()));
    return available(stats).stream()
        .filter(index -> index.columns().equals(columns) && index.name().equals(wanted.name()))
        .findFirst()
        .orElse(wanted);
  }

  /** An index that spreads the rows of the key's hubs over all partitions, if it has any. */
  public static Optional<Index> sliced(
      RelationStats stats, List<Integer> columns, List<Integer> key) {
    List<Integer> others = columns.stream().filter(column -> !key.contains(column)).toList();
    if (others.isEmpty() || stats.hubs(key).isEmpty()) {
      return Optional.empty();
    }
    List<Integer> spread = stats.spread(key, others);
    return Optional.of(
        Index.unbuilt(
            stats,
            columns,
            key,
            in -> new Route.Sliced(in.apply(key), stats.hubs(key), in.apply(spread))));
  }

  /** As {@link #exactly}: copied if the relation is small, and otherwise hashed. */
  public Index copiedOrHashed(
      RelationStats stats, List<Integer> columns, List<Integer> key, List<Integer> route) {
    return exactly(stats, columns, key, Optional.of(route).filter(_ -> !isSmall(stats)));
  }

  /** Whether it would be copied to every partition for any probe. */
  public boolean isSmall(RelationStats stats) {
    return stats.rows() * (double) context.partitions() <= context.thresholds().broadcastRows();
  }

  public static Index hashed(
      RelationStats stats, List<Integer> columns, List<Integer> key, List<Integer> route) {
    return Index.unbuilt(stats, columns, key, in -> new Route.Hashed(in.apply(route)));
  }

  /**
   * A copy of the relation in every partition, if all the copies are few beside the rows that probe
   * them. Those then need no exchange.
   */
  public Optional<Index> broadcast(
      RelationStats stats, List<Integer> columns, List<Integer> key, double probingRows) {
    double copies = stats.rows() * (double) context.partitions();
    return copies > context.thresholds().broadcastRows() && copies * PROBES_PER_COPY <= probingRows
        ? Optional.of(Index.unbuilt(stats, columns, key, _ -> new Route.Everywhere()))
        : Optional.empty();
  }

  /** Routing by one column of a key lets more joins find their rows in the same partition. */
  private static List<Integer> narrowest(RelationStats stats, List<Integer> key) {
    return key.stream()
        .map(column -> List.of(column))
        .filter(stats::spreadsEvenly)
        .max(Comparator.comparingDouble(stats::distinct))
        .orElse(key);
  }

  private List<Index> find(RelationStats stats) {
    List<Index> found = findWhole(stats);
    for (Index extended : findOfEarlierStates(stats)) {
      if (found.stream()
          .noneMatch(index ->
              index.key().equals(extended.key())
                  && index.columns().containsAll(extended.columns()))) {

        found.add(extended);
      }
    }
    String identity = stats.identity();
    for (Index index : requested.values()) {
      if (index.base().isEmpty() && index.stats().identity().equals(identity)) {
        found.add(new Index(stats, index.columns(), index.table()));
      }
    }
    return found;
  }

  /** Those that have followed the appends, and those that lack only a few appended rows. */
  private List<Index> findOfEarlierStates(RelationStats stats) {
    List<Index> found = new ArrayList<>();
    Optional<Derivation.State> now = stats.state();
    for (Pieces pieces : now.map(state -> Pieces.within(state, context)).orElse(List.of())) {
      var made = (Derivation.ByIndexing) pieces.tables().getFirst().derivation().orElseThrow();
      long added = stats.since(pieces.versions()).stream().mapToLong(RelationSource::rows).sum();
      // An index of some columns may have far fewer rows than its relation.
      double share =
          (double) Table.union(pieces.tables()).statistics().rows()
              / Math.max(1, stats.rows() - added);
      List<Table> kept =
          pieces.kept((long) Math.ceil(added * Math.min(1, share)), context.thresholds());
      if (added == 0) {
        found.add(new Index(stats, made.columns(), Table.union(pieces.tables())));
      } else if (!kept.isEmpty()) {
        found.add(Index.extending(new Index.Base(pieces, kept), stats, made.columns()));
      }
    }
    return found;
  }

  private List<Index> findWhole(RelationStats stats) {
    List<Index> found = new ArrayList<>();
    if (stats.rowSources().size() == 1
        && stats.rowSources().getFirst() instanceof RelationSource.OfTable source) {
      Table table = source.table();
      List<Integer> columns = Lists.positions(source.columns(), Lists.upTo(table.types().size()));
      if (table.route() instanceof Route.Hashed || table.route() instanceof Route.Sliced) {
        found.add(new Index(stats, columns, table));
      }
    }
    String identity = stats.identity();
    Map<String, Index> byName = new TreeMap<>();
    context
        .sealed()
        .forEach((name, table) -> {
          if (table.derivation().orElse(null) instanceof Derivation.ByIndexing made
              && made.relation().equals(identity)) {
            byName.put(name, new Index(stats, made.columns(), table));
          }
        });
    found.addAll(byName.values());
    return found;
  }
}
