package org.accrete.runtime.assignment;

import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.CheckpointStorage;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.UsageMeter;
import org.accrete.runtime.memory.MemoryAdmission;
import org.accrete.runtime.output.SealQueue;
import org.accrete.runtime.port.RuntimeLimits;

/** Everything outside the engine that one node's workers use. */
public record WorkerContext(
    NodeId self,
    int workers,
    RuntimeLimits limits,
    Scheduler scheduler,
    Network network,
    Memory memory,
    MemoryAdmission admission,
    SealQueue sealQueue,
    PartStorage parts,
    CheckpointStorage checkpoints,
    UsageMeter meter,
    TimeMeter time) {}
