package org.accrete.server;

import org.accrete.core.env.Tune;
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
    double from = Tune.get("from", 0.6);
    double pressure = Math.max(0, threads.workersBusyShare() - from) / (1 - from);
    return (long) (pressure * Tune.get("pace", 2) * (double) longestRestNanos());
  }

  @Override
  public void peerRefused(NodeId peer) {
    node.peerRefused(peer);
    consensus.unreachable(peer);
  }
}
