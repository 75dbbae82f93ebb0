package org.accrete.storage.message;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.accrete.core.wire.Codec;

/**
 * A message and the bytes that follow it. The payload is read into and written from the frame's own
 * array, so the codec never copies it.
 */
@SuppressWarnings("ArrayRecordComponent")
public record StorageFrame(StorageMessage message, byte[] bytes, int payloadStart) {
  /** A frame with room for a payload that the caller fills in. */
  public static StorageFrame of(StorageMessage message, int payloadBytes) {
    byte[] header = Codec.encode(StorageMessage.class, message);
    int payloadStart = Integer.BYTES + header.length;
    ByteBuffer frame = ByteBuffer.allocate(payloadStart + payloadBytes);
    return new StorageFrame(message, frame.putInt(payloadStart).put(header).array(), payloadStart);
  }

  public static StorageFrame decode(byte[] bytes) {
    int payloadStart = bytes.length < Integer.BYTES ? -1 : ByteBuffer.wrap(bytes).getInt();
    StorageMessage message = Codec.decode(StorageMessage.class, bytes, Integer.BYTES, payloadStart);
    return new StorageFrame(message, bytes, payloadStart);
  }

  public MemorySegment payload() {
    return MemorySegment.ofArray(bytes).asSlice(payloadStart);
  }
}
