package org.accrete.verification.simulator;

import org.accrete.verification.programs.Dice;

/**
 * The shape of a simulated cluster.
 *
 * @param partitions 0 to let the cluster choose
 */
record Layout(int nodes, int nodesPerHost, int coordinators, int workers, int partitions) {
  private static final int LARGE = 32;

  static Layout draw(Dice dice, Setup setup) {
    int nodes =
        setup.nodes() > 0
            ? setup.nodes()
            : setup.isStorm() || setup.isRace() || setup.isAmbush()
                ? dice.between(4, 5)
                : dice.oneOf(1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 6);
    int nodesPerHost = nodes >= 5 && dice.chance(0.6) ? Math.max(2, nodes / LARGE) : 1;
    int hosts = Math.ceilDiv(nodes, nodesPerHost);
    int coordinators = hosts >= 5 && dice.chance(0.3) ? 5 : hosts >= 3 ? 3 : 1;
    return nodes >= LARGE
        ? new Layout(nodes, nodesPerHost, coordinators, 1, nodes)
        : new Layout(
            nodes,
            nodesPerHost,
            coordinators,
            dice.oneOf(1, 1, 2),
            dice.chance(0.03) ? 0 : dice.between(Math.max(1, nodes - 1), 2 * nodes + 1));
  }

  boolean isLarge() {
    return nodes >= LARGE;
  }

  int hosts() {
    return Math.ceilDiv(nodes, nodesPerHost);
  }
}
