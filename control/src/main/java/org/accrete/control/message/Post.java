package org.accrete.control.message;

import java.util.Collection;
import java.util.List;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;

/** Sends control messages. */
public record Post(Network network) {
  public void send(NodeId to, Message message) {
    send(List.of(to), message);
  }

  public void send(Collection<NodeId> to, Message message) {
    if (!to.isEmpty()) {
      byte[] frame = Codec.encode(Message.class, message);
      to.forEach(node -> network.send(node, Network.Traffic.CONTROL, frame));
    }
  }
}
