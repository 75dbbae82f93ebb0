package org.accrete.core.table;

import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.memory.MemoryBlock;

/** Reads a series from its file, or from a {@link SeriesCopy} once it is probed often. */
final class CachedSeries extends ProbeCache<SeriesCopy> implements Series {
  /** Copying so many bytes, into fresh memory, takes as long as it then saves in one read. */
  private static final int BYTES_COPIED_PER_PROBE = 6;

  /**
   * A series of at most so many bytes a value is copied so many times sooner. The copy is small
   * beside the state of a query that probes it that often, and lies in few huge pages.
   */
  private static final int NARROW_BYTES = 2;

  private static final int SOONER_IF_NARROW = 4;

  /** What a copy would take, or 0 until that matters. */
  private long bytes;

  CachedSeries(PackedSeries packed) {
    super(packed);
  }

  @Override
  public synchronized void read(long from, int count, long[] out, int at) {
    forProbes(0).read(from, count, out, at);
  }

  @Override
  public synchronized long get(long position) {
    return forProbes(1).get(position);
  }

  @Override
  public synchronized void gather(int[] positions, int count, long[] out) {
    forProbes(count).gather(positions, count, out);
  }

  @Override
  public synchronized void gatherPairs(int[] positions, int count, long[] firsts, long[] seconds) {
    forProbes(count).gatherPairs(positions, count, firsts, seconds);
  }

  @Override
  boolean wouldHavePaid(long probed) {
    long paid = probed * BYTES_COPIED_PER_PROBE;
    if (paid * SOONER_IF_NARROW * Byte.SIZE <= packed.size()) {
      return false;
    }
    return bytes() < (bytes() <= packed.size() * NARROW_BYTES ? SOONER_IF_NARROW * paid : paid);
  }

  private long bytes() {
    bytes = bytes == 0 ? SeriesCopy.bytesFor(packed) : bytes;
    return bytes;
  }

  @Override
  Optional<SeriesCopy> begin(LongFunction<Optional<MemoryBlock>> room) {
    return room.apply(bytes()).map(block -> new SeriesCopy(packed, block));
  }

  private Series forProbes(int count) {
    SeriesCopy copy = copyFor(count);
    return copy == null ? packed : copy.series();
  }
}
