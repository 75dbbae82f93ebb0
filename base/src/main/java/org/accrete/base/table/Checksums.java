package org.accrete.base.table;

import java.lang.foreign.MemorySegment;
import java.util.zip.CRC32C;

/** The checksum in a {@link Part}'s name. */
public final class Checksums {
  private static final long SLICE_BYTES = 1 << 26;

  private Checksums() {}

  public static int of(MemorySegment bytes) {
    CRC32C crc = new CRC32C();
    for (long at = 0; at < bytes.byteSize(); at += SLICE_BYTES) {
      crc.update(bytes.asSlice(at, Math.min(SLICE_BYTES, bytes.byteSize() - at)).asByteBuffer());
    }
    return (int) crc.getValue();
  }
}
