package org.accrete.control.message;

import java.util.List;
import org.accrete.base.columns.Type;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Provenance;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.Service;
import org.accrete.control.state.Block;

/** What only the leader can answer. Each may be repeated; see {@link Service} for meanings. */
public sealed interface Request {
  record DescribeCluster() implements Request {}

  record Drain(Caller caller, NodeId node, boolean draining) implements Request {}

  record BeginLoad(Caller caller, LoadRequest load) implements Request {}

  /** Asks in which partition a block is to be stored. */
  record PlaceBlock(
      Caller caller,
      long load,
      String relation,
      int block,
      Provenance provenance,
      List<Type> types,
      long rows)
      implements Request {}

  /** Says that the block is on disk. */
  record RecordBlock(long load, Block block, List<NodeId> holders, long holdersMark)
      implements Request {}

  record CommitLoad(Caller caller, long load, long blocks) implements Request {}

  record AbortLoad(Caller caller, long load) implements Request {}

  record ListDatasets() implements Request {}

  record Drop(Caller caller, String requestId, String dataset) implements Request {}

  record Submit(Caller caller, QueryRequest query) implements Request {}

  record Explain(QueryRequest query) implements Request {}

  record Await(long query, long patienceNanos) implements Request {}

  record FindProgram(long query) implements Request {}

  record ListQueries() implements Request {}

  record Cancel(Caller caller, long query) implements Request {}

  record Forget(Caller caller, long query) implements Request {}

  record TakeSnapshot(long query) implements Request {}

  record FindSnapshot(long query, long sequence) implements Request {}

  record FindResult(long query) implements Request {}
}
