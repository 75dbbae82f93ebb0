package org.accrete.control.state;

import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.accrete.core.wire.Tag;

/**
 * The kinds of {@link CatalogueEntry}. Workers are told only the shared ones, which hold no
 * statistics.
 */
public enum EntryKind {
  @Tag(1)
  EPOCH(Epoch.class, true),
  @Tag(2)
  COUNTERS(IdCounters.class, true),
  @Tag(3)
  MEMBER(Member.class, true),
  @Tag(4)
  REPLICA_SET(ReplicaSet.class, true),
  @Tag(5)
  TABLE_PARTS(TableParts.class, true),
  @Tag(50)
  IRREPLACEABLE(IrreplaceableTable.class, true),
  @Tag(6)
  STAGE(RunningStage.class, true),
  @Tag(60)
  UNCOPIED_STAGE(UncopiedStage.class, true),
  @Tag(7)
  LOAD(LoadEntry.class, true),
  @Tag(85)
  LOAD_HISTORY(LoadHistory.class, false),
  @Tag(8)
  BLOCK(LoadedBlock.class, false),
  @Tag(82)
  PASS(PassEntry.class, true),
  @Tag(83)
  MADE_PART(MadePart.class, false),
  @Tag(84)
  HELD_BLOCKS(HeldBlocks.class, true),
  @Tag(9)
  DESCRIPTION(TableDescription.class, false),
  @Tag(10)
  DATASET(DatasetEntry.class, false),
  @Tag(80)
  REWRITE(Rewrite.class, true),
  @Tag(81)
  PIN(TablePin.class, false),
  @Tag(11)
  CACHED_INDEX(CachedIndex.class, false),
  @Tag(12)
  SUBMISSION(SubmissionEntry.class, false),
  @Tag(13)
  WORK(SealedWork.class, false),
  @Tag(14)
  HISTORY(QueryHistoryEntry.class, false),
  @Tag(15)
  OUTCOME(QueryOutcome.class, false),
  @Tag(16)
  SNAPSHOT_WATERMARK(SnapshotWatermark.class, false),
  @Tag(17)
  PUBLISHED_SNAPSHOT(PublishedSnapshot.class, false),
  @Tag(40)
  HISTORY_CONFLICT(HistoryConflict.class, false),
  @Tag(41)
  FIXED_PARTITIONS(FixedPartitions.class, false),
  @Tag(70)
  OPEN_ANSWER_TABLE(OpenAnswerTable.class, true),
  @Tag(71)
  SHARED_PROGRAM(SharedProgram.class, false),
  @Tag(72)
  ARCHIVE(ArchivedQueries.class, false),
  @Tag(75)
  DATASET_RECORD(DatasetRecord.class, false),
  @Tag(74)
  LOST_DECISIONS(LostDecisions.class, true),
  @Tag(30)
  POLICY(PolicyEntry.class, true),
  @Tag(31)
  TIMELINE(TimelineEntry.class, false),
  @Tag(20)
  RECIPE(RecipeEntry.class, false),
  @Tag(90)
  REFRESH(RefreshEntry.class, false),
  @Tag(21)
  SETTING_VERSION(SettingVersion.class, false),
  @Tag(22)
  RESTORED_RECIPE(StagedRecipe.class, false),
  @Tag(18)
  RECEIPT(RequestReceipt.class, false),
  @Tag(73)
  SPENT_REQUESTS(SpentRequests.class, false),
  @Tag(19)
  CLUSTER_HISTORY(ClusterHistory.class, true);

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
