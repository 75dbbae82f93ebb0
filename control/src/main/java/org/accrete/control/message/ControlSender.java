package org.accrete.control.message;

import java.util.Collection;
import java.util.List;
import org.accrete.control.api.Refusal;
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
  /** What forwarding may add to a frame. */
  private static final int ROUTE_BYTES = 64 << 10;

  /** A sender that sends everything directly. */
  public ControlSender(Network direct) {
    this(direct, direct, direct);
  }

  /** Sends the reply, or a refusal if it is longer than this or than a frame. */
  public void reply(NodeId to, long id, LeaderReply reply, long mostBytes) {
    long limit = Math.min(mostBytes, Network.MAX_FRAME_BYTES - ROUTE_BYTES);
    Codec.encodeWithin(limit, ControlMessage.class, new ControlMessage.CallReply(id, reply))
        .ifPresentOrElse(
            frame -> down.send(to, Network.Traffic.CONTROL, frame),
            () -> send(to, new ControlMessage.CallReply(id, tooLong(limit))));
  }

  private static LeaderReply tooLong(long limit) {
    return new LeaderReply.Refused(
        Refusal.Kind.FAILED,
        "the reply would take more than %d MiB; use fewer relations, or shorter names and constants"
            .formatted(limit >> 20));
  }

  public void send(NodeId to, HealthMessage message) {
    send(to, new ControlMessage.Health(message));
  }

  public void send(NodeId to, ControlMessage message) {
    send(List.of(to), message);
  }

  public void send(Collection<NodeId> to, ControlMessage message) {
    if (!to.isEmpty()) {
      Network network =
          switch (message) {
            case ControlMessage.Call _, ControlMessage.Suspicion _ -> up;
            case ControlMessage.Health(HealthMessage.Strain _) -> up;
            case ControlMessage.CallReply _ -> down;
            default -> direct;
          };
      byte[] frame = Codec.encode(ControlMessage.class, message);
      to.forEach(node -> network.send(node, Network.Traffic.CONTROL, frame));
    }
  }
}
