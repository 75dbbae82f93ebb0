package org.accrete.language.planner.extent;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Table;
import org.accrete.language.planner.Situation;
import org.accrete.language.planner.Thresholds;
import org.accrete.language.planner.clause.Lists;

/** The indexes that exist, those that the stage being planned will build, and those it could. */
public final class Indexes {
  private final Situation situation;
  private final long derivedRows;
  private final Map<String, List<Index>> existing = new HashMap<>();
  private final Map<String, Index> requested = new LinkedHashMap<>();

  public Indexes(Situation situation) {
    this.situation = situation;
    derivedRows = derivedRows(situation);
  }

  /** Those that are built or already requested, so cost nothing more. */
  public List<Index> available(Extent extent) {
    return existing.computeIfAbsent(extent.name(), _ -> find(extent));
  }

  public void request(Index index) {
    if (!index.isBuilt()) {
      requested.putIfAbsent(index.name(), index);
      existing.clear();
    }
  }

  public Thresholds thresholds() {
    return situation.thresholds();
  }

  /** From this size, building an index takes long enough to be worth avoiding. */
  public long largeRows() {
    return situation.thresholds().largeRows();
  }

  /** The most rows that the query has derived for any one relation, if that is many. */
  public long derivedRows() {
    return derivedRows;
  }

  private static long derivedRows(Situation situation) {
    return situation.sealed().entrySet().stream()
        .filter(table -> !table.getKey().startsWith(Extent.KEPT))
        .mapToLong(table -> table.getValue().statistics().rows())
        .filter(rows -> rows > situation.thresholds().copiedRows())
        .max()
        .orElse(0);
  }

  public Collection<Index> requested() {
    return requested.values();
  }

  /**
   * The new indexes worth considering for a probe.
   *
   * @param located the columns by which the probing rows are already routed, if they are
   */
  public List<Index> conceivable(
      Extent extent, List<Integer> columns, List<Integer> key, List<Integer> located) {
    List<Index> options = new ArrayList<>();
    if (extent.rows() * (double) situation.partitions() <= situation.thresholds().copiedRows()) {
      options.add(Index.unbuilt(extent, columns, key, _ -> new Route.Everywhere()));
      return options;
    }
    if (key.isEmpty()) {
      return List.of(hashed(extent, columns, key, columns));
    }
    List<Integer> others = columns.stream().filter(column -> !key.contains(column)).toList();
    if (!others.isEmpty() && !extent.hubs(key).isEmpty()) {
      List<Integer> spread = extent.spread(key, others);
      return List.of(
          Index.unbuilt(
              extent,
              columns,
              key,
              in -> new Route.Sliced(in.apply(key), extent.hubs(key), in.apply(spread))));
    }
    options.add(hashed(extent, columns, key, narrowest(extent, key)));
    if (!located.isEmpty() && key.containsAll(located) && extent.spreadsEvenly(located)) {
      options.add(hashed(extent, columns, key, located));
    }
    return options;
  }

  public static Index hashed(
      Extent extent, List<Integer> columns, List<Integer> key, List<Integer> route) {
    return Index.unbuilt(extent, columns, key, in -> new Route.Hashed(in.apply(route)));
  }

  /** Routing by one column of a key lets more joins find their rows in the same partition. */
  private static List<Integer> narrowest(Extent extent, List<Integer> key) {
    return key.stream()
        .map(column -> List.of(column))
        .filter(extent::spreadsEvenly)
        .max(Comparator.comparingDouble(extent::distinct))
        .orElse(key);
  }

  private List<Index> find(Extent extent) {
    List<Index> found = new ArrayList<>();
    if (extent.feeds().size() == 1 && extent.feeds().getFirst() instanceof Feed.OfTable feed) {
      Table table = feed.table();
      List<Integer> columns = Lists.positions(feed.columns(), Lists.upTo(table.types().size()));
      if (table.route() instanceof Route.Hashed || table.route() instanceof Route.Sliced) {
        found.add(new Index(extent, columns, table));
      }
    }
    String identity = extent.identity();
    situation.sealed().keySet().stream()
        .filter(name -> name.startsWith(identity))
        .sorted()
        .forEach(name ->
            Index.columnsIn(name, identity)
                .map(columns -> new Index(extent, columns, situation.table(name)))
                .ifPresent(found::add));
    requested.forEach((name, index) -> {
      if (Index.owner(name).equals(identity)) {
        found.add(new Index(extent, index.columns(), index.table()));
      }
    });
    return found;
  }
}
