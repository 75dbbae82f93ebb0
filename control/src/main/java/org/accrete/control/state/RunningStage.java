package org.accrete.control.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Table;
import org.accrete.core.wire.Tag;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress;

/**
 * A query's running stage.
 *
 * @param id also the id of the table that its first store is sealed as
 * @param term that of the leader who began it. Coordinators that are restored from a backup issue
 *     the same ids again, but never in the same term
 * @param heavy whether it has one of the few places for heavy queries
 * @param suspended whether it waits for such a place: it keeps its state, and fires nothing
 * @param afterFault whether its query had met a fault before the stage began
 * @param firstOwners as in {@link org.accrete.runtime.port.StageOrder}
 */
@Tag(6)
public record RunningStage(
    @Tag(1) long query,
    @Tag(2) long id,
    @Tag(3) String analyst,
    @Tag(value = 4, buildSpecific = true) StagePlan plan,
    @Tag(5) long quotaBytes,
    @Tag(6) long startedAtMillis,
    @Tag(value = 7, buildSpecific = true) List<Rewind> rewinds,
    @Tag(8) Optional<PendingSnapshot> snapshot,
    @Tag(20) long term,
    @Tag(21) boolean heavy,
    @Tag(22) boolean suspended,
    @Tag(23) boolean afterFault,
    @Tag(24) List<Integer> firstOwners)
    implements CatalogueEntry {

  /**
   * A snapshot that is being taken.
   *
   * @param previous by store, the table that it must not fall behind
   */
  public record PendingSnapshot(@Tag(1) long firstTable, @Tag(2) Map<Integer, Long> previous) {}

  /** A stage that has run for this long will probably go on, and is costly to start again. */
  public static final long LONG_MILLIS = 10_000;

  public boolean isLong(long nowMillis) {
    return nowMillis - startedAtMillis >= LONG_MILLIS;
  }

  public RunningStage withRewind(Rewind rewind) {
    List<Rewind> longer = Stream.concat(rewinds.stream(), Stream.of(rewind)).toList();
    return new RunningStage(
        query,
        id,
        analyst,
        plan,
        quotaBytes,
        startedAtMillis,
        longer,
        snapshot,
        term,
        heavy,
        suspended,
        afterFault,
        firstOwners);
  }

  public RunningStage withSnapshot(Optional<PendingSnapshot> pendingSnapshot) {
    return new RunningStage(
        query,
        id,
        analyst,
        plan,
        quotaBytes,
        startedAtMillis,
        rewinds,
        pendingSnapshot,
        term,
        heavy,
        suspended,
        afterFault,
        firstOwners);
  }

  public RunningStage withHeavyPlace() {
    return new RunningStage(
        query,
        id,
        analyst,
        plan,
        quotaBytes,
        startedAtMillis,
        rewinds,
        snapshot,
        term,
        true,
        false,
        afterFault,
        firstOwners);
  }

  public RunningStage withSuspended(boolean value) {
    return new RunningStage(
        query,
        id,
        analyst,
        plan,
        quotaBytes,
        startedAtMillis,
        rewinds,
        snapshot,
        term,
        heavy,
        value,
        afterFault,
        firstOwners);
  }

  /** Whether it is busy with a rewind. A suspended stage leaves that until it resumes. */
  public boolean isRedoing(StageProgress seen, long epoch) {
    return !suspended && (seen.redoing() || seen.epoch() < epoch);
  }

  public List<Long> inputs() {
    return Table.segmentsOf(plan.inputs());
  }

  /** The tables that it may be writing. */
  public LongStream openTables() {
    return LongStream.concat(
            LongStream.of(id), snapshot.stream().mapToLong(PendingSnapshot::firstTable))
        .flatMap(first -> LongStream.range(first, first + plan.stores().size()));
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.STAGE, query);
  }
}
