package org.accrete.formats.text;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;

/**
 * A window on a stream that always holds whole lines: {@code text[position..limit)} ends with a
 * line end, which is supplied if the stream's last line has none. Parsers need no other bound. A
 * line end is LF, CRLF or CR, and the window never ends between the bytes of a CRLF.
 */
final class LineBuffer implements Closeable {
  private static final int WINDOW_BYTES = 128 << 10;
  static final int LONGEST_RECORD_BYTES = 16 << 20;

  byte[] text = new byte[WINDOW_BYTES + DecimalParser.LOOKAHEAD_BYTES];
  int position;
  int limit;

  private final InputStream in;
  private long windowOffset;
  private int filled;
  private boolean suppliedLineEnd;

  /** The stream begins {@code offset} bytes into its file. */
  LineBuffer(InputStream in, long offset) {
    this.in = in;
    windowOffset = offset;
  }

  /** Where {@link #position} is in the file. */
  long offset() {
    return windowOffset + position;
  }

  boolean hasNext() throws IOException {
    return position < limit || extend();
  }

  /** Whether the end has been reached, and the last line had no line end of its own. */
  boolean suppliedLineEnd() {
    return suppliedLineEnd;
  }

  /** Moves to the next such byte in the window, or else to the window's end. */
  boolean advanceTo(byte wanted) {
    int at = position;
    while (at < limit && text[at] != wanted) {
      at++;
    }
    position = at;
    return at < limit;
  }

  /** Whether this is the last byte of a line. */
  static boolean isLineEnd(byte[] text, int at) {
    return text[at] == '\n' || (text[at] == '\r' && text[at + 1] != '\n');
  }

  /** Where the line after the one that holds {@code at} begins. */
  static int nextLine(byte[] text, int at) {
    while (!isLineEnd(text, at)) {
      at++;
    }
    return at + 1;
  }

  /** Takes the fields of the next record that is neither blank nor a comment, if there is one. */
  List<String> nextRecord(FieldTokenizer fields) throws IOException {
    while (hasNext()) {
      position = tokenizeInto(fields);
      if (!fields.blankFrom(0)) {
        return fields.strings();
      }
    }
    return List.of();
  }

  /** Cuts the record at {@link #position}, and returns where the next begins. */
  int tokenizeInto(FieldTokenizer fields) throws IOException {
    while (true) {
      int next = fields.tokenize(text, position, limit);
      if (next != FieldTokenizer.UNFINISHED) {
        return next;
      }
      if (!extend()) {
        throw new BadFieldException(
            fields.count(), "a quote is never closed", "Close it, or say rfc4180=false.");
      }
    }
  }

  /** Drops what has been read and brings in at least one more line, unless the stream has ended. */
  private boolean extend() throws IOException {
    System.arraycopy(text, position, text, 0, filled - position);
    windowOffset += position;
    filled -= position;
    limit -= position;
    position = 0;
    while (true) {
      int capacity = text.length - DecimalParser.LOOKAHEAD_BYTES;
      filled += in.readNBytes(text, filled, capacity - filled);
      if (filled < capacity && filled > limit && text[filled - 1] != '\n') {
        suppliedLineEnd = text[filled - 1] != '\r';
        text[filled++] = '\n';
      }
      for (int end = filled; end > limit; end--) {
        if (text[end - 1] == '\n' || (end < filled && isLineEnd(text, end - 1))) {
          limit = end;
          return true;
        }
      }
      if (filled < capacity) {
        return false;
      }
      if (capacity >= LONGEST_RECORD_BYTES) {
        throw new BadFieldException(
            0,
            "a row is longer than " + (LONGEST_RECORD_BYTES >> 20) + " MB",
            "Check that this is a text file, and that its quotes are closed.");
      }
      text = Arrays.copyOf(text, capacity * 2 + DecimalParser.LOOKAHEAD_BYTES);
    }
  }

  @Override
  public void close() throws IOException {
    in.close();
  }
}
