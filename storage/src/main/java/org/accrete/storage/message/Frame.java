package org.accrete.storage.message;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.accrete.base.wire.Codec;

/**
 * A message and the bytes that follow it. The payload is read into and written from the frame's own
 * array, so the codec never copies it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record Frame(Message message, byte[] bytes, int payloadStart) {
  /** A frame with room for a payload that the caller fills in. */
  public static Frame of(Message message, int payloadBytes) {
    byte[] header = Codec.encode(Message.class, message);
    int payloadStart = Integer.BYTES + header.length;
    ByteBuffer frame = ByteBuffer.allocate(payloadStart + payloadBytes);
    return new Frame(message, frame.putInt(payloadStart).put(header).array(), payloadStart);
  }

  public static Frame decode(byte[] bytes) {
    int payloadStart = bytes.length < Integer.BYTES ? -1 : ByteBuffer.wrap(bytes).getInt();
    Message message = Codec.decode(Message.class, bytes, Integer.BYTES, payloadStart);
    return new Frame(message, bytes, payloadStart);
  }

  public MemorySegment payload() {
    return MemorySegment.ofArray(bytes).asSlice(payloadStart);
  }
}
