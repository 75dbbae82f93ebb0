package org.accrete.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Optional;
import org.accrete.client.BoundToken;

/**
 * Hands a token to a browser without putting it in a link, where histories and process lists would
 * keep it. A link carries a random code, which this node alone exchanges for the token, once. The
 * code is signed with the token, so that the browser takes no other from an impostor.
 */
public final class SignInCodes {
  static final Duration LIFETIME = Duration.ofMinutes(5);

  /** Beyond this many, the oldest is forgotten. */
  private static final int CAPACITY = 256;

  private record Held(String token, long issuedNanos) {}

  private final LinkedHashMap<String, Held> byCode = new LinkedHashMap<>();

  /** Returns the code. Times are those of a monotonic clock. */
  public synchronized String issue(String token, long nowNanos) {
    String random = HexFormat.of().formatHex(TokenSigner.newSecret(), 0, 16);
    byte[] signature = BoundToken.hmac(token.getBytes(UTF_8), "invitation " + random);
    String code = random + HexFormat.of().formatHex(signature, 0, 16);
    byCode.put(code, new Held(token, nowNanos));
    if (byCode.size() > CAPACITY) {
      byCode.pollFirstEntry();
    }
    return code;
  }

  /** Returns the token, unless the code is unknown, used or too old. */
  public synchronized Optional<String> redeem(String code, long nowNanos) {
    return Optional.ofNullable(byCode.remove(code))
        .filter(held -> nowNanos - held.issuedNanos() < LIFETIME.toNanos())
        .map(Held::token);
  }
}
