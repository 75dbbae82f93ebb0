package org.accrete.core.table;

/** A sequence of longs in a run, as a probe reads it: a column, or a part of the index. */
sealed interface Series permits CachedSeries, PackedSeries {
  /** Reads consecutive values to {@code out[at..]}. */
  void read(long from, int count, long[] out, int at);

  default long get(long position) {
    long[] value = new long[1];
    read(position, 1, value, 0);
    return value[0];
  }

  /** Reads scattered values. */
  void gather(int[] positions, int count, long[] out);

  /** Reads scattered values and those that follow them. Only for a series of the index. */
  void gatherPairs(int[] positions, int count, long[] firsts, long[] seconds);
}
