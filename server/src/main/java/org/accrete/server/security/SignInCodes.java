package org.accrete.server.security;

import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Optional;

/**
 * Hands a token to a browser without putting it in a link, where histories and process lists would
 * keep it. A link carries a random code, which this node alone exchanges for the token, once.
 */
public final class SignInCodes {
  static final Duration LIFETIME = Duration.ofMinutes(5);

  /** Beyond this many, the oldest is forgotten. */
  private static final int CAPACITY = 256;

  private record Held(String token, Instant expiry) {}

  private final LinkedHashMap<String, Held> byCode = new LinkedHashMap<>();

  /** Returns the code. */
  public synchronized String issue(String token, Instant now) {
    String code = HexFormat.of().formatHex(TokenSigner.newSecret(), 0, 16);
    byCode.put(code, new Held(token, now.plus(LIFETIME)));
    if (byCode.size() > CAPACITY) {
      byCode.pollFirstEntry();
    }
    return code;
  }

  /** Returns the token, unless the code is unknown, used or too old. */
  public synchronized Optional<String> redeem(String code, Instant now) {
    return Optional.ofNullable(byCode.remove(code))
        .filter(held -> now.isBefore(held.expiry()))
        .map(Held::token);
  }
}
