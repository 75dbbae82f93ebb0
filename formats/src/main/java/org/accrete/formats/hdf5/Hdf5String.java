package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/** Takes strings byte for byte. jHDF would decode them, and replace what it cannot decode. */
final class Hdf5String {
  /** Of a heap, and of each string in it. */
  private static final int HEADER_BYTES = 16;

  private final DataType type;
  private final HdfBackingStorage file;

  /** The strings of the heap that was last used, by their numbers. */
  private final Map<Integer, ByteBuffer> heap = new HashMap<>();

  private long heapAddress = -1;

  Hdf5String(DataType type, HdfBackingStorage file) {
    this.type = type;
    this.file = file;
  }

  static boolean is(DataType type) {
    return type instanceof StringData
        || (type instanceof VariableLength variable && variable.isVariableLengthString());
  }

  byte[] read(ByteBuffer elements, int at) {
    ByteBuffer text = elements.slice(at, type.getSize());
    if (type instanceof StringData fixed) {
      fixed.getStringPaddingHandler().setBufferLimit(text);
    } else {
      text = fromHeap(text.order(ByteOrder.LITTLE_ENDIAN));
    }
    byte[] bytes = new byte[text.remaining()];
    text.get(bytes);
    return bytes;
  }

  /** A string of variable length is a length, the address of a heap, and a number in that heap. */
  private ByteBuffer fromHeap(ByteBuffer reference) {
    int length = reference.getInt();
    if (length == 0) {
      return reference.limit(0);
    }
    long address = Utils.readBytesAsUnsignedLong(reference, file.getSizeOfOffsets());
    if (address != heapAddress) {
      readHeap(address);
    }
    ByteBuffer string = heap.get(reference.getInt());
    if (string == null) {
      throw new HdfException("a string is not in its heap");
    }
    return string.slice(0, length);
  }

  /** jHDF's reader overlooks the padding that follows a length of under eight bytes. */
  private void readHeap(long address) {
    heap.clear();
    heapAddress = -1;
    HdfBackingStorage bounded = new BoundedStorage(file);
    ByteBuffer header = bounded.readBufferFromAddress(address, HEADER_BYTES);
    if (!header.slice(0, 5).equals(US_ASCII.encode("GCOL\1"))) {
      throw new HdfException("a heap of strings is damaged");
    }
    ByteBuffer bytes = bounded.readBufferFromAddress(address, sizeAt(header, 0));
    // What is left over has the number 0.
    for (int at = HEADER_BYTES; at <= bytes.limit() - HEADER_BYTES && bytes.getChar(at) != 0; ) {
      ByteBuffer string = bytes.slice(at + HEADER_BYTES, sizeAt(bytes, at));
      heap.put((int) bytes.getChar(at), string);
      at += HEADER_BYTES + Math.ceilDiv(string.limit(), Long.BYTES) * Long.BYTES;
    }
    heapAddress = address;
  }

  private int sizeAt(ByteBuffer bytes, int header) {
    return Utils.readBytesAsUnsignedInt(
        bytes.position(header + Long.BYTES), file.getSizeOfLengths());
  }
}
