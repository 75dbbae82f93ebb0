package org.accrete.control.message;

import java.util.Collection;
import java.util.List;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;

/**
 * Sends control messages.
 *
 * @param up carries what any node may have to say to a coordinator
 * @param down carries the replies
 */
public record ControlSender(Network direct, Network up, Network down) {
  /** A sender that sends everything directly. */
  public ControlSender(Network direct) {
    this(direct, direct, direct);
  }

  public void send(NodeId to, ControlMessage message) {
    send(List.of(to), message);
  }

  public void send(Collection<NodeId> to, ControlMessage message) {
    if (!to.isEmpty()) {
      Network network =
          switch (message) {
            case ControlMessage.Call _, ControlMessage.Suspicion _ -> up;
            case ControlMessage.CallReply _ -> down;
            default -> direct;
          };
      byte[] frame = Codec.encode(ControlMessage.class, message);
      to.forEach(node -> network.send(node, Network.Traffic.CONTROL, frame));
    }
  }
}
