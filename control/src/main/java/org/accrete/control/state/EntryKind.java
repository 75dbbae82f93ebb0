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
  SEATS(ReplicaSet.class, true),
  CONTENTS(TableParts.class, true),
  STAGE(RunningStage.class, true),
  LOAD(LoadEntry.class, true),
  BLOCK(LoadedBlock.class, false),
  DESCRIPTION(TableDescription.class, false),
  DATASET(DatasetEntry.class, false),
  KEPT(CachedIndex.class, false),
  SUBMISSION(SubmissionEntry.class, false),
  WORK(SealedWork.class, false),
  HISTORY(QueryHistoryEntry.class, false),
  ENDING(QueryOutcome.class, false),
  SHOWING(SnapshotWatermark.class, false),
  SHOWN(PublishedSnapshot.class, false),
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
