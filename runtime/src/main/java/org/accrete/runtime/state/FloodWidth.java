package org.accrete.runtime.state;

import org.accrete.core.plan.FloodSize;

/**
 * How many offers and pending facts a flood aims to have in one partition. A wider flood takes
 * fewer hops, but leaves more cells.
 *
 * <p>A cell ends when it runs into another, which happens the sooner the fewer keys are left. So
 * the flood narrows as the square root of those, which leaves the fewest cells for a given number
 * of hops. Paths then take twice as many hops as there are keys for each of the first centres, and
 * end with twice as many cells as they began with.
 */
final class FloodWidth {
  /**
   * If cells die young whatever the width, as they do at leaves, waiting only costs hops. So the
   * width is at least what this many keys for each centre so far would begin with.
   */
  private static final int KEYS_PER_CENTRE = 8;

  private FloodWidth() {}

  /**
   * For an index of so many keys, when so many have no cell yet and so many have become centres.
   */
  static int of(FloodSize size, int keys, int keysLeft, int centres) {
    double narrowed = Math.sqrt((double) keys * keysLeft) / size.keysPerFirstCentre();
    double widened = (double) centres * KEYS_PER_CENTRE / size.keysPerFirstCentre();
    return (int) Math.ceil(Math.max(Math.max(narrowed, widened), Math.sqrt(keys)));
  }
}
