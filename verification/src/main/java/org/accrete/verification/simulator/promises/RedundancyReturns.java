package org.accrete.verification.simulator.promises;

import org.accrete.control.api.ClusterReport;

/** With no operator, lost copies are made again, and every node that came back is up. */
final class RedundancyReturns implements Promise {
  @Override
  public void check(Observation observation) {
    if (observation instanceof Observation.Settled(ClusterReport cluster, int liveNodes)) {
      long up =
          cluster.nodes().stream().filter(node -> node.state() == ClusterReport.State.UP).count();
      require(
          cluster.underReplicated() == 0
              && cluster.copies().incomplete() == 0
              && cluster.moving() == 0
              && up == liveNodes,
          () -> liveNodes + " nodes are alive, but the cluster stays at " + cluster);
    }
  }
}
