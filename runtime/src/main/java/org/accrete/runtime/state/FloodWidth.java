package org.accrete.runtime.state;

/**
 * How many offers and pending facts a flood aims to have in one partition. A wider flood takes
 * fewer hops, but leaves more cells.
 *
 * <p>A cell ends when it runs into another, which happens the sooner the fewer keys are left. So the
 * flood narrows as the square root of those, which leaves the fewest cells for a given number of
 * hops. Paths then take twice as many hops as there are keys for each of the first centres, and end
 * with twice as many cells as they began with.
 */
final class FloodWidth {
  /** Any narrower, and a pass would find few offers for a page, and send small messages. */
  private static final int MOST_KEYS_PER_FIRST_CENTRE = 128;

  /** Any wider, and a large cluster would need more levels of floods, of several stages each. */
  private static final int FEWEST_KEYS_PER_FIRST_CENTRE = 32;

  /** A hop costs as much as so many cells in each partition do, times the number of partitions. */
  private static final int CELLS_PER_HOP_AND_PARTITION = 3;

  /** If cells die young whatever the width, as they do at leaves, waiting only costs hops. */
  private static final int CENTRES_PER_PENDING_FACT = 12;

  private final int keys;
  private final double first;

  FloodWidth(int keys, int partitions) {
    this.keys = keys;
    first =
        Math.clamp(
            Math.sqrt((double) keys * partitions * CELLS_PER_HOP_AND_PARTITION),
            (double) keys / MOST_KEYS_PER_FIRST_CENTRE,
            (double) keys / FEWEST_KEYS_PER_FIRST_CENTRE);
  }

  /** When so many keys have no cell yet, and so many have become centres. */
  int at(int keysLeft, int centres) {
    double narrowed = first * Math.sqrt((double) keysLeft / Math.max(1, keys));
    int widened = centres / CENTRES_PER_PENDING_FACT;
    return (int) Math.ceil(Math.max(Math.max(narrowed, widened), Math.sqrt(keys)));
  }
}
