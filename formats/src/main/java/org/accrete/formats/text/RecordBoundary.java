package org.accrete.formats.text;

import java.io.EOFException;

/**
 * Finds where a record begins, near any offset of a file with quoted fields. The next line begins
 * either a record or the rest of a quoted field, so both readings are followed until they meet or
 * one breaks the rules of quoting.
 *
 * <p>Within a very long field neither may happen, and the line is then taken to begin a record.
 * Whoever reads up to a boundary must therefore check that a record ends there.
 */
final class RecordBoundary {
  private static final int BROKEN = -2;

  private RecordBoundary() {}

  /** The first that can be found at or after the offset, which must not be 0. */
  static long near(long offset, TextFile file, TextDialect dialect) {
    // The byte before tells whether a line begins exactly there.
    return file.read(
        offset - 1,
        lines -> {
          if (!lines.hasNext()) {
            throw new EOFException();
          }
          lines.position = LineBuffer.nextLine(lines.text, lines.position);
          if (dialect.quoted() && lines.hasNext()) {
            lines.position += distanceToRecord(lines, dialect);
          }
          return Math.min(file.size(), lines.offset());
        });
  }

  private static int distanceToRecord(LineBuffer lines, TextDialect dialect) {
    int length = lines.limit - lines.position;
    byte[] text = new byte[length + 2];
    text[0] = '"';
    System.arraycopy(lines.text, lines.position, text, 1, length);
    FieldTokenizer fields = new FieldTokenizer(dialect);
    int ifInside = next(fields, text, 0);
    int inside = ifInside;
    int outside = 1;
    while (inside != outside && inside > 0 && outside > 0) {
      if (inside < outside) {
        inside = next(fields, text, inside);
      } else {
        outside = next(fields, text, outside);
      }
    }
    if (inside == outside) {
      return inside - 1;
    }
    // One reading has broken, or has run out of text. In that case the other may still break.
    boolean wasInside =
        outside < 0
            ? outside == BROKEN || !breaks(fields, text, inside)
            : inside != BROKEN && breaks(fields, text, outside);
    return wasInside && ifInside > 0 ? ifInside - 1 : 0;
  }

  private static boolean breaks(FieldTokenizer fields, byte[] text, int from) {
    int at = from;
    while (at > 0 && at < text.length - 1) {
      at = next(fields, text, at);
    }
    return at == BROKEN;
  }

  private static int next(FieldTokenizer fields, byte[] text, int at) {
    try {
      return fields.tokenize(text, at, text.length - 1);
    } catch (BadFieldException _) {
      return BROKEN;
    }
  }
}
