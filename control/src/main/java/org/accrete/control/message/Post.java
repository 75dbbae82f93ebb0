package org.accrete.control.message;

import java.util.Collection;
import java.util.List;
import org.accrete.base.wire.Codec;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;

/**
 * Sends control messages.
 *
 * @param up carries what any node may have to say to a coordinator
 * @param down carries the replies
 */
public record Post(Network direct, Network up, Network down) {
  /** A post that sends everything directly. */
  public Post(Network direct) {
    this(direct, direct, direct);
  }

  public void send(NodeId to, Message message) {
    send(List.of(to), message);
  }

  public void send(Collection<NodeId> to, Message message) {
    if (!to.isEmpty()) {
      Network network =
          switch (message) {
            case Message.Ask _, Message.Suspicion _ -> up;
            case Message.Tell _ -> down;
            default -> direct;
          };
      byte[] frame = Codec.encode(Message.class, message);
      to.forEach(node -> network.send(node, Network.Traffic.CONTROL, frame));
    }
  }
}
