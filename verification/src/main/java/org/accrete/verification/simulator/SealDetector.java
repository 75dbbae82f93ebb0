package org.accrete.verification.simulator;

import java.util.HashSet;
import java.util.Set;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.progress.WaveMessage;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** Overhears the waves, to tell when a stage begins to seal. It may do so once in each epoch. */
public final class SealDetector {
  private record Seal(long stage, long epoch) {}

  private final Set<Seal> heardOf = new HashSet<>();

  /** Whether this is the first frame to tell of a seal. */
  public boolean announcesNewSeal(Frame frame) {
    return frame.traffic() == Traffic.WAVES
        && Codec.decode(WaveMessage.class, frame.bytes()) instanceof WaveMessage.Wave wave
        && (wave.phase() == Phase.SEALING || wave.gather() == WaveMessage.Gather.ROWS)
        && heardOf.add(new Seal(wave.id().stage(), wave.id().epoch()));
  }
}
