package org.accrete.compiler.planner.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.logical.RelationNames;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Derivation;
import org.accrete.core.plan.Expression;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a finished relation, and what is known about them. They are those of its sources,
 * where they may repeat; so a relation that only selects and unites columns of others costs no
 * stage.
 */
public final class RelationStats {
  public static final String CACHED_PREFIX = "kept:";
  private static final int LONGEST_NAME = 80;

  /** Hashing balances partitions only if each gets about this many keys. */
  public static final int KEYS_PER_PARTITION = 16;

  private final String name;
  private final List<Type> types;
  private final List<RelationSource> rowSources;
  private final PlanningContext context;
  private final Statistics sketches;
  private final Map<Integer, Long> distinct = new HashMap<>();
  private @Nullable SkewEstimator skew;
  private @Nullable String identity;

  public RelationStats(
      String name,
      List<Type> types,
      List<? extends RelationSource> sources,
      PlanningContext context) {
    this.name = name;
    this.types = types;
    this.rowSources =
        sources.stream()
            .filter(source -> source.rows() > 0)
            .map(RelationSource.class::cast)
            .toList();
    this.context = context;
    this.sketches =
        this.rowSources.stream()
            .map(RelationSource::sketches)
            .reduce(Statistics.EMPTY, Statistics::plus);
  }

  public String name() {
    return name;
  }

  public List<Type> types() {
    return types;
  }

  public List<RelationSource> rowSources() {
    return rowSources;
  }

  /** With repeats; 0 only if the relation is empty. */
  public long rows() {
    return sketches.rows();
  }

  /** About how many different values the columns have together. */
  public double distinct(List<Integer> columns) {
    double combinations = 1;
    for (int column : columns) {
      combinations *= distinct.computeIfAbsent(column, sketches::distinct);
    }
    if (columns.size() > 1 && rows() > context.thresholds().largeRows()) {
      int finest =
          Collections.max(columns, Comparator.comparingDouble(each -> distinct(List.of(each))));
      combinations = skew().determines(finest, columns) ? distinct(List.of(finest)) : combinations;
    }
    return Math.max(1, Math.min((double) rows(), combinations));
  }

  /** The values of a column in a fair sample of the rows. */
  public long[] sampleOf(int column) {
    return skew().valuesOf(column);
  }

  /** Exact, if they are known. */
  public Optional<Statistics.ColumnBounds> bounds(int column) {
    return sketches.bounds().isEmpty()
        ? Optional.empty()
        : Optional.of(sketches.bounds().get(column));
  }

  /**
   * Of a relation that is symmetric in its last two columns: all but the sources that only mirror
   * others.
   */
  public RelationStats oneWay() {
    List<Integer> swapped = lastTwoSwapped();
    List<RelationSource> kept = new ArrayList<>();
    for (RelationSource source : rowSources) {
      if (!kept.contains(source) && !kept.contains(source.select(swapped))) {
        kept.add(source);
      }
    }
    return new RelationStats(RelationNames.helper(name, "one_way"), types, kept, context);
  }

  /** The same rows, with their last two columns swapped. */
  public RelationStats mirrored() {
    List<RelationSource> swapped =
        rowSources.stream().map(source -> source.select(lastTwoSwapped())).toList();
    return new RelationStats(RelationNames.helper(name, "mirrored"), types, swapped, context);
  }

  private List<Integer> lastTwoSwapped() {
    List<Integer> swapped = new ArrayList<>(Lists.upTo(types.size()));
    Collections.swap(swapped, types.size() - 2, types.size() - 1);
    return swapped;
  }

  /** True if two columns have the same values, and perhaps if they have nearly the same. */
  public boolean haveSameSketch(int column, int other) {
    List<byte[]> registers = sketches.sketches();
    return !registers.isEmpty() && Arrays.equals(registers.get(column), registers.get(other));
  }

  /** The hashes of the keys that are too large to leave to one partition. */
  public List<Long> hubs(List<Integer> key) {
    return hubs(key, 1);
  }

  /** Only those that are so many times as large as the smallest hub could be. */
  public List<Long> hubs(List<Integer> key, int times) {
    return skew().hubs(key, times);
  }

  /** The part of the rows whose key has one of these hashes. */
  public double shareOf(List<Integer> key, List<Long> hashes) {
    return skew().shareOf(key, hashes);
  }

  /** The columns, among the others, by which the rows of the key's hubs are best spread. */
  List<Integer> spread(List<Integer> key, List<Integer> others) {
    return skew().spread(key, others);
  }

  /** The share of the rows that a column's largest hub has, or 0 if it has none. */
  public double largestHubFraction(int column) {
    return skew().largestHubFraction(List.of(column));
  }

  /** The size of a typical row's group, which with skewed keys is far above the mean size. */
  public double typicalGroupSize(List<Integer> key) {
    return skew().typicalGroupSize(key);
  }

  /** The value that the sample shows most often in a column, unless it is a symbol. */
  public Optional<Expression.Constant> mostFrequent(int column) {
    Type type = types.get(column);
    return skew()
        .mostFrequent(column)
        .filter(_ -> type != Type.SYMBOL)
        .map(bits -> new Expression.Constant(bits, type));
  }

  public boolean spreadsEvenly(List<Integer> columns) {
    return hasManyValues(columns) && hubs(columns).isEmpty();
  }

  public boolean hasManyValues(List<Integer> columns) {
    return distinct(columns) >= (double) KEYS_PER_PARTITION * context.partitions();
  }

  /** Whether its indexes are the same for every query, and so are worth keeping. */
  public boolean isShared() {
    // Without a source, nothing would tell its indexes from those of any other empty relation.
    return !rowSources.isEmpty()
        && rowSources.stream()
            .allMatch(source ->
                source instanceof RelationSource.OfTable table && table.shared().isPresent());
  }

  /** The columns by which its rows can be looked up as they lie, if there are any. */
  public Optional<List<Integer>> storedKey() {
    if (rowSources.size() == 1
        && rowSources.getFirst() instanceof RelationSource.OfTable(Table table, var columns, _)
        && table.route().equals(new Route.Hashed(table.key()))
        && columns.containsAll(table.key())) {
      return Optional.of(Lists.positions(columns, table.key())).filter(key -> !key.isEmpty());
    }
    return Optional.empty();
  }

  /** The {@link #storedKey}, if it is proved to tell all rows apart. */
  public Optional<List<Integer>> uniqueKey() {
    return storedKey().filter(_ -> tables().getFirst().hasUniqueKey());
  }

  public List<Table> tables() {
    return Lists.ofKind(RelationSource.OfTable.class, rowSources).stream()
        .map(RelationSource.OfTable::table)
        .toList();
  }

  /** The stored relations that a shared relation is made of. */
  public List<Long> sources() {
    return Lists.ofKind(RelationSource.OfTable.class, rowSources).stream()
        .flatMap(source -> source.shared().orElseThrow().sources().stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** What its indexes are named after: for a shared relation, nothing that a program chose. */
  public String identity() {
    if (identity == null) {
      identity = isShared() ? sharedIdentity(rowSources) : name;
    }
    return identity;
  }

  /** Present if all its rows are those of stored relations that record their versions. */
  public Optional<Derivation.State> state() {
    List<RelationSource.OfTable> stored = Lists.ofKind(RelationSource.OfTable.class, rowSources);
    if (!isShared() || stored.stream().anyMatch(source -> source.segments().isEmpty())) {
      return Optional.empty();
    }
    List<String> series = new ArrayList<>();
    Map<Long, Long> versions = new TreeMap<>();
    for (RelationSource.OfTable source : stored) {
      Table last = source.segments().getLast();
      String whole =
          last.span()
              .map(span -> Long.toString(span.relation()))
              .orElse("view " + source.segments().getFirst().id());
      series.add(whole + "(" + Lists.commas(source.columns()) + ")");
      versions.putAll(Pieces.versionsOf(last));
    }
    // One relation may be read at two versions.
    return Optional.of(
            new Derivation.State(
                cachedName(series.stream().sorted().collect(joining("+"))),
                versions,
                Optional.empty()))
        .filter(_ ->
            stored.stream()
                .allMatch(source ->
                    versions
                        .entrySet()
                        .containsAll(Pieces.versionsOf(source.segments().getLast()).entrySet())));
  }

  /** If not, an index is built again after an append as quickly as it could be extended. */
  boolean isWorthFollowing() {
    return rows()
        > Math.min(context.thresholds().broadcastRows(), context.thresholds().largeRows());
  }

  /** Of a relation that has a {@link #state}: at least the rows that it lacked then. */
  List<RelationSource> since(Map<Long, Long> versions) {
    return Lists.ofKind(RelationSource.OfTable.class, rowSources).stream()
        .<RelationSource>flatMap(source -> source.since(versions).stream())
        .toList();
  }

  /** The identity of a relation that has just these shared tables. */
  public static String sharedIdentity(List<RelationSource> rowSources) {
    String structure =
        Lists.ofKind(RelationSource.OfTable.class, rowSources).stream()
            .map(source ->
                source.shared().orElseThrow().identity()
                    + "("
                    + Lists.commas(source.columns())
                    + ")")
            .sorted()
            .collect(joining("+"));
    return cachedName(structure);
  }

  private static String cachedName(String structure) {
    return CACHED_PREFIX
        + (structure.length() <= LONGEST_NAME
            ? structure
            : UUID.nameUUIDFromBytes(structure.getBytes(UTF_8)));
  }

  private SkewEstimator skew() {
    if (skew == null) {
      skew = new SkewEstimator(this, context);
    }
    return skew;
  }
}
