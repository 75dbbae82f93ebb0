package org.accrete.control.tree;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.wire.Codec;

/**
 * Carries requests and suspicions up the tree, and replies back down, so that a coordinator hears
 * from the top of the tree alone.
 *
 * <p>It may lose any message, because each is repeated for as long as it matters. A dead ancestor
 * holds nothing up for long: its own parent accuses it by a way that does not lead through it, and
 * its children, out of touch, go round it until they have a new one.
 */
public final class TreeRouter implements Network {
  /**
   * How many suspicions of its subtree a node passes on at a time. The rest are repeated until
   * these are settled, which mostly settles them too.
   */
  private static final int MOST_FORWARDED = 4;

  private static final int LARGE_REPLY_BYTES = 16 << 10;

  private record ForwardedSuspicion(NodeId accuser, NodeId accused) {}

  private final NodeId self;
  private final HeartbeatSettings timings;
  private final Scheduler clock;
  private final Network links;
  private final Supplier<List<NodeId>> ancestors;
  private final BiConsumer<NodeId, ControlMessage> receiver;
  private final Map<NodeId, List<NodeId>> replyRoutes = new HashMap<>();
  private final Map<ForwardedSuspicion, Long> passedAt = new HashMap<>();

  /**
   * Makes a router for the control agent, whose thread alone may use it.
   *
   * @param wayUp this node's ancestors below the root, nearest first
   * @param receiver takes what has reached this node, and who wrote it
   */
  public TreeRouter(
      NodeId self,
      HeartbeatSettings timings,
      Scheduler clock,
      Network links,
      Supplier<List<NodeId>> wayUp,
      BiConsumer<NodeId, ControlMessage> receiver) {
    this.self = self;
    this.timings = timings;
    this.clock = clock;
    this.links = links;
    this.ancestors = wayUp;
    this.receiver = receiver;
  }

  /** Sends to a coordinator by way of this node's ancestors. */
  @Override
  public void send(NodeId to, Traffic traffic, byte[] frame) {
    List<NodeId> between = to.equals(self) ? List.of() : ancestors.get();
    sendBy(
        between.stream().takeWhile(node -> !node.equals(to)).toList(), to, Traffic.CONTROL, frame);
  }

  /** Sends by the way that the node's latest request came. */
  public void reply(NodeId to, byte[] frame) {
    sendBy(replyRoutes.getOrDefault(to, List.of()), to, trafficOfReply(frame), frame);
  }

  /** Takes any control message, and passes it on or hands it to the receiver. */
  public void receive(NodeId from, ControlMessage message) {
    if (!(message instanceof ControlMessage.Forwarded(List<NodeId> route, byte[] frame))) {
      arrive(from, List.of(), message);
      return;
    }
    int here = route.indexOf(self);
    ControlMessage inner = Codec.decode(ControlMessage.class, frame);
    if (here == route.size() - 1) {
      arrive(route.getFirst(), route.subList(1, here), inner);
    } else if (!(inner instanceof ControlMessage.Suspicion suspicion)
        || hasRoomFor(new ForwardedSuspicion(route.getFirst(), suspicion.peer()))) {
      Traffic traffic =
          inner instanceof ControlMessage.CallReply ? trafficOfReply(frame) : Traffic.CONTROL;
      links.send(route.get(here + 1), traffic, Codec.encode(ControlMessage.class, message));
    }
  }

  private void arrive(NodeId author, List<NodeId> between, ControlMessage message) {
    if (message instanceof ControlMessage.Call) {
      replyRoutes.put(author, between.reversed());
    }
    receiver.accept(author, message);
  }

  /** Analysts can ask for any number of these, and a link that overflows costs an epoch. */
  private static Traffic trafficOfReply(byte[] frame) {
    return frame.length > LARGE_REPLY_BYTES ? Traffic.LARGE_REPLIES : Traffic.CONTROL;
  }

  private void sendBy(List<NodeId> between, NodeId to, Traffic traffic, byte[] frame) {
    if (between.isEmpty()) {
      links.send(to, traffic, frame);
      return;
    }
    List<NodeId> route = new ArrayList<>(between);
    route.addFirst(self);
    route.addLast(to);
    links.send(
        between.getFirst(),
        traffic,
        Codec.encode(ControlMessage.class, new ControlMessage.Forwarded(route, frame)));
  }

  private boolean hasRoomFor(ForwardedSuspicion open) {
    long now = clock.nanos();
    passedAt.values().removeIf(at -> now - at > 3 * timings.heartbeatNanos());
    if (passedAt.size() == MOST_FORWARDED && !passedAt.containsKey(open)) {
      return false;
    }
    passedAt.put(open, now);
    return true;
  }
}
