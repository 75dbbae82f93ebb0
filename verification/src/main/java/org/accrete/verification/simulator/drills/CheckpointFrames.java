package org.accrete.verification.simulator.drills;

import java.util.Optional;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.recovery.CheckpointMessage;
import org.accrete.runtime.recovery.CheckpointMessage.Chunk;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** Overhears checkpoint streams. */
final class CheckpointFrames {
  private CheckpointFrames() {}

  static Optional<Chunk> in(Frame frame) {
    return frame.traffic() == Traffic.CHECKPOINTS
            && Codec.decode(CheckpointMessage.class, frame.bytes()) instanceof Chunk chunk
        ? Optional.of(chunk)
        : Optional.empty();
  }
}
