package org.accrete.core.table;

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

  /** For each stretch: its first bit in the body, its length, and its first bit in the copy. */
  final long[] firstBits = new long[MOST_STRETCHES];

  final int[] lengths = new int[MOST_STRETCHES];
  final int[] places = new int[MOST_STRETCHES];
  final byte[] bytes = new byte[(MOST_LINES + 1) * Lines.LINE_BYTES];

  /** The lines that were copied, and which of those go on with a stretch from the one before. */
  final long[] lines = new long[MOST_LINES + 1];

  final int[] continuations = new int[MOST_STRETCHES + 1];

  final long[] span = new long[MOST_STRETCHES * SPANNED_PER_STRETCH];

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  long touched;

  private ReadBuffer() {}

  static ReadBuffer ofThread() {
    return OF_THREAD.get();
  }

  /** At least 57 bits of the copy, or 64 if the place begins a byte. */
  long bitsFrom(int place) {
    return (long) Lines.LONGS.get(bytes, place >>> 3) >>> (place & 7);
  }
}
