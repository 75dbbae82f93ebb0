package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.jhdf.Utils;
import io.jhdf.checksum.ChecksumUtils;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.message.Message;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * An object's header, whose messages are parsed only when they are asked for. jHDF would parse all
 * of them at once, trust their lengths, and misread a type that is shared.
 */
final class Hdf5Header {
  // The kinds of message.
  static final int DATASPACE = 1;
  static final int LINK_INFO = 2;
  static final int DATATYPE = 3;
  static final int LINK = 6;
  static final int LAYOUT = 8;
  static final int FILTERS = 11;
  static final int ATTRIBUTE = 12;
  static final int SYMBOL_TABLE = 17;
  static final int ATTRIBUTE_INFO = 21;
  private static final int CONTINUATION = 16;

  private static final int SHARED = 2;
  private static final int IN_ANOTHER_HEADER = 2;
  private static final int HAS_CREATION_ORDER = 4;
  private static final int HAS_ATTRIBUTE_LIMITS = 0x10;
  private static final int HAS_TIMES = 0x20;

  /** A message's kind, size and flags. */
  private static final int FRAME_BYTES = 4;

  private record Raw(int kind, boolean shared, ByteBuffer body) {}

  private final HdfBackingStorage file;
  private final List<Raw> messages = new ArrayList<>();

  Hdf5Header(HdfBackingStorage file, long address) {
    this.file = file;
    BoundedStorage bounded = new BoundedStorage(file);
    ByteBuffer start = bounded.readBufferFromAddress(address, 12);
    boolean old = start.get(0) == 1;
    int flags = start.get(5);
    Deque<ByteBuffer> blocks = new ArrayDeque<>();
    if (old) {
      blocks.add(bounded.readBufferFromAddress(address + 16, start.getInt(8)));
    } else {
      int sizeAt =
          6 + ((flags & HAS_TIMES) == 0 ? 0 : 16) + ((flags & HAS_ATTRIBUTE_LIMITS) == 0 ? 0 : 4);
      int sizeBytes = 1 << (flags & 3);
      long size =
          Utils.readBytesAsUnsignedLong(
              bounded.readBufferFromAddress(address + sizeAt, sizeBytes), sizeBytes);
      blocks.add(
          verified(
              bounded.map(address, sizeAt + sizeBytes + size + 4), "OHDR\2", sizeAt + sizeBytes));
    }
    int prefixBytes = old ? 8 : (flags & HAS_CREATION_ORDER) == 0 ? 4 : 6;
    while (!blocks.isEmpty()) {
      ByteBuffer block = blocks.remove();
      while (block.remaining() >= prefixBytes) {
        int at = block.position();
        int kind = Utils.readBytesAsUnsignedInt(block, old ? 2 : 1);
        int size = block.getChar();
        boolean shared = (block.get() & SHARED) != 0;
        ByteBuffer body = take(block.position(at + prefixBytes), size);
        if (kind == CONTINUATION) {
          long next = Utils.readBytesAsUnsignedLong(body, file.getSizeOfOffsets());
          ByteBuffer more =
              bounded.map(next, Utils.readBytesAsUnsignedLong(body, file.getSizeOfLengths()));
          blocks.add(old ? more : verified(more, "OCHK", 4));
        } else if (size > 0) {
          messages.add(new Raw(kind, shared, body));
        }
      }
    }
  }

  boolean has(int kind) {
    return messages.stream().anyMatch(message -> message.kind() == kind);
  }

  List<ByteBuffer> bodies(int kind) {
    if (messages.stream().anyMatch(message -> message.kind() == kind && message.shared())) {
      throw new HdfException("it shares a part of its header in an unknown way");
    }
    return messages.stream()
        .filter(message -> message.kind() == kind)
        .map(message -> take(message.body().slice(), message.body().limit()))
        .toList();
  }

  /** The messages of a kind that holds no type. */
  <T extends Message> List<T> parsed(int kind, Class<T> shape) {
    return bodies(kind).stream().map(body -> shape.cast(parse(kind, body))).toList();
  }

  private Message parse(int kind, ByteBuffer body) {
    ByteBuffer framed =
        ByteBuffer.allocate(FRAME_BYTES + body.limit())
            .order(ByteOrder.LITTLE_ENDIAN)
            .put((byte) kind)
            .putChar((char) body.limit())
            .put((byte) 0)
            .put(body);
    // jHDF knows no layout of version 5. It differs from 4 only in how many bytes a chunk's size
    // takes in the index, and each index states the length of its entries.
    if (kind == LAYOUT && framed.get(FRAME_BYTES) == 5) {
      framed.put(FRAME_BYTES, (byte) 4);
    }
    return Message.readObjectHeaderV2Message(framed.flip(), file, false);
  }

  DataType elementType() {
    Raw type =
        messages.stream()
            .filter(message -> message.kind() == DATATYPE)
            .findFirst()
            .orElseThrow(() -> new HdfException("it has no type"));
    return type(take(type.body().slice(), type.body().limit()), type.shared());
  }

  /** A type, or if that is shared a reference to the header that holds it. */
  DataType type(ByteBuffer body, boolean shared) {
    if (shared) {
      int version = body.get();
      int place = body.get();
      if (version != 2 && (version != 3 || place != IN_ANOTHER_HEADER)) {
        throw new HdfException("its type is shared in an unknown way");
      }
      long address = Utils.readBytesAsUnsignedLong(body, file.getSizeOfOffsets());
      return type(new Hdf5Header(file, address).bodies(DATATYPE).getFirst(), false);
    }
    return BoundedType.read(body);
  }

  /** The next bytes of a buffer. */
  static ByteBuffer take(ByteBuffer from, int count) {
    ByteBuffer taken = from.slice(from.position(), count).order(ByteOrder.LITTLE_ENDIAN);
    from.position(from.position() + count);
    return taken;
  }

  /** The contents of a block that begins with a signature, and ends with a checksum. */
  static ByteBuffer verified(ByteBuffer block, String signature, int contentsAt) {
    if (!block.slice(0, signature.length()).equals(US_ASCII.encode(signature))) {
      throw new HdfException("a block lacks its signature, " + signature.substring(0, 4));
    }
    ChecksumUtils.validateChecksum(block);
    return take(block.position(contentsAt), block.limit() - contentsAt - Integer.BYTES);
  }
}
