package org.accrete.verification.simulator.drills;

import java.util.Optional;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network.Traffic;
import org.accrete.engine.checkpoint.CheckpointMessage;
import org.accrete.engine.checkpoint.CheckpointMessage.Piece;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** Overhears checkpoint streams. */
final class Pieces {
  private Pieces() {}

  static Optional<Piece> in(Frame frame) {
    return frame.traffic() == Traffic.CHECKPOINTS
            && Codec.decode(CheckpointMessage.class, frame.bytes()) instanceof Piece piece
        ? Optional.of(piece)
        : Optional.empty();
  }
}
