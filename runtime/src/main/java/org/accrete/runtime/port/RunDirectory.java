package org.accrete.runtime.port;

import java.util.List;
import org.accrete.core.env.NodeId;

/**
 * Where the runs are that one pass of a stage reads. It is sent in replies, and is not logged: a
 * new leader makes it again from the nodes' reports.
 *
 * @param table the pass's
 * @param usualRows of a run that has any
 * @param holders for each input, a place among the {@code nodes}, {@link #AWAITED} or {@link
 *     #EMPTY}
 */
@SuppressWarnings("ArrayRecordComponent")
public record RunDirectory(
    long table, Version version, long usualRows, List<NodeId> nodes, int[] holders) {
  /** No node has the run now. */
  public static final int AWAITED = -1;

  /** Its task is known to leave no rows for this pass. */
  public static final int EMPTY = -2;

  /** Different for every directory of a pass. */
  public record Version(long term, int number) {}
}
