package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.runtime.port.Rewind;

/**
 * A query's running stage.
 *
 * @param id also the id of the table that its first store is sealed as
 */
public record RunningStage(
    long query,
    long id,
    String analyst,
    StagePlan plan,
    long quotaBytes,
    long startedAtMillis,
    List<Rewind> rewinds,
    Optional<PendingSnapshot> snapshot)
    implements CatalogueEntry {

  /**
   * A snapshot that is being taken.
   *
   * @param previous by store, the table that it must not fall behind
   */
  public record PendingSnapshot(long firstTable, Map<Integer, Long> previous) {}

  public RunningStage withRewind(Rewind rewind) {
    List<Rewind> longer = Stream.concat(rewinds.stream(), Stream.of(rewind)).toList();
    return new RunningStage(
        query, id, analyst, plan, quotaBytes, startedAtMillis, longer, snapshot);
  }

  public RunningStage withSnapshot(Optional<PendingSnapshot> pendingSnapshot) {
    return new RunningStage(
        query, id, analyst, plan, quotaBytes, startedAtMillis, rewinds, pendingSnapshot);
  }

  public List<Long> inputs() {
    return plan.inputs().stream().map(Table::id).toList();
  }

  /** The tables that it may be writing. */
  public LongStream openTables() {
    return LongStream.concat(
            LongStream.of(id), snapshot.stream().mapToLong(PendingSnapshot::firstTable))
        .flatMap(first -> LongStream.range(first, first + plan.stores().size()));
  }

  /** The tables that it is building for all queries to use. None of them is an answer. */
  public LongStream keptTables() {
    return IntStream.range(0, plan.stores().size())
        .filter(store ->
            plan.stores()
                .get(store)
                .seal()
                .filter(seal -> seal.role() instanceof Seal.Cached)
                .isPresent())
        .mapToLong(store -> id + store);
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.STAGE, query);
  }
}
