package org.accrete.core.plan;

/**
 * How large a flood's cells are to be, and how they are numbered.
 *
 * @param keysPerFirstCentre one key in so many is pending at first. Twice as many hops follow, and
 *     on paths a cell gets half as many vertices
 */
public record FloodSize(int partitions, int keysPerFirstCentre) {
  /** Any wider, and the cells would hardly be fewer than the vertices. */
  public static final int LEAST_KEYS_PER_FIRST_CENTRE = 100;

  /** So many attempts have a short range of numbers. */
  private static final int SHORT_RANGES = 64;

  /** Of all partitions together. Sixteen such ranges fit an int. */
  private static final int LEAST_SHORT_RANGE = 1 << 28;

  /** A short range has room for this many times the first centres. */
  private static final int CELLS_PER_FIRST_CENTRE = 5;

  /** The widest flood, which takes the fewest hops. */
  public FloodSize(int partitions) {
    this(partitions, LEAST_KEYS_PER_FIRST_CENTRE);
  }

  /**
   * The number of a partition's cell. No two partitions or serial numbers share one.
   *
   * <p>Far fewer keys become centres than might. So an attempt's first cells lie in a short range,
   * which keeps them within four bytes after many rewinds.
   *
   * @param keys of the partition
   * @param serial the attempt times the keys, plus the cells that this attempt has made here
   */
  public long cell(int partition, int keys, long serial) {
    long likely = (long) keys * CELLS_PER_FIRST_CENTRE / keysPerFirstCentre;
    long range = Math.min(keys, Math.max(likely, LEAST_SHORT_RANGE / partitions));
    long attempt = serial / keys;
    long made = serial % keys;
    long number =
        attempt < SHORT_RANGES && made < range
            ? attempt * range + made
            : SHORT_RANGES * range + serial;
    return Relabelling.FIRST_CELL + number * partitions + partition;
  }
}
