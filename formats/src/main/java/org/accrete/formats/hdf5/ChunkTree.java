package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.indexing.ChunkImpl;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;

/**
 * Looks a chunk up in a B-tree of version 1, the usual index. jHDF would read the whole tree, which
 * nothing bounds.
 */
record ChunkTree(HdfBackingStorage file, long root) {
  private static final ByteBuffer SIGNATURE = US_ASCII.encode("TREE\1");
  private static final int HEADER_BYTES = 8;

  /** A key begins with its chunk's size and the filters that it skipped. */
  private static final int CORNER_AT = 8;

  /** The chunk whose first element has these coordinates. */
  Optional<Chunk> find(long... corner) {
    int addressBytes = file.getSizeOfOffsets();
    int keyBytes = CORNER_AT + (corner.length + 1) * Long.BYTES;
    int entryBytes = keyBytes + addressBytes;
    long address = root;
    int levelAbove = Integer.MAX_VALUE;
    while (true) {
      ByteBuffer header = file.readBufferFromAddress(address, HEADER_BYTES);
      int level = Byte.toUnsignedInt(header.get(5));
      if (!header.slice(0, 5).equals(SIGNATURE) || level >= levelAbove) {
        throw new HdfException("its index is damaged");
      }
      levelAbove = level;
      ByteBuffer entries =
          new BoundedStorage(file)
              .readBufferFromAddress(
                  address + HEADER_BYTES + 2L * addressBytes, header.getChar(6) * entryBytes);
      int at = entries.limit() - entryBytes;
      while (at >= 0 && compare(entries, at, corner) > 0) {
        at -= entryBytes;
      }
      if (at < 0 || (level == 0 && compare(entries, at, corner) != 0)) {
        return Optional.empty();
      }
      address = Utils.readBytesAsUnsignedLong(entries.position(at + keyBytes), addressBytes);
      if (level == 0) {
        BitSet skipped = BitSet.valueOf(entries.slice(at + Integer.BYTES, Integer.BYTES));
        return Optional.of(new ChunkImpl(address, entries.getInt(at), corner, skipped));
      }
    }
  }

  private static int compare(ByteBuffer entries, int key, long[] corner) {
    long[] first = new long[corner.length];
    Arrays.setAll(first, axis -> entries.getLong(key + CORNER_AT + axis * Long.BYTES));
    return Arrays.compare(first, corner);
  }
}
