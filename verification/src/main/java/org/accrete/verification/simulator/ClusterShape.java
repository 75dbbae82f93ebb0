package org.accrete.verification.simulator;

import org.accrete.verification.programs.SeededRandom;

/**
 * The shape of a simulated cluster.
 *
 * @param partitions 0 to let the cluster choose
 * @param racks over how many the hosts are dealt out in turn; 0 for none
 * @param copies of loaded and saved data
 */
public record ClusterShape(
    int nodes,
    int nodesPerHost,
    int coordinators,
    int workers,
    int partitions,
    int racks,
    int copies) {
  private static final int LARGE = 32;

  /** With no racks, and the usual three copies. */
  public ClusterShape(int nodes, int nodesPerHost, int coordinators, int workers, int partitions) {
    this(nodes, nodesPerHost, coordinators, workers, partitions, 0, 3);
  }

  /** Some clusters keep only two copies, since a third would hide the loss of the second. */
  static ClusterShape draw(SeededRandom random, RandomScenario scenario) {
    SeededRandom own = new SeededRandom(scenario.seed());
    return drawMachines(random, scenario)
        .with(own.oneOf(0, 0, 2, 3, 4), own.oneOf(2, 2, 3, 3, 3, 3, 3, 4));
  }

  ClusterShape with(int newRacks, int newCopies) {
    return new ClusterShape(
        nodes, nodesPerHost, coordinators, workers, partitions, newRacks, newCopies);
  }

  /** Empty if there are no racks. */
  String rackOf(int host) {
    return racks == 0 ? "" : "rack" + host % racks;
  }

  private static ClusterShape drawMachines(SeededRandom random, RandomScenario scenario) {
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
