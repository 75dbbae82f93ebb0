package org.accrete.runtime.port;

import java.util.BitSet;
import java.util.List;
import org.accrete.core.env.NodeId;

/**
 * Where the runs are that one pass of a stage reads. It is sent in replies, and is not logged: a
 * new leader makes it again from the nodes' reports.
 *
 * @param table the pass's
 * @param usualRows of a run that has any
 * @param usualBytes the same
 * @param holders for each input, a place among the {@code nodes}, {@link #AWAITED} or {@link
 *     #EMPTY}
 * @param staying the inputs that have rows only for their own partitions, as a {@link BitSet}'s
 *     bytes
 */
@SuppressWarnings("ArrayRecordComponent")
public record RunDirectory(
    long table,
    Version version,
    long usualRows,
    long usualBytes,
    List<NodeId> nodes,
    int[] holders,
    byte[] staying) {
  /** No node has the run now. */
  public static final int AWAITED = -1;

  /** Its task is known to leave no rows for this pass. */
  public static final int EMPTY = -2;

  /** Different for every directory of a pass. */
  public record Version(long term, int number) {}

  /** Whether the input is among those that are {@code staying}. */
  public boolean staysPut(int input) {
    return input / Byte.SIZE < staying.length
        && (staying[input / Byte.SIZE] >> (input % Byte.SIZE) & 1) != 0;
  }
}
