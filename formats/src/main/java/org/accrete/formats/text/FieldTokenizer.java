package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Cuts one record into fields. A record is a line, unless a quoted field holds line ends.
 *
 * <p>A torn write leaves NULs in a run, and UTF-16 has one beside each line end and delimiter. Both
 * are refused. A single NUL inside a field is one of a symbol's bytes.
 */
final class FieldTokenizer {
  /** A quoted field runs on past the lines at hand. */
  static final int UNFINISHED = -1;

  private final byte[] delimiter;
  private final byte[] comment;
  private final boolean quoted;
  private byte[] text = new byte[0];
  private int[] starts = new int[16];
  private int[] ends = new int[16];
  private int count;

  FieldTokenizer(TextDialect dialect) {
    delimiter = dialect.delimiterBytes();
    comment = dialect.comment().getBytes(UTF_8);
    quoted = dialect.quoted();
  }

  /**
   * Cuts the record at {@code at}, and returns where the next begins. A comment has no fields. The
   * byte before {@code limit} must end a line.
   */
  int tokenize(byte[] lines, int at, int limit) {
    text = lines;
    count = 0;
    if (comment.length > 0 && startsWith(comment, at)) {
      return skipComment(at);
    }
    if (delimiter.length == 0) {
      return cutAtBlanks(at, limit);
    }
    while (true) {
      int end = fieldEnd(at, limit);
      if (end == UNFINISHED) {
        return UNFINISHED;
      }
      add(at, end);
      if (endsLine(end)) {
        return nextLine(end);
      }
      at = end + delimiter.length;
    }
  }

  int count() {
    return count;
  }

  int start(int field) {
    return starts[field];
  }

  int end(int field) {
    return ends[field];
  }

  /** Whether this field and all after it hold nothing but spaces. */
  boolean blankFrom(int first) {
    for (int field = first; field < count; field++) {
      for (int at = starts[field]; at < ends[field]; at++) {
        if (text[at] != ' ') {
          return false;
        }
      }
    }
    return true;
  }

  /** Whether the record is a comment but for the blanks before it. */
  boolean isIndentedComment() {
    int at = starts[0];
    while (text[at] == ' ' || text[at] == '\t') {
      at++;
    }
    return comment.length > 0 && startsWith(comment, at);
  }

  /**
   * Drops a comment that begins in this field or a later one. It must follow a blank, unless it is
   * in this field and that holds a number. Visual C's {@code 1.#INF} has no comment.
   */
  void dropComment(int first, boolean isNumeric) {
    for (int field = first; field < count && comment.length > 0; field++) {
      boolean isQuoted = quoted && text[starts[field]] == '"';
      for (int at = starts[field]; at < ends[field] && !isQuoted; at++) {
        if (at > starts[0]
            && startsWith(comment, at)
            && ((isNumeric && field == first)
                ? at > starts[field] && text[at - 1] != '.'
                : text[at - 1] == ' ' || text[at - 1] == '\t')) {
          ends[field] = at;
          count = field + 1;
        }
      }
    }
  }

  /** A copy of the field, without its quotes. */
  byte[] bytes(int field) {
    if (!quoted || text[starts[field]] != '"') {
      return Arrays.copyOfRange(text, starts[field], ends[field]);
    }
    ByteArrayOutputStream bare = new ByteArrayOutputStream();
    for (int at = starts[field] + 1; at < ends[field] - 1; at += text[at] == '"' ? 2 : 1) {
      bare.write(text[at]);
    }
    return bare.toByteArray();
  }

  String string(int field) {
    return new String(bytes(field), UTF_8).strip();
  }

  List<String> strings() {
    return IntStream.range(0, count).mapToObj(this::string).toList();
  }

  private int cutAtBlanks(int at, int limit) {
    if (endsLine(at)) {
      add(at, at);
    }
    while (!endsLine(at)) {
      int start = at;
      at = fieldEnd(at, limit);
      if (at == UNFINISHED) {
        return UNFINISHED;
      }
      if (at > start) {
        add(start, at);
      } else {
        at++;
      }
    }
    return nextLine(at);
  }

  private int fieldEnd(int at, int limit) {
    return quoted && text[at] == '"' ? afterQuotes(at, limit) : plainEnd(at);
  }

  private boolean isDelimiter(int at) {
    return delimiter.length == 0 ? text[at] == ' ' || text[at] == '\t' : startsWith(delimiter, at);
  }

  private int plainEnd(int at) {
    for (int start = at; !endsLine(at) && !isDelimiter(at); at++) {
      if (text[at] == 0
          && (at == start || text[at + 1] == 0 || endsLine(at + 1) || isDelimiter(at + 1))) {
        throw strayNul();
      }
    }
    return at;
  }

  private int skipComment(int at) {
    for (; !endsLine(at); at++) {
      if (text[at] == 0 && (text[at + 1] == 0 || endsLine(at + 1))) {
        throw strayNul();
      }
    }
    return nextLine(at);
  }

  private BadFieldException strayNul() {
    return new BadFieldException(
        count,
        "there is a NUL byte, as in a file that was not fully written, or in UTF-16 with no byte"
            + " order mark",
        "Copy the file again, or save it as UTF-8. Keep symbols that are binary data in Parquet.");
  }

  private int afterQuotes(int opening, int limit) {
    for (int at = opening + 1; at < limit; at++) {
      if (text[at] == 0 && text[at + 1] == 0) {
        throw strayNul();
      }
      if (text[at] == '"' && text[++at] != '"') {
        if (plainEnd(at) != at) {
          throw new BadFieldException(
              count, "text follows a closing quote", "Inside quotes, write a quote as \"\".");
        }
        return at;
      }
    }
    return UNFINISHED;
  }

  private boolean endsLine(int at) {
    return text[at] == '\n' || text[at] == '\r';
  }

  private int nextLine(int at) {
    return LineBuffer.nextLine(text, at);
  }

  private boolean startsWith(byte[] prefix, int at) {
    for (int i = 0; i < prefix.length; i++) {
      if (text[at + i] != prefix[i] || endsLine(at + i)) {
        return false;
      }
    }
    return true;
  }

  private void add(int start, int end) {
    if (count == starts.length) {
      starts = Arrays.copyOf(starts, count * 2);
      ends = Arrays.copyOf(ends, count * 2);
    }
    starts[count] = start;
    ends[count++] = end;
  }
}
