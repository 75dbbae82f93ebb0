package org.accrete.formats.hdf5;

import io.jhdf.Utils;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Lists the records of a B-tree of version 2. jHDF's reader makes room for as many as the tree
 * claims, and takes every address to have eight bytes.
 */
final class RecordTree {
  /** A node's signature, version and kind come before its records, and its checksum last. */
  private static final int PREFIX_BYTES = 6;

  private static final int OVERHEAD_BYTES = PREFIX_BYTES + Integer.BYTES;

  private final HdfBackingStorage file;
  private final int recordBytes;

  /** A pointer to a node is its address, its count of records, and the count of all below it. */
  private final int countBytes;

  private final int[] totalBytesByDepth;
  private final List<ByteBuffer> records = new ArrayList<>();

  private RecordTree(HdfBackingStorage file, long nodeBytes, int recordBytes, int depth) {
    this.file = file;
    this.recordBytes = recordBytes;
    long mostBelow = (nodeBytes - OVERHEAD_BYTES) / recordBytes;
    countBytes = bytesFor(mostBelow);
    totalBytesByDepth = new int[depth + 1];
    for (int level = 1; level <= depth; level++) {
      long most =
          (nodeBytes - OVERHEAD_BYTES - pointerBytes(level)) / (recordBytes + pointerBytes(level));
      mostBelow = (most + 1) * mostBelow + most;
      totalBytesByDepth[level] = bytesFor(mostBelow);
    }
  }

  static List<ByteBuffer> records(BoundedStorage file, long address) {
    int bytes = 22 + file.getSizeOfOffsets() + file.getSizeOfLengths();
    ByteBuffer header =
        Hdf5Header.verified(file.readBufferFromAddress(address, bytes), "BTHD\0", PREFIX_BYTES);
    int depth = header.getChar(6);
    RecordTree tree = new RecordTree(file, header.getInt(0), header.getChar(4), depth);
    long root = Utils.readBytesAsUnsignedLong(header.position(10), file.getSizeOfOffsets());
    if (!BoundedStorage.isUndefined(root, file)) {
      tree.collect(root, header.getChar(), depth);
    }
    return tree.records;
  }

  private void collect(long address, int count, int depth) {
    long bytes =
        OVERHEAD_BYTES
            + (long) count * recordBytes
            + (depth == 0 ? 0 : (count + 1L) * pointerBytes(depth));
    ByteBuffer node =
        Hdf5Header.verified(
            file.map(address, bytes), depth == 0 ? "BTLF\0" : "BTIN\0", PREFIX_BYTES);
    for (int index = 0; index < count; index++) {
      records.add(Hdf5Header.take(node, recordBytes));
    }
    while (node.hasRemaining()) {
      ByteBuffer pointer = Hdf5Header.take(node, pointerBytes(depth));
      long child = Utils.readBytesAsUnsignedLong(pointer, file.getSizeOfOffsets());
      collect(child, Utils.readBytesAsUnsignedInt(pointer, countBytes), depth - 1);
    }
  }

  /** In a node at that depth above the leaves. */
  private int pointerBytes(int depth) {
    return file.getSizeOfOffsets() + countBytes + totalBytesByDepth[depth - 1];
  }

  private static int bytesFor(long number) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(number | 1), Byte.SIZE);
  }
}
