package org.accrete.control.state;

/** One record of the replicated state. These bytes are kept on disk, so add new cases last. */
public sealed interface CatalogueEntry
    permits Epoch,
        IdCounters,
        Member,
        ReplicaSet,
        TableParts,
        RunningStage,
        LoadEntry,
        LoadedBlock,
        TableDescription,
        DatasetEntry,
        CachedIndex,
        SubmissionEntry,
        SealedWork,
        QueryHistoryEntry,
        QueryOutcome,
        SnapshotWatermark,
        PublishedSnapshot,
        RequestReceipt {

  /** Putting an entry replaces the one with the same key. */
  EntryKey key();
}
