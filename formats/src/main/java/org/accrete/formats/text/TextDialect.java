package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.accrete.core.columns.Type;
import org.accrete.formats.common.FileDirective;

/**
 * How a text file is laid out.
 *
 * @param delimiter what separates fields; empty for any run of spaces and tabs
 * @param comment what begins a line to be skipped; empty if nothing does
 * @param commentIsAssumed whether the directive left that unsaid, so such a line may be a row
 * @param quoted whether fields may be in double quotes, as in RFC 4180
 */
public record TextDialect(
    String delimiter, String comment, boolean commentIsAssumed, boolean quoted, Header header) {
  /** The value of {@code headers} for a header that may look like a row. */
  static final String SKIP = "skip";

  /** What comes before the rows. */
  public enum Header {
    NONE,
    /** A line that is passed over, as in Soufflé, unless the directive asks for its names. */
    SKIPPED,
    /** A line whose names choose the columns. */
    NAMES,
    /** Names in the first comment, then more comments, then perhaps a count of trees. */
    HALO_FINDER
  }

  public static TextDialect facts(FileDirective directive) {
    boolean quoted = directive.flag("rfc4180", false);
    // Soufflé has no comments, but no row that begins with a number can be taken for one.
    boolean assumesComments =
        directive.option("comment").isEmpty()
            && !hasHeader(directive, false)
            && directive.option("columns").isEmpty()
            && directive.schema().types().stream().limit(1).anyMatch(type -> type != Type.SYMBOL);
    return new TextDialect(
        delimiter(directive, quoted ? "," : "\t"),
        directive.option("comment").orElse(assumesComments ? "#" : ""),
        assumesComments,
        quoted,
        hasHeader(directive, false) ? Header.SKIPPED : Header.NONE);
  }

  public static TextDialect csv(FileDirective directive) {
    return new TextDialect(
        delimiter(directive, ","),
        directive.option("comment").orElse("#"),
        directive.option("comment").isEmpty(),
        directive.flag("rfc4180", true),
        hasHeader(directive, true) ? Header.NAMES : Header.NONE);
  }

  public static TextDialect haloFinder() {
    return new TextDialect("", "#", false, false, Header.HALO_FINDER);
  }

  /** Whether the header describes the rows even if the directive names none of its columns. */
  public boolean alwaysHasNames() {
    return header == Header.NAMES || header == Header.HALO_FINDER;
  }

  byte[] delimiterBytes() {
    return delimiter.getBytes(UTF_8);
  }

  TextDialect withoutComments() {
    return new TextDialect(delimiter, "", false, quoted, header);
  }

  private static boolean hasHeader(FileDirective directive, boolean fallback) {
    return directive.option("headers").orElse("").equals(SKIP)
        || directive.flag("headers", fallback);
  }

  private static String delimiter(FileDirective directive, String fallback) {
    String delimiter = directive.option("delimiter").orElse(fallback).replace("\\t", "\t");
    if (delimiter.isEmpty() || delimiter.contains("\n") || delimiter.contains("\r")) {
      throw directive.error(
          "the delimiter cannot be empty or end a line",
          "Give one such as \",\", or \"whitespace\" for any run of spaces and tabs.");
    }
    return delimiter.equals("whitespace") ? "" : delimiter;
  }
}
