package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a client shows in place of its token on loopback without TLS, where any user of the machine
 * can listen on a dead node's port. It is good for one process at one address, and the token cannot
 * be recovered from it.
 */
public final class BoundToken {
  /** Begins the last of a bound token's dotted fields. */
  public static final char MARK = '~';

  private BoundToken() {}

  /** The answer of {@code GET /health}. The nonce is drawn each time the node starts. */
  public record Health(String node, String nonce) {}

  public static String of(String token, InetSocketAddress node, String nonce) {
    String host =
        node.getAddress() instanceof Inet6Address ? "::1" : node.getAddress().getHostAddress();
    byte[] signature = hmac(token.getBytes(UTF_8), host + ":" + node.getPort() + " " + nonce);
    return token.substring(0, token.lastIndexOf('.') + 1)
        + MARK
        + HexFormat.of().formatHex(signature);
  }

  /** HMAC-SHA256. */
  public static byte[] hmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, mac.getAlgorithm()));
      return mac.doFinal(text.getBytes(UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
