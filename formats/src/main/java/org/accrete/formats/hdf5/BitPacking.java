package org.accrete.formats.hdf5;

/** Values of equal width laid end to end, highest bit first, as HDF5's own filters store them. */
final class BitPacking {
  private BitPacking() {}

  /** The value of {@code width} bits that begins {@code firstBit} bits into the bytes. */
  static long read(byte[] bytes, long firstBit, int width) {
    long value = 0;
    for (long bit = firstBit, end = firstBit + width; bit < end; ) {
      int left = 8 - (int) (bit & 7);
      int taken = (int) Math.min(left, end - bit);
      value = value << taken | (bytes[(int) (bit >>> 3)] >>> (left - taken) & (1 << taken) - 1);
      bit += taken;
    }
    return value;
  }

  /** Stores the low {@code size} bytes of a value as element {@code index} of an unpacked chunk. */
  static void write(byte[] chunk, int index, int size, boolean bigEndian, long value) {
    for (int place = 0; place < size; place++) {
      chunk[index * size + (bigEndian ? size - 1 - place : place)] = (byte) (value >>> (8 * place));
    }
  }
}
