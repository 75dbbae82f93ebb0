package org.accrete.runtime.port;

/**
 * What decides how long the cluster needs to make up for the loss of any one host.
 *
 * @param workers those of all nodes that own partitions
 * @param share the most partitions that one worker would take over, as a fraction of those that a
 *     worker has on average; at most 1
 * @param rebuildNanos how long the tables that are in use and have no copies took to make
 */
public record TakeoverCost(int workers, double share, long rebuildNanos) {
  /** One worker would take over all that another has. */
  public static final TakeoverCost UNSHARED = new TakeoverCost(1, 1, 0);

  public TakeoverCost withRebuildsOf(long nanos) {
    return new TakeoverCost(workers, share, nanos);
  }
}
