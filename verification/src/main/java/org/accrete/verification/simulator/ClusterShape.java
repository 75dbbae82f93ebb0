package org.accrete.verification.simulator;

import org.accrete.verification.programs.SeededRandom;

/**
 * The shape of a simulated cluster.
 *
 * @param partitions 0 to let the cluster choose
 */
public record ClusterShape(
    int nodes, int nodesPerHost, int coordinators, int workers, int partitions) {
  private static final int LARGE = 32;

  static ClusterShape draw(SeededRandom random, RandomScenario scenario) {
    int nodes =
        scenario.nodes() > 0
            ? scenario.nodes()
            : scenario.isStorm() || scenario.isRace() || scenario.isAmbush()
                ? random.between(4, 5)
                : random.oneOf(1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 6);
    int nodesPerHost = nodes >= 5 && random.chance(0.6) ? Math.max(2, nodes / LARGE) : 1;
    int hosts = Math.ceilDiv(nodes, nodesPerHost);
    int coordinators = hosts >= 5 && random.chance(0.3) ? 5 : hosts >= 3 ? 3 : 1;
    return nodes >= LARGE
        ? new ClusterShape(nodes, nodesPerHost, coordinators, 1, nodes)
        : new ClusterShape(
            nodes,
            nodesPerHost,
            coordinators,
            random.oneOf(1, 1, 2),
            random.chance(0.03) ? 0 : random.between(Math.max(1, nodes - 1), 2 * nodes + 1));
  }

  boolean isLarge() {
    return nodes >= LARGE;
  }

  int hosts() {
    return Math.ceilDiv(nodes, nodesPerHost);
  }
}
