package org.accrete.core.table;

import org.accrete.core.memory.Pager;
import org.jspecify.annotations.Nullable;

/**
 * Reads a series from its file, or from an unpacked copy in the node's spare memory.
 *
 * <p>The copy is begun once scattered reads have cost about as much as it will, so a lookup never
 * pays for one. It grows with each later read, so that no step is long. The node may recall the
 * memory on any thread, and reads then go to the file again.
 */
final class CachedSeries implements Series {
  /** Unpacking so many bytes, into fresh memory, takes as long as it then saves in one read. */
  private static final int BYTES_UNPACKED_PER_PROBE = 20;

  /** While the copy is being made, each value that is probed adds so many to it. */
  private static final int ADDED_PER_PROBE = 256;

  private final PackedSeries packed;
  private final boolean signed;
  private Pager pager = Pager.NONE;
  private @Nullable UnpackedSeries copy;
  private long probes;

  /** The bytes of an unpacked value, or 0 until that matters. */
  private int width;

  /** It is {@code signed} if its bounds are those of its values as signed numbers. */
  CachedSeries(PackedSeries packed, boolean signed) {
    this.packed = packed;
    this.signed = signed;
  }

  /** Gives up any copy, and borrows the next from this pager. */
  synchronized void cacheIn(Pager lender) {
    release();
    pager = lender;
  }

  private synchronized void release() {
    if (copy != null) {
      pager.giveBack(copy.block);
    }
    copy = null;
    probes = 0;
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

  private boolean wouldHavePaid() {
    long bytes = probes * BYTES_UNPACKED_PER_PROBE;
    if (bytes > packed.size() && width == 0) {
      width = Math.max(1, UnpackedSeries.width(packed, signed));
    }
    return width > 0 && bytes > packed.size() * width;
  }

  private Series forProbes(int count) {
    probes += count;
    if (copy == null && wouldHavePaid() && !packed.isReadByPage()) {
      probes = 0;
      copy =
          UnpackedSeries.begin(packed, signed, bytes -> pager.borrow(bytes, this::release))
              .orElse(null);
    }
    return copy != null && copy.extend((long) count * ADDED_PER_PROBE) ? copy : packed;
  }
}
