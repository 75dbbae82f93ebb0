package org.accrete.formats.hdf5;

import io.jhdf.Utils;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.StringData;
import io.jhdf.object.datatype.VariableLength;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Takes strings byte for byte. jHDF would decode them, and replace what it cannot decode. */
final class Hdf5String {
  private final DataType type;
  private final HdfBackingStorage file;

  private final GlobalHeaps heaps;

  Hdf5String(DataType type, HdfBackingStorage file) {
    this.type = type;
    this.file = file;
    heaps = new GlobalHeaps(file);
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
    return heaps.object(address, reference.getInt()).slice(0, length);
  }
}
