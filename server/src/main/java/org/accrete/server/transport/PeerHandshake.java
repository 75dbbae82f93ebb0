package org.accrete.server.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import org.accrete.client.BoundToken;
import org.accrete.core.env.NodeId;
import org.accrete.core.wire.Codec;
import org.accrete.core.wire.MalformedMessage;

/**
 * How a link begins: a challenge and a response in each direction.
 *
 * <p>The dialler sends a {@link Hello}, the listener a {@link Challenge}, and the dialler a {@link
 * Response}. Each is {@link #MAGIC}, a length (two bytes) and the record. A proof is an HMAC, under
 * the cluster's secret, of its sender's role and of both ends' addresses and fresh nonces. So it is
 * of no use on another connection, and one that is relayed from another node names that node.
 *
 * <p>Only then does the dialler send frames. Each is a {@link FrameHeader} and its bytes. A link of
 * facts first exchanges {@link Receipt}s.
 */
final class PeerHandshake {
  /** Cannot begin an HTTP request. The last byte is the protocol's version. */
  static final int MAGIC = 0xACC2E703;

  /** Release 0.1.0 sends this and a {@link PlainHello}, and reads no answer. */
  static final int PLAIN_MAGIC = 0xACC2E702;

  private static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;
  private static final int MAX_BYTES = 1024;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** Who dials, and the code that it runs. */
  record Hello(NodeId sender, String build, String nonce) {}

  /** Who listens, and at which IP address and port it was reached. */
  record Challenge(NodeId listener, String socket, String nonce, String proof) {}

  record Response(String proof) {}

  record PlainHello(NodeId sender, String secret, String build) {}

  private final NodeId self;
  private final byte[] secret;
  private final String build;

  PeerHandshake(NodeId self, String secret, String build) {
    this.self = self;
    this.secret = secret.getBytes(UTF_8);
    this.build = build;
  }

  NodeId self() {
    return self;
  }

  String build() {
    return build;
  }

  Hello hello() {
    return new Hello(self, build, nonce());
  }

  Challenge challenge(Hello hello, SocketAddress local) {
    Challenge unsigned = new Challenge(self, text(local), nonce(), "");
    return new Challenge(
        self, unsigned.socket(), unsigned.nonce(), proof("listener", hello, unsigned));
  }

  /** Throws unless the listener has the secret, and is the node that was dialled by any name. */
  Response respond(Hello hello, Challenge challenge, NodeId dialled, SocketAddress remote) {
    check(proof("listener", hello, challenge), challenge.proof());
    if (!challenge.listener().equals(dialled) && !challenge.socket().equals(text(remote))) {
      throw new MalformedMessage("it passes on the answers of node " + challenge.listener());
    }
    return new Response(proof("dialler", hello, challenge));
  }

  /** Throws unless the dialler has the secret. */
  void verify(Hello hello, Challenge challenge, Response response) {
    check(proof("dialler", hello, challenge), response.proof());
  }

  /** Throws unless the dialler has the secret. */
  void verify(PlainHello hello) {
    check(new String(secret, UTF_8), hello.secret());
  }

  static <T> ByteBuf encode(Class<T> type, T message) {
    byte[] body = Codec.encode(type, message);
    return Unpooled.buffer().writeInt(MAGIC).writeShort(body.length).writeBytes(body);
  }

  /** Takes the next message, if all of it has arrived. */
  static <T> Optional<T> decode(Class<T> type, ByteBuf in) {
    return decode(MAGIC, type, in);
  }

  static <T> Optional<T> decode(int magic, Class<T> type, ByteBuf in) {
    if (in.readableBytes() < PREFIX_BYTES) {
      return Optional.empty();
    }
    int length = in.getUnsignedShort(in.readerIndex() + Integer.BYTES);
    if (in.getInt(in.readerIndex()) != magic || length > MAX_BYTES) {
      throw new MalformedMessage("it is not a node of this version");
    }
    return in.readableBytes() < PREFIX_BYTES + length
        ? Optional.empty()
        : Optional.of(
            Codec.decode(type, ByteBufUtil.getBytes(in.skipBytes(PREFIX_BYTES).readSlice(length))));
  }

  private String proof(String role, Hello hello, Challenge challenge) {
    Challenge unsigned =
        new Challenge(challenge.listener(), challenge.socket(), challenge.nonce(), "");
    HexFormat hex = HexFormat.of();
    String transcript =
        hex.formatHex(Codec.encode(Hello.class, hello))
            + " "
            + hex.formatHex(Codec.encode(Challenge.class, unsigned));
    return hex.formatHex(BoundToken.hmac(secret, role + " " + transcript));
  }

  private static void check(String expected, String shown) {
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), shown.getBytes(UTF_8))) {
      throw new MalformedMessage("it has another cluster's credentials");
    }
  }

  private static String text(SocketAddress address) {
    InetSocketAddress socket = (InetSocketAddress) address;
    return HexFormat.of().formatHex(socket.getAddress().getAddress()) + ":" + socket.getPort();
  }

  private static String nonce() {
    byte[] bytes = new byte[NONCE_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
