package org.accrete.verification.simulator;

import java.util.HashSet;
import java.util.Set;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network.Traffic;
import org.accrete.engine.port.Progress.Phase;
import org.accrete.engine.wave.WaveMessage;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** Overhears the waves, to tell when a stage begins to seal. It may do so once in each epoch. */
public final class Seals {
  private record Seal(long stage, long epoch) {}

  private final Set<Seal> heardOf = new HashSet<>();

  /** Whether this is the first frame to tell of a seal. */
  public boolean isFirstNews(Frame frame) {
    return frame.traffic() == Traffic.WAVES
        && Codec.decode(WaveMessage.class, frame.bytes()) instanceof WaveMessage.Wave wave
        && (wave.phase() == Phase.SEALING || wave.gather() == WaveMessage.Gather.ROWS)
        && heardOf.add(new Seal(wave.id().stage(), wave.id().epoch()));
  }
}
