package org.accrete.server;

import java.util.Optional;
import org.accrete.control.Node;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.server.consensus.RaftConsensus;
import org.accrete.server.rpc.RpcChannel;
import org.accrete.server.transport.LinkListener;

/**
 * Stands between the transport and the parts of a node, and gives each its own traffic.
 *
 * <p>It keeps a coordinator out of the cluster until it has caught up with the log. A node that is
 * shown as up can therefore vote, and an operator may safely stop the next one.
 */
final class FrameDispatcher implements Network.Receiver, LinkListener {
  private final Node node;
  private final RpcChannel requests;
  private final Optional<RaftConsensus> consensus;

  FrameDispatcher(Node node, RpcChannel requests, Optional<RaftConsensus> consensus) {
    this.node = node;
    this.requests = requests;
    this.consensus = consensus;
  }

  /** The network as the node sees it. */
  static Network mutedUntilCaughtUp(Network network, Optional<RaftConsensus> consensus) {
    return (to, traffic, frame) -> {
      if (traffic != Traffic.CONTROL || consensus.isEmpty() || consensus.get().caughtUp()) {
        network.send(to, traffic, frame);
      }
    };
  }

  @Override
  public void receive(NodeId from, Traffic traffic, byte[] frame) {
    switch (traffic) {
      case CONSENSUS -> consensus.ifPresent(coordinator -> coordinator.receive(from, frame));
      case REQUESTS -> requests.receive(from, frame);
      default -> node.receive(from, traffic, frame);
    }
  }

  @Override
  public void linkBroken(NodeId peer) {
    node.linkBroken(peer);
    requests.unreachable(peer);
    consensus.ifPresent(coordinator -> coordinator.unreachable(peer));
  }

  @Override
  public boolean isNeighbour(NodeId peer) {
    return node.router().nextHop(peer).equals(peer);
  }

  @Override
  public boolean isCrowded() {
    return node.isCrowded();
  }

  @Override
  public long longestRestNanos() {
    return node.router().maxBatchDelayNanos();
  }

  @Override
  public void peerRefused(NodeId peer) {
    node.peerRefused(peer);
  }
}
