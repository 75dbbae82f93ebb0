package org.accrete.base.routing;

/**
 * When facts take two hops instead of one.
 *
 * @param directNodes a cluster of up to this many nodes sends everything directly
 * @param mixedNodes one of up to this many relays only small frames; a larger one relays all
 * @param smallFrameBytes the longest frame that counts as small
 */
public record Routing(int directNodes, int mixedNodes, int smallFrameBytes) {
  public static final Routing DEFAULT = new Routing(128, 256, 8 << 10);

  boolean relays(int nodes, int frameBytes) {
    return nodes > mixedNodes || (nodes > directNodes && frameBytes <= smallFrameBytes);
  }
}
