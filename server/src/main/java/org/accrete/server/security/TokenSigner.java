package org.accrete.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.client.BoundToken;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Origin;

/**
 * Mints and checks tokens: {@code NAME.EXPIRY-SERIAL.SIGNATURE}, signed with the cluster's secret,
 * so that every node can check one without asking another. A monitoring token has {@code -metrics}
 * after its serial number.
 */
public final class TokenSigner {

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_@.-]{1,64}");
  private static final String MONITORING = "-metrics";
  private static final Pattern TOKEN =
      Pattern.compile(
          "((.{1,64})\\.([0-9]{1,18})(?:-([0-9]{1,18})(?:" + MONITORING + ")?)?)\\.(~?[\\w-]+)");
  private static final int SECRET_BYTES = 32;
  private static final long NEVER = 0;

  /** A token that was checked. Revocations name it by its analyst and its serial number. */
  public record Verified(
      Caller caller, long serial, Optional<Instant> expiry, boolean monitoring, String token) {
    public boolean hasExpiredBy(Instant now) {
      return expiry.filter(end -> !now.isBefore(end)).isPresent();
    }

    public Origin origin() {
      return Origin.of(caller, serial, expiry.map(Instant::toEpochMilli));
    }
  }

  private final byte[] key;

  TokenSigner(byte[] secret) {
    key = secret.clone();
  }

  /** For a node that nobody else talks to. */
  public static TokenSigner random() {
    return new TokenSigner(newSecret());
  }

  static byte[] newSecret() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return secret;
  }

  public String operator() {
    return signed(Caller.OPERATOR.analyst() + "." + NEVER);
  }

  public String mint(String name, Optional<Instant> expiry, long serial) {
    return signed(claim(name, expiry, serial));
  }

  public String mintForMonitoring(String name, Optional<Instant> expiry, long serial) {
    return signed(claim(name, expiry, serial) + MONITORING);
  }

  private static String claim(String name, Optional<Instant> expiry, long serial) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "an analyst's name is 1 to 64 letters, digits or any of _ @ . -");
    }
    return name + "." + expiry.map(Instant::getEpochSecond).orElse(NEVER) + "-" + serial;
  }

  /** Empty if the token is forged or garbled. */
  public Optional<Verified> check(String token) {
    return check(token, UnaryOperator.identity());
  }

  /** Also takes the {@link BoundToken} that {@code binding} makes of a good token. */
  public Optional<Verified> check(String shown, UnaryOperator<String> binding) {
    Matcher parts = TOKEN.matcher(shown);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String token = signed(parts.group(1));
    String expected = parts.group(5).charAt(0) == BoundToken.MARK ? binding.apply(token) : token;
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), shown.getBytes(UTF_8))) {
      return Optional.empty();
    }
    String name = parts.group(2);
    return Optional.of(
        new Verified(
            new Caller(name, name.equals(Caller.OPERATOR.analyst())),
            parts.group(4) == null ? impliedSerial(name) : Long.parseLong(parts.group(4)),
            Optional.of(Long.parseLong(parts.group(3)))
                .filter(seconds -> seconds != NEVER)
                .map(Instant::ofEpochSecond),
            parts.group(1).endsWith(MONITORING),
            token));
  }

  /** Revocations outlast a change of the secret, and must not reach the new operator's token. */
  private long impliedSerial(String name) {
    return name.equals(Caller.OPERATOR.analyst())
        ? 1 + (ByteBuffer.wrap(BoundToken.hmac(key, "first serial")).getLong() >>> Short.SIZE)
        : 0;
  }

  private String signed(String claim) {
    return claim + "." + sign("token " + claim);
  }

  /** Proves that a node of this cluster wrote the text. Start the text with what it is for. */
  public String sign(String text) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(BoundToken.hmac(key, text));
  }
}
