package org.accrete.formats.text;

import java.io.EOFException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * Finds where records certainly begin, near any offset of a file. If fields may be quoted, the next
 * line begins either a record or the rest of a quoted field. Each of these settles it:
 *
 * <ul>
 *   <li>The two readings of the following lines meet at the end of a record.
 *   <li>One of them breaks the rules of quoting.
 *   <li>No quote follows within the length of the longest record, so none is open.
 * </ul>
 *
 * <p>The last two are wrong only in a faulty file, which the reader of the text before refuses.
 */
final class RecordBoundaries {
  private static final int BROKEN = -2;
  private static final int UNKNOWN = -1;
  private static final int BLOCK_BYTES = 1 << 20;

  private final TextFile file;
  private final TextDialect dialect;

  /** By block of the file, since neighbouring offsets search much the same text. */
  private final Map<Long, Boolean> hasQuote = new ConcurrentHashMap<>();

  RecordBoundaries(TextFile file, TextDialect dialect) {
    this.file = file;
    this.dialect = dialect;
  }

  /** One at or soon after the offset, which must not be 0. None if the text there cannot tell. */
  OptionalLong near(long offset) {
    // The byte before tells whether a line begins exactly there.
    return file.read(
        offset - 1,
        lines -> {
          if (!lines.hasNext()) {
            throw new EOFException();
          }
          lines.position = LineBuffer.nextLine(lines.text, lines.position);
          int distance = dialect.quoted() && lines.hasNext() ? distanceToRecord(lines) : 0;
          return distance == UNKNOWN && quoteMayFollow(lines.offset())
              ? OptionalLong.empty()
              : OptionalLong.of(Math.min(file.size(), lines.offset() + Math.max(0, distance)));
        });
  }

  private boolean quoteMayFollow(long offset) {
    long last = Math.min(file.size() - 1, offset + LineBuffer.LONGEST_RECORD_BYTES);
    return LongStream.rangeClosed(offset / BLOCK_BYTES, last / BLOCK_BYTES)
        .anyMatch(block ->
            hasQuote.computeIfAbsent(
                block, _ -> file.holds((byte) '"', block * BLOCK_BYTES, BLOCK_BYTES)));
  }

  private int distanceToRecord(LineBuffer lines) {
    int length = lines.limit - lines.position;
    byte[] text = new byte[length + 2];
    text[0] = '"';
    System.arraycopy(lines.text, lines.position, text, 1, length);
    FieldTokenizer fields = new FieldTokenizer(dialect);
    int ifInside = next(new FieldTokenizer(dialect.withoutComments()), text, 0);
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
    } else if (breaks(fields, text, inside)) {
      return 0;
    }
    return ifInside > 0 && breaks(fields, text, outside) ? ifInside - 1 : UNKNOWN;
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
