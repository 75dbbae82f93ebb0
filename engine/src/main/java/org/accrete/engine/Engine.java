package org.accrete.engine;

import java.util.Optional;
import org.accrete.base.memory.Memory;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.engine.port.Checkpoints;
import org.accrete.engine.port.Decisions;
import org.accrete.engine.port.Orders;
import org.accrete.engine.port.Parts;
import org.accrete.engine.port.Progress;

/** The engine's outline. It runs no stage yet. */
public final class Engine {
  public Engine(
      NodeId self,
      int workers,
      Scheduler scheduler,
      Network network,
      Memory memory,
      Parts parts,
      Checkpoints checkpoints,
      Decisions decisions) {}

  public void update(Orders orders) {}

  public void receive(NodeId from, Network.Traffic traffic, byte[] frame) {}

  public Optional<Progress> progress(long stage) {
    return Optional.empty();
  }

  public boolean holdsCheckpoints(int partition) {
    return true;
  }
}
