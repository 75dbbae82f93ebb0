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
 * @param post sends a frame to a member, which may be this node
 */
@SuppressWarnings("ArrayRecordComponent")
public record RoutingTable(
    FrameCodec.Header sender,
    int members,
    int[] owners,
    int workers,
    IntUnaryOperator nextHop,
    ObjIntConsumer<byte[]> post) {
  /** The members that frames go to directly. */
  int[] neighbours() {
    return IntStream.range(0, members)
        .filter(member -> nextHop.applyAsInt(member) == member)
        .toArray();
  }
}
