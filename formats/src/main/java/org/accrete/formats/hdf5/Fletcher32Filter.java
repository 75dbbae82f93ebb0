package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfFilterException;
import io.jhdf.filter.Filter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Verifies and removes a chunk's Fletcher-32 checksum, which jHDF's own filter ignores. */
final class Fletcher32Filter implements Filter {
  private static final int MODULUS = 65535;

  @Override
  public int getId() {
    return 3;
  }

  @Override
  public String getName() {
    return "fletcher32";
  }

  @Override
  public byte[] decode(byte[] chunk, int[] parameters) {
    int length = chunk.length - Integer.BYTES;
    long low = 0;
    long high = 0;
    for (int at = 0; at < length; at += 2) {
      low += (chunk[at] & 0xFF) << 8 | (at + 1 < length ? chunk[at + 1] & 0xFF : 0);
      high += low;
      if ((at & 0xFFFF) == 0) {
        low %= MODULUS;
        high %= MODULUS;
      }
    }
    int stored = ByteBuffer.wrap(chunk).order(ByteOrder.LITTLE_ENDIAN).getInt(length);
    if ((low - (stored & 0xFFFF)) % MODULUS != 0 || (high - (stored >>> 16)) % MODULUS != 0) {
      throw new HdfFilterException("its checksum is wrong");
    }
    return Arrays.copyOf(chunk, length);
  }
}
