package org.accrete.server;

import org.accrete.control.Node;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.server.consensus.RaftConsensus;
import org.accrete.server.process.ThreadScheduler;
import org.accrete.server.rpc.RpcChannel;
import org.accrete.server.transport.LinkListener;

/** Stands between the transport and the parts of a node, and gives each its own traffic. */
final class FrameDispatcher implements Network.Receiver, LinkListener {
  /** Workers that are busy for less of the time can afford every packet. */
  private static final double EASY_SHARE = 0.5;

  private static final int MOST_RESTS_WANTED = 2;

  private final Node node;
  private final ThreadScheduler threads;
  private final RpcChannel requests;
  private final RaftConsensus consensus;

  FrameDispatcher(
      Node node, ThreadScheduler threads, RpcChannel requests, RaftConsensus consensus) {
    this.node = node;
    this.threads = threads;
    this.requests = requests;
    this.consensus = consensus;
  }

  @Override
  public void receive(NodeId from, Traffic traffic, byte[] frame) {
    switch (traffic) {
      case CONSENSUS -> consensus.receive(from, frame);
      case REQUESTS -> requests.receive(from, frame);
      default -> node.receive(from, traffic, frame);
    }
  }

  @Override
  public void linkBroken(NodeId peer, boolean ofFacts) {
    if (ofFacts) {
      node.linkBroken(peer);
    }
    requests.unreachable(peer);
    consensus.linkBroken(peer);
  }

  @Override
  public boolean isNeighbour(NodeId peer) {
    return node.router().nextHop(peer).equals(peer);
  }

  @Override
  public boolean limitsPackets() {
    return node.isCrowded() || (!node.runsOneStageOnFewNodes() && threads.workersAreBusy());
  }

  @Override
  public long longestRestNanos() {
    return node.router().maxBatchDelayNanos();
  }

  /** It grows from nothing as the workers run out of idle time. */
  @Override
  public long wantedRestNanos() {
    double pressure = Math.max(0, threads.workersBusyShare() - EASY_SHARE) / (1 - EASY_SHARE);
    return (long) (pressure * MOST_RESTS_WANTED * (double) longestRestNanos());
  }

  @Override
  public void peerRefused(NodeId peer) {
    node.peerRefused(peer);
    consensus.unreachable(peer);
  }
}
