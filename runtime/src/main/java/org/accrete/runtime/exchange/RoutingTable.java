package org.accrete.runtime.exchange;

import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Where one worker's frames go in one epoch. Nodes are named by their place among its members.
 *
 * @param sender the header of every frame
 * @param owners by partition
 * @param workers how many workers this node has
 * @param nextHop the member that frames for a member go to first
 * @param otherHop the same by the second-best way
 * @param post sends a frame to a member, which may be this node
 * @param departures shared by this node's workers
 */
@SuppressWarnings("ArrayRecordComponent")
public record RoutingTable(
    FrameCodec.Header sender,
    int members,
    int[] owners,
    int workers,
    IntUnaryOperator nextHop,
    IntUnaryOperator otherHop,
    ObjIntConsumer<byte[]> post,
    Departures departures) {
  /** The members that frames go to directly. */
  int[] neighbours() {
    return IntStream.range(0, members)
        .filter(member -> nextHop.applyAsInt(member) == member)
        .toArray();
  }
}
