package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.RowEncoder;

/** Writes rows as lines. Threads print their blocks side by side, and queue only to write. */
public final class TextEncoder implements RowEncoder {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final byte[] NULLARY_ROW = {'(', ')'};
  private static final byte[] NEWLINE = {'\n'};

  private final OutputStream out;
  private final boolean quoted;
  private final byte[] delimiter;
  private final byte[] comment;
  private final boolean cutAtBlanks;
  private final boolean numbersMayHoldDelimiter;
  private boolean begun;

  public TextEncoder(OutputStream out, List<String> columns, TextDialect dialect, boolean gzipped)
      throws IOException {
    this.out = gzipped ? new GZIPOutputStream(out, CHUNK_BYTES) : out;
    quoted = dialect.quoted();
    String separator = dialect.delimiter().isEmpty() ? " " : dialect.delimiter();
    delimiter = separator.getBytes(UTF_8);
    comment = dialect.comment().getBytes(UTF_8);
    cutAtBlanks = dialect.delimiter().isEmpty();
    numbersMayHoldDelimiter = separator.matches("[-+.0-9Eefin]+");
    begun = dialect.header() != TextDialect.Header.NONE;
    if (begun) {
      this.out.write((String.join(separator, columns) + "\n").getBytes(UTF_8));
    }
  }

  @Override
  public void write(RowBlock block) throws IOException {
    Type[] types = block.types().toArray(Type[]::new);
    TextBuffer text = new TextBuffer();
    for (int row = 0; row < block.rows(); row++) {
      int lineStart = text.size();
      if (types.length == 0) {
        text.append(NULLARY_ROW);
      }
      for (int column = 0; column < types.length; column++) {
        int fieldStart = text.size();
        long value = block.columns()[column][row];
        switch (types[column]) {
          case NUMBER -> text.appendSigned(value);
          case UNSIGNED -> text.appendUnsigned(value);
          case FLOAT ->
              text.append(Values.print(Type.FLOAT, value, block.symbols()).getBytes(UTF_8));
          case SYMBOL -> appendSymbol(text, block.symbols().bytes(value), column);
        }
        if (types[column] == Type.SYMBOL ? !quoted : numbersMayHoldDelimiter) {
          requireOneField(text, fieldStart);
        }
        if (cutAtBlanks && types.length > 1 && text.size() == fieldStart) {
          throw unreadable("an empty symbol would vanish between blanks");
        }
        if (column < types.length - 1) {
          appendDelimiter(text, fieldStart);
        }
      }
      if (comment.length > 0 && text.hasAt(lineStart, comment)) {
        throw unreadable("a row would be taken for a comment");
      }
      text.append(NEWLINE);
      if (text.size() >= CHUNK_BYTES) {
        drain(text);
      }
    }
    drain(text);
  }

  @Override
  public synchronized void finish() throws IOException {
    if (out instanceof GZIPOutputStream compressed) {
      compressed.finish();
    }
  }

  private void appendSymbol(TextBuffer text, byte[] symbol, int column) throws IOException {
    for (int at = 0; at < symbol.length; at++) {
      boolean isLast = at == symbol.length - 1;
      if (symbol[at] == 0
          && ((!quoted && (at == 0 || isLast)) || (!isLast && symbol[at + 1] == 0))) {
        throw unreadable("a symbol's NUL bytes would be taken for damage", "--format parquet");
      }
    }
    if (quoted) {
      text.appendQuoted(symbol);
    } else if (column == 0 && TextEncoding.hasByteOrderMarkAt(symbol, 0)) {
      throw unreadable("a line would begin with a byte order mark");
    } else {
      text.append(symbol);
    }
  }

  private void requireOneField(TextBuffer text, int fieldStart) throws IOException {
    for (int at = fieldStart; at < text.size(); at++) {
      byte next = text.byteAt(at);
      boolean endsLine = next == '\n' || next == '\r';
      if (endsLine
          || (next == delimiter[0] && text.hasAt(at, delimiter))
          || (cutAtBlanks && next == '\t')) {
        String value = new String(text.copy(fieldStart, text.size()), UTF_8);
        throw unreadable(
            "'%s' holds %s"
                .formatted(FileErrors.excerpt(value), endsLine ? "a line end" : "the delimiter"));
      }
    }
  }

  private void appendDelimiter(TextBuffer text, int fieldStart) throws IOException {
    int fieldEnd = text.size();
    text.append(delimiter);
    for (int at = Math.max(fieldStart, fieldEnd - delimiter.length + 1); at < fieldEnd; at++) {
      if (text.hasAt(at, delimiter)) {
        throw unreadable("the end of a value would be taken for a part of the delimiter");
      }
    }
  }

  private static IOException unreadable(String problem) {
    return unreadable(problem, "rfc4180=true, --format csv or --format parquet");
  }

  private static IOException unreadable(String problem, String options) {
    return new IOException(
        "the rows would not read back: " + problem + ".\n  Write them with " + options + ".");
  }

  private synchronized void drain(TextBuffer text) throws IOException {
    if (!begun
        && TextEncoding.of(text.copy(0, Math.min(text.size(), TextEncoding.SIGNATURE_BYTES)))
            != TextEncoding.BYTES) {
      throw unreadable("the first symbol would be taken for a byte order mark, UTF-16 or gzip");
    }
    begun |= text.size() > 0;
    text.drainTo(out);
  }
}
