package org.accrete.core.routing;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;

/**
 * Sends facts directly or by way of one relay, as the {@link RoutingPolicy} says. Safe for any
 * thread.
 *
 * <p>A relay keeps no state: it passes each frame straight to its own link to the destination,
 * which bounds the frames that wait and writes those of a whole row together. So a lost relay is
 * only lost frames. Other traffic goes to few peers anyway, and must not depend on a third node's
 * health.
 */
public final class Router implements Network, Network.Receiver {
  /** Room for two addresses. */
  private static final int MAX_RELAYED_BYTES = MAX_FRAME_BYTES - 4096;

  /** Sending so many bytes a second time costs as much as a packet of their own. */
  private static final int LEAST_BULK_BYTES = 8 << 10;

  private static final long NANOS_PER_SMALL_PACKET = 2_000_000;

  /** Begins a relayed frame, after its own length. */
  private record Envelope(NodeId from, NodeId to) {}

  private final NodeId self;
  private final RoutingPolicy routing;
  private final Network links;
  private final Predicate<NodeId> prepareLink;
  private final Receiver receiver;
  private volatile RelayGrid grid = new RelayGrid(List.of(), List.of(), 1);

  /** Frames that arrive by {@code links} go to {@link #receive}, and from there to the receiver. */
  public Router(
      NodeId self,
      RoutingPolicy routing,
      Network links,
      Predicate<NodeId> prepareLink,
      Receiver receiver) {
    this.self = self;
    this.routing = routing;
    this.links = links;
    this.prepareLink = prepareLink;
    this.receiver = receiver;
  }

  /**
   * Nodes that disagree about this for a while only use more links.
   *
   * @param members every node, up or down, in the same order everywhere and host by host
   */
  public void update(List<NodeId> members, Collection<NodeId> up, int hosts) {
    grid = new RelayGrid(members, up, Math.max(1, Math.round((float) members.size() / hosts)));
  }

  @Override
  public NodeId nextHop(NodeId to) {
    RelayGrid current = grid;
    return current.size() > routing.directNodes() ? current.nextHop(self, to) : to;
  }

  @Override
  public NodeId otherHop(NodeId to) {
    NodeId first = nextHop(to);
    // The way back turns at the other corner.
    NodeId other = first.equals(to) ? self : grid.nextHop(to, self);
    return other.equals(self) ? first : other;
  }

  /** How long a link may hold facts back, so that all of them make few enough small packets. */
  public long maxBatchDelayNanos() {
    RelayGrid current = grid;
    return current.size() > routing.directNodes() ? current.links() * NANOS_PER_SMALL_PACKET : 0;
  }

  @Override
  public void send(NodeId to, Traffic traffic, byte[] frame) {
    NodeId hop = traffic == Traffic.FACTS ? nextHop(to) : to;
    if (hop.equals(to) || skipsRelay(to, frame)) {
      links.send(to, traffic, frame);
    } else {
      byte[] envelope = Codec.encode(Envelope.class, new Envelope(self, to));
      int start = Integer.BYTES + envelope.length;
      links.send(
          hop,
          Traffic.RELAYED,
          ByteBuffer.allocate(start + frame.length).putInt(start).put(envelope).put(frame).array());
    }
  }

  private boolean skipsRelay(NodeId to, byte[] frame) {
    return frame.length >= MAX_RELAYED_BYTES
        || (frame.length >= LEAST_BULK_BYTES
            && grid.size() <= ClusterSize.MOST_FULLY_MESHED
            && prepareLink.test(to));
  }

  @Override
  public void receive(NodeId from, Traffic traffic, byte[] frame) {
    if (traffic != Traffic.RELAYED) {
      receiver.receive(from, traffic, frame);
      return;
    }
    int start = frame.length < Integer.BYTES ? -1 : ByteBuffer.wrap(frame).getInt();
    Envelope envelope = Codec.decode(Envelope.class, frame, Integer.BYTES, start);
    if (envelope.to().equals(self)) {
      receiver.receive(
          envelope.from(), Traffic.FACTS, Arrays.copyOfRange(frame, start, frame.length));
    } else {
      links.send(envelope.to(), Traffic.RELAYED, frame);
    }
  }
}
