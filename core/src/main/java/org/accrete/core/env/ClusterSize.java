package org.accrete.core.env;

/**
 * Everything that depends on how many nodes there are. Behaviour switches at a few sizes of cluster
 * and one of host, and three intervals stretch gradually.
 */
public final class ClusterSize {
  /** Among more nodes than this, rows travel by relays and not by a link to each node. */
  public static final int MOST_DIRECTLY_LINKED = 48;

  /** Among more nodes than this, even large frames take no direct link. */
  public static final int MOST_FULLY_MESHED = 256;

  private static final int MOST_IN_SMALL_CLUSTER = 8;
  private static final int FEWEST_IN_LARGE_CLUSTER = 20;
  private static final int FEWEST_IN_HUGE_CLUSTER = 100;
  private static final int FEWEST_ON_CROWDED_HOST = 16;
  private static final int FEWEST_ON_CROWDED_HOST_OF_MANY = 3;

  private ClusterSize() {}

  /**
   * Whether one node is a large share of the cluster. Partitions then divide evenly also after a
   * loss; long stages rest while a lookup runs; only huge stages run as tasks; and there are too
   * few links for packets to need a budget.
   */
  public static boolean isSmall(int nodes) {
    return nodes <= MOST_IN_SMALL_CLUSTER;
  }

  /**
   * Whether a lost node's partitions and copies fall to a few of the others, for which all then
   * wait. It then matters which nodes take them.
   */
  public static boolean isLarge(int nodes) {
    return nodes >= FEWEST_IN_LARGE_CLUSTER;
  }

  /**
   * Whether a coordinator with so many threads is spared most work, in case it leads. Leading takes
   * most of a core among dozens of nodes. Among a hundred it takes more, and a commit that queues
   * behind a load's rows holds up every node.
   */
  public static boolean sparesCoordinator(int threads, int nodes) {
    return threads
        <= (nodes >= FEWEST_IN_HUGE_CLUSTER ? 2 : nodes >= FEWEST_IN_LARGE_CLUSTER ? 1 : 0);
  }

  /** Whether each node has a link to every other, and a packet on each costs real time. */
  public static boolean hasManyDirectLinks(int nodes) {
    return nodes >= FEWEST_IN_LARGE_CLUSTER && nodes <= MOST_DIRECTLY_LINKED;
  }

  /**
   * Whether so many nodes share a host's network that some of their links are always stalled. Among
   * hundreds of nodes a few are enough, since a load links each of them to every other.
   */
  public static boolean isCrowdedHost(int nodesOnHost, int nodes) {
    return nodesOnHost
        >= (nodes > MOST_FULLY_MESHED ? FEWEST_ON_CROWDED_HOST_OF_MANY : FEWEST_ON_CROWDED_HOST);
  }

  /**
   * By how much the failure timeout's floor is multiplied, unless the operator sets it. The longest
   * stall among many nodes is longer than among few, and so is the recovery from a wrong guess.
   */
  public static int timeoutMultiplier(int nodes) {
    return Math.clamp(Math.ceilDiv(nodes, 200), 1, 4);
  }

  /** By how much less often health is sampled, so that reports and tests do not swamp a leader. */
  public static int healthMultiplier(int nodes) {
    return Math.max(1, Math.ceilDiv(nodes, 200));
  }

  /** By how much less often requests are repeated, so that a slow leader is not made slower. */
  public static int resendMultiplier(int nodes) {
    return Math.clamp(nodes / 100, 1, 8);
  }
}
