package org.accrete.control.state;

import java.util.Map;
import java.util.TreeMap;
import org.accrete.core.wire.Tag;

/**
 * The most that an unfinished query is known to have derived. No snapshot may show less.
 *
 * @param sequence of the last snapshot that was served
 * @param latest by output relation; the table may since have been lost
 * @param ownersStage the stage that was running when the query's owner last asked for a snapshot
 */
@Tag(16)
public record SnapshotWatermark(
    @Tag(1) long query,
    @Tag(2) long sequence,
    @Tag(3) Map<String, Latest> latest,
    @Tag(4) long ownersStage)
    implements CatalogueEntry {
  private static final long NO_STAGE = -1;

  /** A table, and the stage that wrote it: as a snapshot, or when it sealed. */
  public record Latest(@Tag(1) long table, @Tag(2) long stage) {}

  public static SnapshotWatermark nothing(long query) {
    return new SnapshotWatermark(query, 0, Map.of(), NO_STAGE);
  }

  public SnapshotWatermark with(String relation, Latest table) {
    Map<String, Latest> more = new TreeMap<>(latest);
    more.put(relation, table);
    return new SnapshotWatermark(query, sequence, more, ownersStage);
  }

  public SnapshotWatermark withSequence(long next) {
    return new SnapshotWatermark(query, next, latest, ownersStage);
  }

  public SnapshotWatermark withOwnersStage(long stage) {
    return new SnapshotWatermark(query, sequence, latest, stage);
  }

  public Map<String, Long> tables() {
    Map<String, Long> tables = new TreeMap<>();
    latest.forEach((relation, table) -> tables.put(relation, table.table));
    return tables;
  }

  @Override
  public EntryKey key() {
    return EntryKey.of(EntryKind.SNAPSHOT_WATERMARK, query);
  }
}
