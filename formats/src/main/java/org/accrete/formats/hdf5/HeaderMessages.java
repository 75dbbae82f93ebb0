package org.accrete.formats.hdf5;

import io.jhdf.ObjectHeader;
import io.jhdf.Utils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.DataTypeMessage;
import io.jhdf.object.message.ObjectHeaderContinuationMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** What jHDF forgets or misreads in the messages of an object's header. */
final class HeaderMessages {
  private static final int UNFILTERED_EDGES = 1;
  private static final int HAS_ATTRIBUTE_LIMITS = 0x10;
  private static final int IN_ANOTHER_HEADER = 2;
  private static final int HAS_TIMES = 0x20;

  private HeaderMessages() {}

  /** Whether chunks that reach past the dataset's edge skip every filter, whatever their masks. */
  static boolean leaveEdgesUnfiltered(HdfBackingStorage file, ObjectHeader header) {
    return (body(file, header, DataLayoutMessage.MESSAGE_TYPE).get(2) & UNFILTERED_EDGES) != 0;
  }

  /** A dataset of a named type has a reference in place of its type, which is looked up here. */
  static DataType elementType(HdfBackingStorage file, ObjectHeader header) {
    DataTypeMessage type = header.getMessageOfType(DataTypeMessage.class);
    if (!type.isMessageShared()) {
      return type.getDataType();
    }
    ByteBuffer reference = body(file, header, DataTypeMessage.MESSAGE_TYPE);
    int version = reference.get();
    int place = reference.get();
    if (version != 2 && (version != 3 || place != IN_ANOTHER_HEADER)) {
      throw new HdfException("its type is shared in an unknown way");
    }
    long address = Utils.readBytesAsUnsignedLong(reference, file.getSizeOfOffsets());
    return ObjectHeader.readObjectHeader(file, address)
        .getMessageOfType(DataTypeMessage.class)
        .getDataType();
  }

  private static ByteBuffer body(HdfBackingStorage file, ObjectHeader header, int wantedType) {
    boolean old = header.getVersion() == 1;
    int flagBytes = old ? 4 : header.isAttributeCreationOrderTracked() ? 3 : 1;
    for (ByteBuffer block : messageBlocks(file, header, old)) {
      while (block.remaining() >= Long.BYTES) {
        int type = Utils.readBytesAsUnsignedInt(block, old ? 2 : 1);
        int size = Utils.readBytesAsUnsignedInt(block, 2);
        int body = block.position() + flagBytes;
        if (type == wantedType) {
          return block.slice(body, size).order(ByteOrder.LITTLE_ENDIAN);
        }
        block.position(body + size);
      }
    }
    throw new HdfException("its header lacks a message");
  }

  private static List<ByteBuffer> messageBlocks(
      HdfBackingStorage file, ObjectHeader header, boolean old) {
    int flags = file.readBufferFromAddress(header.getAddress() + 5, 1).get();
    int optional = ((flags & HAS_TIMES) == 0 ? 0 : 16) + ((flags & HAS_ATTRIBUTE_LIMITS) >> 2);
    long sizeAt = header.getAddress() + (old ? 8 : 6 + optional);
    int sizeBytes = old ? 4 : 1 << (flags & 3);
    int size =
        Utils.readBytesAsUnsignedInt(file.readBufferFromAddress(sizeAt, sizeBytes), sizeBytes);

    List<ByteBuffer> blocks = new ArrayList<>();
    blocks.add(file.readBufferFromAddress(sizeAt + (old ? 8 : sizeBytes), size));
    // A newer block has a signature before its messages, and a checksum after them.
    int margin = old ? 0 : 4;
    for (var more : header.getMessagesOfType(ObjectHeaderContinuationMessage.class)) {
      blocks.add(
          file.readBufferFromAddress(more.getOffset() + margin, more.getLength() - 2 * margin));
    }
    return blocks;
  }
}
