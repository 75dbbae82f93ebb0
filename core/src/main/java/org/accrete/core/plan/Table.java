package org.accrete.core.plan;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.RetiredTags;
import org.accrete.core.wire.Tag;

/**
 * Immutable rows on disk, as the planner sees them: input, an index, or what a stage sealed.
 *
 * <p>A stored relation is a few tables, its <i>segments</i>, which its versions share. Plans read
 * their {@link #union}. A partition has a run of each, and two runs may hold the same row.
 *
 * @param id never used again, so it also names these very runs
 * @param key the columns by which a partition can be probed; empty for a load's blocks
 * @param derivation how a stage made it. It means nothing once the table belongs to a data set or
 *     an answer, which outlive the build that wrote it.
 * @param span present if it is a segment of a stored relation
 * @param united the ids of the tables of which it is the union, if it is one
 * @param inRuns false for a table of format 4 or earlier, whose files can only be scanned, and may
 *     hold -0.0
 */
@RetiredTags(7)
public record Table(
    @Tag(1) long id,
    @Tag(2) List<Type> types,
    @Tag(3) Route route,
    @Tag(4) List<Integer> key,
    @Tag(5) Statistics statistics,
    @Tag(value = 6, buildSpecific = true) Optional<Derivation> derivation,
    @Tag(8) Optional<Span> span,
    @Tag(9) List<Long> united,
    @Tag(10) boolean inRuns) {

  /**
   * The rows that a stored relation gained in a range of its data set's versions, both ends
   * included. Compaction gives rows new tables, and joins their spans.
   *
   * @param relation the id of the relation's first table, which names it until it is replaced
   */
  public record Span(@Tag(1) long relation, @Tag(2) long firstVersion, @Tag(3) long lastVersion) {
    private static final long FIRST_PENDING = 1L << 62;

    /**
     * The version of what this query of a refresh has derived, until the refresh commits. It is
     * later than every real version, so nothing that is cached of such rows can serve another
     * query.
     */
    public static long pendingVersion(long query) {
      return FIRST_PENDING + query;
    }

    public static boolean isPending(long version) {
      return version >= FIRST_PENDING;
    }

    /** From the start of this span to the end of a later one. */
    public Span through(Span later) {
      return new Span(relation, firstVersion, later.lastVersion);
    }
  }

  /** A table that no stage made. */
  public Table(long id, List<Type> types, Route route, List<Integer> key, Statistics statistics) {
    this(id, types, route, key, statistics, Optional.empty(), Optional.empty(), List.of(), true);
  }

  /** The table that a store becomes when it is sealed. */
  public static Table sealed(long id, Store store, Statistics statistics) {
    Seal seal = store.seal().orElseThrow();
    Table table = new Table(id, store.sealedTypes(), store.route(), seal.key(), statistics);
    return (seal.window().isPresent() ? table.asLoaded() : table).madeBy(seal.derivation());
  }

  /**
   * Several tables read as one, oldest first. It has their layout if they all have the same. Its id
   * is negative, and names it only within plans: the catalogue knows its {@link #segments}.
   */
  public static Table union(List<Table> tables) {
    Table first = tables.getFirst();
    if (tables.size() == 1) {
      return first;
    }
    List<Long> ids = segmentsOf(tables);
    long hash = ids.stream().reduce(Hashing.SEED, Hashing::extend);
    Table union =
        new Table(
            Long.MIN_VALUE + (hash >>> 2),
            first.types,
            first.route,
            first.key,
            tables.reversed().stream()
                .map(Table::statistics)
                .reduce(Statistics::plus)
                .orElseThrow(),
            Optional.empty(),
            Optional.empty(),
            ids,
            tables.stream().allMatch(Table::inRuns));
    return !first.key.isEmpty() && tables.stream().allMatch(first::hasLayoutOf)
        ? union
        : union.asLoaded();
  }

  /** The ids under which the catalogue lists its runs, oldest first. */
  public List<Long> segments() {
    return united.isEmpty() ? List.of(id) : united;
  }

  /** The {@link #segments} of all these tables, each once. */
  public static List<Long> segmentsOf(Collection<Table> tables) {
    return tables.stream().flatMap(table -> table.segments().stream()).distinct().toList();
  }

  /** One span for each stored relation that has rows among these segments. */
  public static List<Span> spansOf(List<Table> segments) {
    Map<Long, Span> byRelation = new TreeMap<>();
    segments.stream()
        .filter(segment -> segment.statistics.rows() > 0)
        .flatMap(segment -> segment.span.stream())
        .forEachOrdered(span -> byRelation.merge(span.relation, span, Span::through));
    return List.copyOf(byRelation.values());
  }

  /** Whether it is routed by its very key, as a stored relation should be. */
  public boolean isClustered() {
    return (route instanceof Route.Hashed hashed && hashed.key().equals(key))
        || (route instanceof Route.Sliced sliced && sliced.key().equals(key));
  }

  /**
   * True only if no two rows have the same key. Each key is then in the one run of one partition.
   */
  public boolean hasUniqueKey() {
    return !key.isEmpty()
        && united.isEmpty()
        && route.equals(new Route.Hashed(key))
        && statistics.groups() == statistics.rows();
  }

  public boolean hasLayoutOf(Table other) {
    return route.equals(other.route) && key.equals(other.key);
  }

  /** Whether any query may use it, though one query derived it. */
  public boolean isCached() {
    return derivation.filter(Derivation::cached).isPresent();
  }

  /** Present if it is a piece of a cached view or index that follows appends. */
  public Optional<Derivation.State> state() {
    return derivation.flatMap(Derivation::state);
  }

  public Table madeBy(Derivation how) {
    return new Table(id, types, route, key, statistics, Optional.of(how), span, united, inRuns);
  }

  /** The same rows, as a segment of a stored relation. */
  public Table spanning(Span versions) {
    return new Table(
        id, types, route, key, statistics, Optional.empty(), Optional.of(versions), united, inRuns);
  }

  /** The same rows, without the promise that each lies where the route would send it. */
  public Table unrouted() {
    return new Table(
        id, types, new Route.Anywhere(), key, statistics, derivation, span, united, inRuns);
  }

  /** The same rows, as if they were a load's blocks: they can only be scanned, and may repeat. */
  public Table asLoaded() {
    return new Table(
        id,
        types,
        new Route.Anywhere(),
        List.of(),
        statistics,
        Optional.empty(),
        span,
        united,
        inRuns);
  }

  public Table with(Statistics known) {
    return new Table(id, types, route, key, known, derivation, span, united, inRuns);
  }

  /** With a sample of at most so many bytes. */
  public Table withSampleOf(long bytes) {
    return with(statistics.withSampleOf(bytes));
  }

  /** With these statistics, and nothing else that only the planner needs. */
  public Table summarized(Statistics brief) {
    return new Table(id, types, route, key, brief, Optional.empty(), span, united, inRuns);
  }
}
