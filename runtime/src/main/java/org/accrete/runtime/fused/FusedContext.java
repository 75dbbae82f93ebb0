package org.accrete.runtime.fused;

import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.storage.PartStorage;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.RuntimeLimits;

/**
 * Everything outside this package that its agents use.
 *
 * @param ids gives numbers that no process has given before
 * @param orders the latest that this node has heard of, if any
 */
record FusedContext(
    NodeId self,
    RuntimeLimits limits,
    Scheduler scheduler,
    Network network,
    Memory memory,
    HeapBudget heap,
    PartStorage parts,
    LongSupplier ids,
    Supplier<Optional<ClusterOrders>> orders) {

  void send(NodeId to, FusedMessage message) {
    byte[] frame = Codec.encode(FusedMessage.class, message);
    network.send(to, Network.Traffic.SMALL_QUERIES, frame);
  }
}
