package org.accrete.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;

/**
 * A place in a cluster's history, as nodes and clients exchange it. Its text has a checksum, since
 * a client that remembered a damaged one would be refused for good.
 */
public record SeenPosition(long cluster, long term, long version) {
  /** In a reply, how far the node has got. In a request, the furthest that the client has seen. */
  public static final String HEADER = "Accrete-Position";

  private static final Pattern TEXT =
      Pattern.compile("([0-9a-f]{16})\\.([0-9a-f]{16})\\.([0-9]{1,18})\\.[0-9]{1,10}");

  /** Nothing, if the text is empty or damaged. */
  public static Optional<SeenPosition> parse(String text) {
    return Optional.of(TEXT.matcher(text))
        .filter(Matcher::matches)
        .map(fields ->
            new SeenPosition(
                HexFormat.fromHexDigitsToLong(fields.group(1)),
                HexFormat.fromHexDigitsToLong(fields.group(2)),
                Long.parseLong(fields.group(3))))
        .filter(position -> position.text().equals(text));
  }

  public String text() {
    String fields =
        HexFormat.of().toHexDigits(cluster)
            + "."
            + HexFormat.of().toHexDigits(term)
            + "."
            + version;
    CRC32 checksum = new CRC32();
    checksum.update(fields.getBytes(UTF_8));
    return fields + "." + checksum.getValue();
  }
}
