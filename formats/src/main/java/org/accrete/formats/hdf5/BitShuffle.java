package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import java.nio.ByteBuffer;
import org.accrete.formats.common.Lz4;

/**
 * The bit shuffle filter. Each block of elements is stored as all their first bits, then all their
 * second bits, and so on, and may be compressed. jHDF's version copies a shorter last block as it
 * is stored.
 */
final class BitShuffle {
  // Positions in the filter's parameters.
  private static final int ELEMENT_BYTES = 2;
  private static final int BLOCK_ELEMENTS = 3;
  private static final int COMPRESSION = 4;

  private static final int LZ4 = 2;
  private static final int USUAL_BLOCK_BYTES = 8192;
  private static final int FEWEST_USUAL_ELEMENTS = 128;

  private BitShuffle() {}

  static byte[] undo(byte[] stored, int[] settings, int mostBytes) {
    int compression = settings.length > COMPRESSION ? settings[COMPRESSION] : 0;
    int size = settings[ELEMENT_BYTES];
    if ((compression != 0 && compression != LZ4) || size <= 0) {
      throw new HdfException("bit shuffle is supported only alone or with LZ4");
    }
    ByteBuffer packed = ByteBuffer.wrap(stored);
    byte[] chunk =
        compression == LZ4 ? ChunkFilters.roomFor(packed, mostBytes) : new byte[stored.length];
    int elements = chunk.length / size;
    int blockElements = compression == LZ4 ? packed.getInt() / size : blockElements(settings);
    if (blockElements <= 0 || blockElements % Byte.SIZE != 0) {
      throw new HdfException("its blocks have " + blockElements + " elements");
    }
    byte[] block = new byte[Math.min(blockElements, elements) * size];
    int done = 0;
    while (elements - done >= Byte.SIZE) {
      int count = Math.min(blockElements, (elements - done) & -Byte.SIZE);
      if (compression == LZ4) {
        Lz4.expand(packed, packed.getInt(), block, 0, count * size);
      } else {
        packed.get(block, 0, count * size);
      }
      transpose(block, count, size, chunk, done * size);
      done += count;
    }
    // Fewer than eight elements are left, and are stored as they are.
    packed.get(chunk, done * size, chunk.length - done * size);
    return chunk;
  }

  private static int blockElements(int[] settings) {
    return settings.length > BLOCK_ELEMENTS && settings[BLOCK_ELEMENTS] != 0
        ? settings[BLOCK_ELEMENTS]
        : Math.max(
            FEWEST_USUAL_ELEMENTS, (USUAL_BLOCK_BYTES / settings[ELEMENT_BYTES]) & -Byte.SIZE);
  }

  private static void transpose(byte[] block, int count, int size, byte[] chunk, int start) {
    int planeBytes = count / Byte.SIZE;
    for (int at = 0; at < count * size; at++) {
      int plane = at / planeBytes;
      for (int bits = block[at] & 0xFF; bits != 0; bits &= bits - 1) {
        int element = at % planeBytes * Byte.SIZE + Integer.numberOfTrailingZeros(bits);
        chunk[start + element * size + plane / Byte.SIZE] |= (byte) (1 << (plane % Byte.SIZE));
      }
    }
  }
}
