package org.accrete.control.api;

import java.util.List;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Tag;

/**
 * How a query's work went over time, in a bounded number of samples.
 *
 * @param nodes those that have worked on it, in the order of each sample's {@code busyPercent}
 */
public record Timeline(@Tag(1) List<NodeId> nodes, @Tag(2) List<Sample> samples) {
  public static final Timeline EMPTY = new Timeline(List.of(), List.of());

  /**
   * The time since the sample before, or since submission.
   *
   * @param atMillis its end, since submission
   * @param newFacts not counting those that a recovery derived again
   * @param busyPercent how much of each node's threads the query used; later nodes may be missing
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Sample(
      @Tag(1) long atMillis,
      @Tag(2) long newFacts,
      @Tag(3) long pending,
      @Tag(4) byte[] busyPercent) {}
}
