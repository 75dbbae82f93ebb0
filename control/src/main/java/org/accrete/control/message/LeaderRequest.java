package org.accrete.control.message;

import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.PolicyChange;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.RestoredRecipe;
import org.accrete.control.api.Versioned;
import org.accrete.control.state.RequestReceipt;
import org.accrete.core.columns.Type;
import org.accrete.core.env.NodeId;
import org.accrete.core.simulation.SnapshotList;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.accrete.runtime.port.PassStatus;

/**
 * What only the leader can answer. Each may be repeated; see {@link ClusterService} for meanings.
 */
public sealed interface LeaderRequest {
  record Admit() implements LeaderRequest {}

  record DescribeCluster() implements LeaderRequest {}

  record Drain(Caller caller, NodeId node, boolean draining) implements LeaderRequest {}

  record BeginLoad(Caller caller, LoadRequest load) implements LeaderRequest {}

  record BeginReplacement(Caller caller, LoadRequest load) implements LeaderRequest {}

  record BeginSnapshotDrop(Caller caller, String requestId, String dataset, SnapshotList snapshots)
      implements LeaderRequest {}

  /** Asks in which partition a block is to be stored. */
  record PlaceBlock(
      Caller caller, long load, String relation, int block, List<Type> types, long rows)
      implements LeaderRequest {}

  /** Says that these blocks are on disk. */
  record RecordBlocks(Caller caller, long load, List<StoredBlock> blocks)
      implements LeaderRequest {}

  /** Says what a node is doing for passes, and asks for its next tasks. */
  record ReportPasses(PassStatus status) implements LeaderRequest {}

  /** Says that one partition of a merge's table is on disk. */
  record RecordMerge(long table, int partition, List<Part> parts, Statistics statistics)
      implements LeaderRequest {}

  record FailMerge(long table, String reason) implements LeaderRequest {}

  record FindLoad(Caller caller, long load) implements LeaderRequest {}

  record ListLoads(Optional<String> dataset, long after, long mostBytes) implements LeaderRequest {}

  /** The client says how much of its load it has stored, from 0 to 1. */
  record NoteStored(Caller caller, long load, double done) implements LeaderRequest {}

  record CloseLoad(Caller caller, long load, long blocks) implements LeaderRequest {}

  record CommitLoad(Caller caller, long load, long blocks) implements LeaderRequest {}

  record AbortLoad(Caller caller, long load) implements LeaderRequest {}

  /** Asks for a page of the data sets whose names come after this one. */
  record ListDatasets(String after, long mostBytes) implements LeaderRequest {
    public ListDatasets() {
      this("", Page.FIRST_BYTES);
    }
  }

  record FindDataset(String dataset, long mostBytes) implements LeaderRequest {}

  record ListTags(String dataset) implements LeaderRequest {}

  record AddTag(Caller caller, String requestId, String dataset, String tag)
      implements LeaderRequest {}

  record RemoveTag(Caller caller, String requestId, String dataset, String tag)
      implements LeaderRequest {}

  record FindSchemas(String dataset) implements LeaderRequest {}

  record ListSaves(String dataset) implements LeaderRequest {}

  record FindRecipe(long version) implements LeaderRequest {}

  record RestoreRecipe(Caller caller, RestoredRecipe restored) implements LeaderRequest {}

  record FindSimulation(String dataset) implements LeaderRequest {}

  record DropViews(Caller caller, String requestId, String dataset, Optional<Long> id)
      implements LeaderRequest {}

  record LocateRelation(String dataset, String relation, Optional<String> numbering)
      implements LeaderRequest {}

  record BeginBackup(Caller caller, String requestId, String dataset) implements LeaderRequest {}

  record EndBackup(Caller caller, String requestId) implements LeaderRequest {}

  /** Drops one relation, or else the whole data set. */
  record Drop(Caller caller, String requestId, String dataset, Optional<String> relation)
      implements LeaderRequest {}

  record Submit(Caller caller, QueryRequest query) implements LeaderRequest {}

  record RefuseSubmission(Caller caller, String requestId, RequestReceipt.Reason reason)
      implements LeaderRequest {}

  record Explain(Caller caller, QueryRequest query) implements LeaderRequest {}

  record BeginRefresh(Caller caller, String requestId, String dataset) implements LeaderRequest {}

  record AwaitRefresh(long id, long timeoutNanos) implements LeaderRequest {}

  record ExplainRefresh(Caller caller, String dataset, long recipe) implements LeaderRequest {}

  record Await(long query, long timeoutNanos) implements AboutQuery {}

  /** A request that needs the record of one query. */
  sealed interface AboutQuery extends LeaderRequest {
    long query();
  }

  record FindSubmission(long query) implements AboutQuery {}

  /** Asks for a page of the queries with higher ids. */
  record ListQueries(long after, long mostBytes) implements LeaderRequest {}

  record Cancel(Caller caller, long query) implements AboutQuery {}

  record Forget(Caller caller, long query) implements LeaderRequest {}

  record TakeSnapshot(Caller caller, long query) implements AboutQuery {}

  record FindSnapshot(long query, long sequence) implements AboutQuery {}

  /** Asks only whether the query's answer, or else that snapshot of it, can still be read. */
  record CheckResult(long query, Optional<Long> snapshot) implements AboutQuery {}

  record FindResult(long query) implements AboutQuery {}

  record FindProfile(long query) implements AboutQuery {}

  record FindPhases(long query) implements AboutQuery {}

  record FindTimeline(long query) implements AboutQuery {}

  record FindDate() implements LeaderRequest {}

  record FindPolicy() implements LeaderRequest {}

  record ChangePolicy(Caller caller, PolicyChange change) implements LeaderRequest {}

  record FindVersion(Versioned subject) implements LeaderRequest {}
}
