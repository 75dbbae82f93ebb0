package org.accrete.base.routing;

/**
 * When facts take two hops instead of one.
 *
 * @param directNodes a cluster of up to this many nodes sends directly, and a larger one by relays
 */
public record Routing(int directNodes) {
  public static final Routing DEFAULT = new Routing(48);
}
