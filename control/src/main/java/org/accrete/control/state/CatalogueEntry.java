package org.accrete.control.state;

import org.accrete.core.wire.Footprint;
import org.accrete.core.wire.Tag;

/**
 * One record of the replicated state. Each is stored in the log, so it and its components have
 * {@link Tag}s.
 */
public sealed interface CatalogueEntry
    permits Epoch,
        IdCounters,
        FixedPartitions,
        OpenAnswerTable,
        SharedProgram,
        ArchivedQueries,
        DatasetRecord,
        LostDecisions,
        HistoryConflict,
        Member,
        ReplicaSet,
        TableParts,
        IrreplaceableTable,
        RunningStage,
        UncopiedStage,
        LoadEntry,
        LoadHistory,
        LoadedBlock,
        PassEntry,
        MadePart,
        HeldBlocks,
        TableDescription,
        DatasetEntry,
        Rewrite,
        TablePin,
        RecipeEntry,
        RefreshEntry,
        SettingVersion,
        StagedRecipe,
        CachedIndex,
        SubmissionEntry,
        SealedWork,
        QueryHistoryEntry,
        QueryOutcome,
        SnapshotWatermark,
        PublishedSnapshot,
        PolicyEntry,
        TimelineEntry,
        RequestReceipt,
        SpentRequests,
        ClusterHistory {

  /** Putting an entry replaces the one with the same key. */
  EntryKey key();

  /**
   * Roughly what it takes on the heap, and at most in the log. {@link Catalogue} remembers this.
   */
  default long heapBytes() {
    return Footprint.of(this);
  }
}
