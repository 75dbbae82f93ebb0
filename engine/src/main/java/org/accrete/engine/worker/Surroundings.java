package org.accrete.engine.worker;

import org.accrete.base.memory.Memory;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.base.world.Scheduler;
import org.accrete.engine.port.Checkpoints;
import org.accrete.engine.port.Parts;
import org.accrete.engine.port.Sizing;

/** Everything outside the engine that one node's workers use. */
public record Surroundings(
    NodeId self,
    int workers,
    Sizing sizing,
    Scheduler scheduler,
    Network network,
    Memory memory,
    Room room,
    Parts parts,
    Checkpoints checkpoints) {}
