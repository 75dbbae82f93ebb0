package org.accrete.engine.exchange;

import java.util.function.ObjIntConsumer;

/**
 * Where one worker's frames go in one epoch. Nodes are named by their place among its members.
 *
 * @param sender the header of every frame
 * @param owners by partition
 * @param workers how many workers this node has
 * @param post sends a frame to a member, which may be this node
 */
@SuppressWarnings("ArrayRecordComponent")
public record Routes(
    Frames.Header sender, int members, int[] owners, int workers, ObjIntConsumer<byte[]> post) {}
