package org.accrete.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.accrete.control.api.Caller;

/**
 * Mints and checks tokens: {@code NAME.EXPIRY.SIGNATURE}, signed with the cluster's secret, so that
 * every node can check one without asking another.
 */
public final class TokenSigner {
  private static final String ALGORITHM = "HmacSHA256";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_@.-]{1,64}");
  private static final Pattern TOKEN = Pattern.compile("(.{1,64})\\.([0-9]{1,18})\\.([\\w-]+)");
  private static final int SECRET_BYTES = 32;
  private static final long NEVER = 0;

  private final SecretKeySpec key;

  TokenSigner(byte[] secret) {
    key = new SecretKeySpec(secret, ALGORITHM);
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
    return mint(Caller.OPERATOR.analyst(), Optional.empty());
  }

  public String mint(String name, Optional<Instant> expiry) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "an analyst's name is 1 to 64 letters, digits or any of _ @ . -");
    }
    String claim = name + "." + expiry.map(Instant::getEpochSecond).orElse(NEVER);
    return claim + "." + sign("token " + claim);
  }

  /** Empty if the token is forged, garbled or expired. */
  public Optional<Caller> check(String token, Instant now) {
    Matcher parts = TOKEN.matcher(token);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String name = parts.group(1);
    long expiry = Long.parseLong(parts.group(2));
    boolean live = expiry == NEVER || now.getEpochSecond() < expiry;
    return live && verify("token " + name + "." + expiry, parts.group(3))
        ? Optional.of(new Caller(name, name.equals(Caller.OPERATOR.analyst())))
        : Optional.empty();
  }

  /** Proves that a node of this cluster wrote the text. Start the text with what it is for. */
  public String sign(String text) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      byte[] signature = mac.doFinal(text.getBytes(UTF_8));
      return Base64.getUrlEncoder().withoutPadding().encodeToString(signature);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public boolean verify(String text, String signature) {
    return MessageDigest.isEqual(sign(text).getBytes(UTF_8), signature.getBytes(UTF_8));
  }
}
