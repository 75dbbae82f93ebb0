package org.accrete.core.routing;

import org.accrete.core.env.ClusterSize;

/**
 * When facts take two hops instead of one.
 *
 * @param directNodes a cluster of up to this many nodes sends directly, and a larger one by relays
 */
public record RoutingPolicy(int directNodes) {
  public static final RoutingPolicy DEFAULT = new RoutingPolicy(ClusterSize.MOST_DIRECTLY_LINKED);
}
