package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/**
 * A file's global heaps, which hold its strings, its selections and its virtual datasets' mappings.
 */
final class GlobalHeaps {
  /** Of a heap, and of each object in it. */
  private static final int HEADER_BYTES = 16;

  private final HdfBackingStorage file;

  /** The objects of the heap that was last used, by their numbers. */
  private final Map<Integer, ByteBuffer> heap = new HashMap<>();

  private long heapAddress = -1;

  GlobalHeaps(HdfBackingStorage file) {
    this.file = file;
  }

  ByteBuffer object(long address, int number) {
    if (address != heapAddress) {
      readHeap(address);
    }
    ByteBuffer object = heap.get(number);
    if (object == null) {
      throw new HdfException("a string or a selection is not in its heap");
    }
    return object.slice().order(ByteOrder.LITTLE_ENDIAN);
  }

  /** jHDF's reader overlooks the padding that follows a length of under eight bytes. */
  private void readHeap(long address) {
    heap.clear();
    heapAddress = -1;
    HdfBackingStorage bounded = new BoundedStorage(file);
    ByteBuffer header = bounded.readBufferFromAddress(address, HEADER_BYTES);
    if (!header.slice(0, 5).equals(US_ASCII.encode("GCOL\1"))) {
      throw new HdfException("a heap is damaged");
    }
    ByteBuffer bytes = bounded.readBufferFromAddress(address, sizeAt(header, 0));
    // What is left over has the number 0.
    for (int at = HEADER_BYTES; at <= bytes.limit() - HEADER_BYTES && bytes.getChar(at) != 0; ) {
      ByteBuffer object = bytes.slice(at + HEADER_BYTES, sizeAt(bytes, at));
      heap.put((int) bytes.getChar(at), object);
      at += HEADER_BYTES + Math.ceilDiv(object.limit(), Long.BYTES) * Long.BYTES;
    }
    heapAddress = address;
  }

  private int sizeAt(ByteBuffer bytes, int header) {
    return Utils.readBytesAsUnsignedInt(
        bytes.position(header + Long.BYTES), file.getSizeOfLengths());
  }
}
