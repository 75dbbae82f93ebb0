package org.accrete.server.transport;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.wire.MalformedMessage;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each frame on a link: its length (four bytes), its traffic's ordinal (one), its
 * CRC-32C (four), and the CRC-32C of those nine bytes. TCP's own checksum misses too much, and a
 * link need not have TLS. A mismatch closes the connection.
 *
 * @param traffic null for a {@link Receipt}
 */
record FrameHeader(int length, @Nullable Traffic traffic, int checksum) {
  private static final int FIELD_BYTES = 2 * Integer.BYTES + 1;
  static final int BYTES = FIELD_BYTES + Integer.BYTES;

  private static final int RECEIPT = -1;
  private static final List<Traffic> TRAFFICS = List.of(Traffic.values());

  static FrameHeader of(@Nullable Traffic traffic, byte[] frame) {
    return new FrameHeader(frame.length, traffic, crc(frame, frame.length));
  }

  byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.putInt(length).put((byte) (traffic == null ? RECEIPT : traffic.ordinal())).putInt(checksum);
    return out.putInt(crc(out.array(), FIELD_BYTES)).array();
  }

  static FrameHeader decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    int length = in.getInt();
    int traffic = in.get();
    int checksum = in.getInt();
    if (in.getInt() != crc(bytes, FIELD_BYTES)) {
      throw new MalformedMessage("a frame's header was damaged on its way");
    } else if (length < 0
        || length > Network.MAX_FRAME_BYTES
        || traffic < RECEIPT
        || traffic >= TRAFFICS.size()) {
      throw new MalformedMessage("there is no frame of " + length + " bytes and kind " + traffic);
    }
    return new FrameHeader(length, traffic == RECEIPT ? null : TRAFFICS.get(traffic), checksum);
  }

  void verify(byte[] frame) {
    if (crc(frame, frame.length) != checksum) {
      throw new MalformedMessage("a frame was damaged on its way");
    }
  }

  private static int crc(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
