package org.accrete.core.table;

import org.accrete.core.memory.RowList;

/** The bits that a {@link PackedSeries} is read from. They are verified before they are used. */
sealed interface BitSource permits LineReader, SeriesCopy {
  /** Unpacks at most {@link RowList#BLOCK_ROWS} consecutive values to {@code out[at..]}. */
  void unpack(long firstBit, int width, int count, long[] out, int at);

  /**
   * Makes the first of the stretches that the buffer lists readable until the next call, and fills
   * in their places.
   */
  void fetchEach(int count, ReadBuffer buffer);

  /** Begins to bring a stretch into the processor's cache. The result must be kept. */
  long touch(long firstBit, long endBit);
}
