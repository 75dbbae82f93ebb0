package org.accrete.control.state;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * The kinds of {@link CatalogueEntry}. Workers are told only the shared ones, which hold no
 * statistics.
 */
public enum EntryKind {
  EPOCH(Epoch.class, true),
  COUNTERS(IdCounters.class, true),
  MEMBER(Member.class, true),
  REPLICA_SET(ReplicaSet.class, true),
  TABLE_PARTS(TableParts.class, true),
  STAGE(RunningStage.class, true),
  LOAD(LoadEntry.class, true),
  BLOCK(LoadedBlock.class, false),
  DESCRIPTION(TableDescription.class, false),
  DATASET(DatasetEntry.class, false),
  CACHED_INDEX(CachedIndex.class, false),
  SUBMISSION(SubmissionEntry.class, false),
  WORK(SealedWork.class, false),
  HISTORY(QueryHistoryEntry.class, false),
  OUTCOME(QueryOutcome.class, false),
  SNAPSHOT_WATERMARK(SnapshotWatermark.class, false),
  PUBLISHED_SNAPSHOT(PublishedSnapshot.class, false),
  RECEIPT(RequestReceipt.class, false);

  private static final Map<Class<?>, EntryKind> BY_TYPE =
      Arrays.stream(values()).collect(Collectors.toMap(kind -> kind.type, kind -> kind));

  private final Class<? extends CatalogueEntry> type;
  private final boolean shared;

  EntryKind(Class<? extends CatalogueEntry> type, boolean shared) {
    this.type = type;
    this.shared = shared;
  }

  static EntryKind of(Class<? extends CatalogueEntry> type) {
    return Objects.requireNonNull(BY_TYPE.get(type));
  }

  boolean shared() {
    return shared;
  }
}
