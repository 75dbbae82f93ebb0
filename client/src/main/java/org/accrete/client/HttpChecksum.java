package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.zip.CRC32;

/**
 * What guards HTTP without TLS against flipped bits, which TCP's own checksum misses too often. One
 * in a target could drop another data set, and one in a reply could name another query.
 */
public final class HttpChecksum {
  /** The header that holds it, in a request and in a reply. */
  public static final String HEADER = "Accrete-Checksum";

  private HttpChecksum() {}

  /** The target holds the checksum of the body, so this covers that too. */
  public static String ofRequest(String method, String target, long bodyBytes) {
    return of(method + " " + target + " " + bodyBytes, new byte[0]);
  }

  public static String ofReply(int status, byte[] body) {
    return of(status + " ", body);
  }

  private static String of(String text, byte[] body) {
    CRC32 crc = new CRC32();
    crc.update(text.getBytes(UTF_8));
    crc.update(body);
    return Long.toString(crc.getValue());
  }
}
