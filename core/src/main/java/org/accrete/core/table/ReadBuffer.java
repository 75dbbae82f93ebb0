package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.accrete.core.memory.NativeAccess;
import org.accrete.core.memory.RowList;

/**
 * A thread's private copy of some stretches of a run's body. A node has thousands of files open,
 * which could not each have their own.
 */
final class ReadBuffer {
  /** So many stay in the processor's nearest cache. */
  static final int MOST_LINES = 256;

  /** None is longer than a line, so each lies in at most two. */
  static final int MOST_STRETCHES = MOST_LINES / 2;

  /** Reading so many consecutive values takes as long as reading one by itself. */
  static final int SPANNED_PER_STRETCH = 7;

  private static final ThreadLocal<ReadBuffer> OF_THREAD = ThreadLocal.withInitial(ReadBuffer::new);

  /**
   * For each stretch: its first bit in the body, its length, and its {@linkplain #bitsAt place}.
   */
  final long[] firstBits = new long[MOST_STRETCHES];

  final int[] lengths = new int[MOST_STRETCHES];
  final long[] places = new long[MOST_STRETCHES];

  /** The copy of one long stretch. */
  final byte[] bytes = new byte[(MOST_LINES + 1) * Lines.LINE_BYTES];

  /**
   * The copy of many short ones. It is off the heap, so that one loop can read any {@link
   * BitSource}.
   */
  final ByteBuffer copy =
      ByteBuffer.allocateDirect((MOST_LINES + 2) * Lines.LINE_BYTES).alignedSlice(Lines.LINE_BYTES);

  final long copyAddress = MemorySegment.ofBuffer(copy).address();

  /** The lines that were copied, and which of those go on with a stretch from the one before. */
  final long[] lines = new long[MOST_LINES + 1];

  final int[] continuations = new int[MOST_STRETCHES + 1];

  /** Where each series of consecutive positions begins, among those that are being gathered. */
  final int[] breaks = new int[RowList.BLOCK_ROWS + 1];

  final long[] span = new long[MOST_STRETCHES * SPANNED_PER_STRETCH];

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  long touched;

  private ReadBuffer() {}

  static ReadBuffer ofThread() {
    return OF_THREAD.get();
  }

  /**
   * A <i>place</i> is an address in bits. Gives at least 57 bits from there, or 64 if it begins a
   * byte.
   */
  static long bitsAt(long place) {
    return NativeAccess.getLong(place >>> 3) >>> (place & 7);
  }
}
