package org.accrete.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.security.MessageDigest;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;

/**
 * How a link begins: {@link #MAGIC}, a length (two bytes) and this record. Each frame after it is a
 * length (four bytes), its traffic's ordinal (one byte) and its bytes.
 *
 * @param secret shows that the sender belongs to this cluster
 * @param build names the code that the sender runs
 */
record PeerHandshake(NodeId sender, String secret, String build) {
  /** Cannot begin an HTTP request. The last byte is the protocol's version. */
  static final int MAGIC = 0xACC2E702;

  static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;
  static final int MAX_BYTES = 1024;
  static final int FRAME_HEADER_BYTES = Integer.BYTES + 1;

  ByteBuf encode() {
    byte[] body = Codec.encode(PeerHandshake.class, this);
    return Unpooled.buffer().writeInt(MAGIC).writeShort(body.length).writeBytes(body);
  }

  boolean sharesSecretWith(PeerHandshake other) {
    return MessageDigest.isEqual(other.secret.getBytes(UTF_8), secret.getBytes(UTF_8));
  }

  @Override
  public String toString() {
    return "hello from " + sender;
  }
}
