package org.accrete.control.state;

import java.util.List;
import java.util.stream.Stream;
import org.accrete.control.api.LoadPhase;
import org.accrete.control.api.LoadRecovery;
import org.accrete.core.wire.Tag;

/**
 * What has happened to a load, for those who watch it. It lives as long as the {@link LoadEntry},
 * and no decision depends on it.
 *
 * @param beganMillis by the cluster's clock; the other times count from then
 * @param turns those after the first, which is always to store blocks
 * @param rows what it brought, once it is committed
 * @param remadeBlocks how many were made again, because their nodes were lost or lagged
 */
@Tag(85)
public record LoadHistory(
    @Tag(1) long load,
    @Tag(2) String analyst,
    @Tag(3) long beganMillis,
    @Tag(4) List<Turn> turns,
    @Tag(5) List<LoadRecovery> recoveries,
    @Tag(6) long rows,
    @Tag(7) long remadeBlocks)
    implements CatalogueEntry {
  /** Later turns and recoveries are left out, apart from the commit. */
  private static final int MOST_EVENTS = 32;

  /** The start of a phase. */
  public record Turn(@Tag(1) LoadPhase phase, @Tag(2) long atMillis) {}

  public static LoadHistory begun(LoadEntry load, long nowMillis) {
    return new LoadHistory(
        load.id(), load.caller().analyst(), nowMillis, List.of(), List.of(), 0, 0);
  }

  public LoadHistory in(LoadPhase phase, long nowMillis) {
    LoadPhase last = turns.isEmpty() ? LoadPhase.STORING : turns.getLast().phase();
    if (phase == last || (turns.size() >= MOST_EVENTS && phase != LoadPhase.COMMITTED)) {
      return this;
    }
    List<Turn> more = append(turns, new Turn(phase, ageAt(nowMillis)));
    return new LoadHistory(load, analyst, beganMillis, more, recoveries, rows, remadeBlocks);
  }

  public LoadHistory after(String cause, long atMillis) {
    if (recoveries.size() >= MOST_EVENTS) {
      return this;
    }
    List<LoadRecovery> more = append(recoveries, new LoadRecovery(cause, ageAt(atMillis)));
    return new LoadHistory(load, analyst, beganMillis, turns, more, rows, remadeBlocks);
  }

  public boolean has(String cause) {
    return recoveries.stream().anyMatch(recovery -> recovery.cause().equals(cause));
  }

  public LoadHistory withRows(long count) {
    return new LoadHistory(load, analyst, beganMillis, turns, recoveries, count, remadeBlocks);
  }

  /** The count never falls, though a node may lose what it has made again. */
  public LoadHistory withRemade(long blocks) {
    return new LoadHistory(
        load, analyst, beganMillis, turns, recoveries, rows, Math.max(remadeBlocks, blocks));
  }

  public long ageAt(long millis) {
    return Math.max(0, millis - beganMillis);
  }

  private static <T> List<T> append(List<T> earlier, T last) {
    return Stream.concat(earlier.stream(), Stream.of(last)).toList();
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.LOAD_HISTORY, load);
  }
}
