package org.accrete.runtime.fused;

import java.util.List;
import java.util.Optional;
import org.accrete.core.columns.Type;
import org.accrete.core.table.Part;
import org.accrete.runtime.port.FusedOrder;
import org.accrete.runtime.port.FusedOutcome;

/**
 * The frames of {@code Traffic.SMALL_QUERIES}. Any may be lost. A reply has its request's id, which
 * no other request has had, not even one of an earlier process at the same address.
 */
sealed interface FusedMessage {
  /** The plan is left out until the node has said that it lacks it. */
  record Run(long id, FusedOrder order, Optional<FusedOrder.Plan> plan) implements FusedMessage {}

  record LacksPlan(long id) implements FusedMessage {}

  record Ended(long id, FusedOutcome outcome) implements FusedMessage {}

  /** What all of a node's queries want of one holder just now. */
  record Reads(List<Read> reads) implements FusedMessage {}

  record Replies(List<Reply> replies) implements FusedMessage {}

  /**
   * Asks for rows of some partitions of one table.
   *
   * @param keys an encoded {@code RowBlock} of each partition's keys in turn; if absent, every row
   *     is wanted
   */
  record Read(
      long id,
      List<Integer> columns,
      List<Type> types,
      List<PartitionKeys> partitions,
      Optional<byte[]> keys,
      int mostRows) {}

  /** A partition's files, and how many of the keys are to be looked for in them. */
  record PartitionKeys(List<Part> runs, int keys) {}

  /** The answer to a {@link Read}. */
  sealed interface Reply {
    long id();
  }

  /** All the rows that were asked for, as an encoded {@code RowBlock}, some perhaps repeated. */
  @SuppressWarnings("ArrayRecordComponent")
  record Found(long id, byte[] rows) implements Reply {}

  /** The node has no good copy of the partitions at these positions. */
  record Lacking(long id, List<Integer> positions) implements Reply {}

  record TooMany(long id) implements Reply {}
}
