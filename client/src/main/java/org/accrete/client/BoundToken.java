package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * What a client shows in place of its token without TLS, since any user of a machine can listen on
 * a dead node's port. It is good for one process at one address, and the token cannot be recovered
 * from it.
 */
public final class BoundToken {
  /** Begins the last of a bound token's dotted fields. */
  public static final char MARK = '~';

  /** The header of a request that holds a random text, for the node to {@linkplain #proof sign}. */
  public static final String CHALLENGE = "Accrete-Challenge";

  /** The header of the reply that holds the signature. */
  public static final String PROOF = "Accrete-Proof";

  /** A token that is bound to this asks for a {@linkplain #proof proof}, and for nothing else. */
  public static final String NO_NONCE = "";

  private BoundToken() {}

  /** The answer of {@code GET /health}. The nonce is drawn each time the node starts. */
  public record Health(String node, String nonce) {}

  public static String of(String token, InetSocketAddress node, String nonce) {
    return token.substring(0, token.lastIndexOf('.') + 1)
        + MARK
        + sign(token, text(node) + " " + nonce);
  }

  /** Shows that a reply is from a node at that address: only nodes can work the whole token out. */
  public static String proof(String token, InetSocketAddress node, String challenge) {
    return sign(token, "reply " + text(node) + " " + challenge);
  }

  /** The key with which the console encrypts the requests that show this bound token. */
  public static byte[] requestKey(String token, String bound) {
    return hmac(token.getBytes(UTF_8), "encrypt " + bound);
  }

  private static String text(InetSocketAddress node) {
    InetAddress host = node.getAddress();
    boolean isLoopback6 = host instanceof Inet6Address && host.isLoopbackAddress();
    return (isLoopback6 ? "::1" : host.getHostAddress().replaceFirst("%.*", ""))
        + ":"
        + node.getPort();
  }

  private static String sign(String token, String text) {
    return HexFormat.of().formatHex(hmac(token.getBytes(UTF_8), text));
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
