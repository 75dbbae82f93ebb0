package org.accrete.server.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.accrete.core.wire.MalformedMessage;

/**
 * Says that so many frames of a stream of facts have arrived. It travels as a frame of no traffic,
 * and has no number itself.
 *
 * <p>A dialler of facts begins with the last receipt that it has had, which names the stream to
 * resume. The listener answers with the receipt from which the frames must go on.
 *
 * @param stream a random number that the listener gave it
 * @param restNanos how long the listener would like its link to rest after each small write
 */
record Receipt(long stream, long frames, long restNanos) {
  /** Of a dialler that has no stream to resume. */
  static final Receipt NONE = new Receipt(0, 0);

  private static final int BODY_BYTES = 3 * Long.BYTES;

  /** With its header. */
  static final int BYTES = FrameHeader.BYTES + BODY_BYTES;

  Receipt(long stream, long frames) {
    this(stream, frames, 0);
  }

  Receipt askingFor(long nanos) {
    return new Receipt(stream, frames, nanos);
  }

  ByteBuf writeTo(ByteBuf out) {
    byte[] body =
        ByteBuffer.allocate(BODY_BYTES).putLong(stream).putLong(frames).putLong(restNanos).array();
    return out.writeBytes(FrameHeader.of(null, body).encode()).writeBytes(body);
  }

  /** Takes {@link #BYTES} bytes. */
  static Receipt readFrom(ByteBuf in) {
    byte[] header = new byte[FrameHeader.BYTES];
    byte[] body = new byte[BODY_BYTES];
    in.readBytes(header).readBytes(body);
    FrameHeader.decode(header).verify(body);
    return decode(body);
  }

  static Receipt decode(byte[] body) {
    if (body.length != BODY_BYTES) {
      throw new MalformedMessage("there is no receipt of " + body.length + " bytes");
    }
    ByteBuffer in = ByteBuffer.wrap(body);
    return new Receipt(in.getLong(), in.getLong(), in.getLong());
  }
}
