package org.accrete.core.table;

import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.memory.MemoryBlock;

/** Reads a series from its file, or from an {@link UnpackedSeries} once it is probed often. */
final class CachedSeries extends ProbeCache<UnpackedSeries> implements Series {
  /** Unpacking so many bytes, into fresh memory, takes as long as it then saves in one read. */
  private static final int BYTES_UNPACKED_PER_PROBE = 6;

  private final boolean signed;

  /** The bytes of an unpacked value, or 0 until that matters. */
  private int width;

  /** It is {@code signed} if its bounds are those of its values as signed numbers. */
  CachedSeries(PackedSeries packed, boolean signed) {
    super(packed);
    this.signed = signed;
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
  public synchronized void seek(int[] positions, int[] ends, int count, long[] wanted) {
    forProbes(count).seek(positions, ends, count, wanted);
  }

  @Override
  boolean wouldHavePaid(long probed) {
    long bytes = probed * BYTES_UNPACKED_PER_PROBE;
    if (bytes > packed.size() && width == 0) {
      width = Math.max(1, UnpackedSeries.width(packed, signed));
    }
    return width > 0 && bytes > packed.size() * width;
  }

  @Override
  Optional<UnpackedSeries> begin(LongFunction<Optional<MemoryBlock>> room) {
    return UnpackedSeries.begin(packed, signed, room);
  }

  private Series forProbes(int count) {
    UnpackedSeries copy = copyFor(count);
    return copy == null ? packed : copy;
  }
}
