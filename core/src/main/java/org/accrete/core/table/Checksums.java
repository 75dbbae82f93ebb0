package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** The checksum in a {@link Part}'s name. */
public final class Checksums {
  private static final long SLICE_BYTES = 1 << 26;

  /** CRC-32C's polynomial. Here and in a checksum, the highest bit is the lowest power of x. */
  private static final int POLYNOMIAL = 0x82F63B78;

  private static final int X_TO_THE_EIGHTH = 1 << 23;

  private Checksums() {}

  public static int of(MemorySegment bytes) {
    CRC32C crc = new CRC32C();
    for (long at = 0; at < bytes.byteSize(); at += SLICE_BYTES) {
      crc.update(bytes.asSlice(at, Math.min(SLICE_BYTES, bytes.byteSize() - at)).asByteBuffer());
    }
    return (int) crc.getValue();
  }

  /** The checksum of some bytes that had {@code checksum}, with {@code more} appended. */
  static int extend(int checksum, MemorySegment more) {
    return extend(checksum, of(more), more.byteSize());
  }

  /** A checksum is a remainder, so appending n bytes multiplies it by x^8n and adds theirs. */
  static int extend(int checksum, int ofMore, long moreBytes) {
    int shifted = checksum;
    int power = X_TO_THE_EIGHTH;
    for (long bytes = moreBytes; bytes != 0; bytes >>>= 1) {
      shifted = (bytes & 1) == 0 ? shifted : times(shifted, power);
      power = times(power, power);
    }
    return shifted ^ ofMore;
  }

  private static int times(int left, int right) {
    int product = 0;
    for (int terms = left, raised = right; terms != 0; terms <<= 1) {
      product ^= terms < 0 ? raised : 0;
      raised = (raised >>> 1) ^ ((raised & 1) == 0 ? 0 : POLYNOMIAL);
    }
    return product;
  }
}
