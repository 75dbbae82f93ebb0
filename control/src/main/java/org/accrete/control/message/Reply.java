package org.accrete.control.message;

import java.util.List;
import org.accrete.control.api.Answer;
import org.accrete.control.api.ClusterStatus;
import org.accrete.control.api.DatasetStatus;
import org.accrete.control.api.QueryStatus;
import org.accrete.control.api.Refusal;

/** The leader's answer to a {@link Request}. */
public sealed interface Reply {
  /** The leader has the request, so keep waiting. */
  record Working() implements Reply {}

  record Refused(Refusal.Kind kind, String message) implements Reply {}

  record Done() implements Reply {}

  record Cluster(ClusterStatus status) implements Reply {}

  record Begun(long load) implements Reply {}

  /**
   * Where a block goes.
   *
   * @param highestTicket sampled rows with higher tickets can no longer enter the table's sample
   * @param holdersMark to be sent back with the block's record
   */
  record Slot(long table, int partition, long highestTicket, long holdersMark) implements Reply {}

  record Datasets(List<DatasetStatus> statuses) implements Reply {}

  record Queries(List<QueryStatus> statuses) implements Reply {}

  record Text(String text) implements Reply {}

  record Outputs(Answer answer) implements Reply {}
}
