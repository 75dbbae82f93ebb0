package org.accrete.core.plan;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Statistics;
import org.accrete.core.wire.Tag;

/**
 * Immutable rows on two hosts' disks, as the planner sees them: loaded input, an index, or what a
 * stage sealed. Only loaded tables may hold a row twice in one partition.
 *
 * @param id never used again, so it also names this version of the contents
 * @param key the columns by which a partition can be probed; empty for loaded tables
 * @param derivation how a stage made it. It means nothing once the table belongs to a data set or
 *     an answer, which outlive the build that wrote it.
 * @param zerosNormalized false for a table of format 3 or earlier, which may hold -0.0
 */
public record Table(
    @Tag(1) long id,
    @Tag(2) List<Type> types,
    @Tag(3) Route route,
    @Tag(4) List<Integer> key,
    @Tag(5) Statistics statistics,
    @Tag(value = 6, buildSpecific = true) Optional<Derivation> derivation,
    @Tag(7) boolean zerosNormalized) {
  /** A table that no stage made. */
  public Table(long id, List<Type> types, Route route, List<Integer> key, Statistics statistics) {
    this(id, types, route, key, statistics, Optional.empty(), true);
  }

  /** The table that a store becomes when it is sealed. */
  public static Table sealed(long id, Store store, Statistics statistics) {
    Seal seal = store.seal().orElseThrow();
    return new Table(
        id,
        store.sealedTypes(),
        store.route(),
        seal.key(),
        statistics,
        Optional.of(seal.derivation()),
        true);
  }

  /** Whether any query may use it, though one query derived it. */
  public boolean isCached() {
    return derivation.filter(Derivation::cached).isPresent();
  }

  /** The same rows, without the promise that each lies where the route would send it. */
  public Table unrouted() {
    return new Table(id, types, new Route.Anywhere(), key, statistics, derivation, zerosNormalized);
  }

  /** The same rows, as if they had been loaded: they can only be scanned, and may repeat. */
  public Table asLoaded() {
    return new Table(
        id, types, new Route.Anywhere(), List.of(), statistics, Optional.empty(), zerosNormalized);
  }

  /** If so, it must be read {@link #asLoaded}: a scan turns -0.0 into 0.0, but a probe does not. */
  public boolean mayHoldNegativeZero() {
    long negativeZero = Type.FLOAT.sortable(Double.doubleToRawLongBits(-0.0));
    List<Statistics.ColumnBounds> bounds = statistics.bounds();
    return !zerosNormalized
        && IntStream.range(0, types.size())
            .filter(column -> types.get(column) == Type.FLOAT)
            .anyMatch(column -> bounds.isEmpty() || bounds.get(column).admit(negativeZero));
  }

  /** With a sample of at most so many bytes. */
  public Table withSampleOf(long bytes) {
    return new Table(
        id, types, route, key, statistics.withSampleOf(bytes), derivation, zerosNormalized);
  }
}
