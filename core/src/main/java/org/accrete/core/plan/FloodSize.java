package org.accrete.core.plan;

/**
 * How large a flood's cells are to be, and how they are numbered.
 *
 * @param keysPerFirstCentre one key in so many is pending at first. Twice as many hops follow, and
 *     on paths a cell gets half as many vertices
 * @param blockBits a partition has consecutive numbers for 2 to this many of its cells. Its
 *     contacts then pack tightly, and no memory is wasted if it has more cells than another
 */
public record FloodSize(int partitions, int keysPerFirstCentre, int blockBits) {
  /** Any wider, and the cells would hardly be fewer than the vertices. */
  public static final int LEAST_KEYS_PER_FIRST_CENTRE = 100;

  /** So many attempts have a short range of numbers. */
  private static final int SHORT_RANGES = 64;

  /** Of all partitions together. Sixteen such ranges fit an int. */
  private static final int LEAST_SHORT_RANGE = 1 << 28;

  /** A short range has room for this many times the first centres. */
  private static final int CELLS_PER_FIRST_CENTRE = 5;

  private static final int MOST_BLOCK_BITS = 12;

  /** Blocks are no longer than a partition is likely to fill. */
  private static final int KEYS_PER_NUMBER_OF_A_BLOCK = 64;

  private static final int SCOUT_BITS = 3;

  /** For an index of about so many keys. */
  public static FloodSize of(double keys, int partitions, int keysPerFirstCentre) {
    int bits = Math.getExponent(keys / partitions / KEYS_PER_NUMBER_OF_A_BLOCK);
    return new FloodSize(partitions, keysPerFirstCentre, Math.clamp(bits, 0, MOST_BLOCK_BITS));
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
    long block = (number >> blockBits) * partitions + partition;
    return Relabelling.FIRST_CELL + (block << blockBits) + (number & ((1 << blockBits) - 1));
  }

  /**
   * How many cells each partition begins before all others, to see how far those get by themselves.
   * A small flood has none, since that takes some hops.
   */
  public int scouts() {
    return blockBits == MOST_BLOCK_BITS ? 1 << SCOUT_BITS : 0;
  }

  /** The cell's place among the scouts of all partitions, or -1 if it is none. */
  public int scoutOf(long cell) {
    long block = (cell - Relabelling.FIRST_CELL) >>> blockBits;
    int inBlock = (int) (cell - Relabelling.FIRST_CELL) & ((1 << blockBits) - 1);
    return inBlock < scouts() && block < partitions ? (int) block << SCOUT_BITS | inBlock : -1;
  }

  /** The inverse of {@link #scoutOf}. */
  public long cellOfScout(int scout) {
    long block = scout >> SCOUT_BITS;
    return Relabelling.FIRST_CELL + (block << blockBits) + (scout & ((1 << SCOUT_BITS) - 1));
  }

  /** The partition that has the cell's centre. */
  public int partitionOf(long cell) {
    return (int) (((cell - Relabelling.FIRST_CELL) >> blockBits) % partitions);
  }
}
