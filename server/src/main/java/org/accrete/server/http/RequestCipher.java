package org.accrete.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Decrypts what the console sends without TLS. A browser chooses its own connections, so it cannot
 * make a node prove itself before each request, as the other clients do.
 */
public final class RequestCipher {
  /** Holds the request's real target, encrypted and in hexadecimal. Any body is encrypted too. */
  static final String HEADER = "Accrete-Target";

  private static final int IV_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecretKeySpec key;

  public RequestCipher(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
  }

  String decryptTarget(String header) throws IOException {
    try {
      String target = new String(decrypt(HexFormat.of().parseHex(header)), US_ASCII);
      if (!target.matches("[!-~]+")) {
        throw new IOException("no request line could hold that target");
      }
      return target;
    } catch (IllegalArgumentException e) {
      throw new IOException("the target is not in hexadecimal", e);
    }
  }

  /** Takes an initialisation vector followed by the output of AES-GCM. */
  byte[] decrypt(byte[] message) throws IOException {
    if (message.length < IV_BYTES + TAG_BYTES) {
      throw new IOException("the request was cut short");
    }
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(
          Cipher.DECRYPT_MODE, key, new GCMParameterSpec(8 * TAG_BYTES, message, 0, IV_BYTES));
      return cipher.doFinal(message, IV_BYTES, message.length - IV_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IOException("the request was damaged on its way", e);
    }
  }
}
