package org.accrete.formats.text;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.BlockBuilder;

/**
 * Reads lines whose chosen fields are plain numbers, in one pass. It stops at any line that needs a
 * closer look, and finds no errors itself.
 */
final class PlainRows {
  private static final int UNREAD = -1;

  private final BlockBuilder rows;
  private final DecimalParser decimals = new DecimalParser();
  private final Type[] types;
  private final int[] columnOf;
  private final byte delimiter;
  private final boolean cutsAtBlanks;
  private final boolean admitsMoreFields;

  /** The bytes that an unread field may hold. None can begin a delimiter, a quote or a comment. */
  private final boolean[] isOrdinary = new boolean[256];

  private PlainRows(TextDialect dialect, FieldMapping mapping, BlockBuilder rows) {
    this.rows = rows;
    types = mapping.schema().types().toArray(Type[]::new);
    columnOf = new int[mapping.width()];
    Arrays.fill(columnOf, UNREAD);
    for (int column = 0; column < types.length; column++) {
      columnOf[mapping.fieldOf().get(column)] = column;
    }
    cutsAtBlanks = dialect.delimiter().isEmpty();
    delimiter = cutsAtBlanks ? (byte) ' ' : dialect.delimiterBytes()[0];
    admitsMoreFields = mapping.mostFields() == Integer.MAX_VALUE;
    for (char each = ' '; each <= '~'; each++) {
      isOrdinary[each] = each != delimiter && each != '"' && dialect.comment().indexOf(each) != 0;
    }
  }

  /** Empty if no line can be plain. */
  static Optional<PlainRows> of(TextDialect dialect, FieldMapping mapping, BlockBuilder rows) {
    List<Type> types = mapping.schema().types();
    boolean applies =
        !types.isEmpty()
            && !types.contains(Type.SYMBOL)
            && Set.copyOf(mapping.fieldOf()).size() == types.size()
            && mapping.maskOf().stream().allMatch(mask -> mask < 0)
            && dialect.delimiter().matches("[\t ,;:|]?")
            && !dialect.comment().matches("[-0-9\\s,;:|].*");
    return applies ? Optional.of(new PlainRows(dialect, mapping, rows)) : Optional.empty();
  }

  /** Returns the start of the first line that is not plain, or not before {@code stop}. */
  int read(byte[] text, int start, int stop) {
    int lineStart = start;
    while (lineStart < stop) {
      int end = fields(text, lineStart);
      if (end == DecimalParser.DECLINED || (text[end] != '\n' && text[end] != '\r')) {
        break;
      }
      rows.endRow();
      lineStart = LineBuffer.nextLine(text, end);
    }
    return lineStart;
  }

  private int fields(byte[] text, int lineStart) {
    int at = afterBlanks(text, lineStart);
    for (int field = 0; ; field++) {
      int column = columnOf[field];
      if (column == UNREAD) {
        int start = at;
        at = afterField(text, at);
        if (cutsAtBlanks && at == start) {
          return DecimalParser.DECLINED;
        }
      } else {
        at = decimals.read(types[column], text, at);
        if (at == DecimalParser.DECLINED) {
          return at;
        }
        rows.set(column, decimals.value);
      }
      if (field == columnOf.length - 1) {
        break;
      } else if (!isDelimiter(text[at])) {
        return DecimalParser.DECLINED;
      }
      at = afterBlanks(text, at + 1);
    }
    while (admitsMoreFields && isDelimiter(text[at])) {
      at = afterField(text, at + 1);
    }
    return afterBlanks(text, at);
  }

  private boolean isDelimiter(byte next) {
    return next == delimiter || (cutsAtBlanks && next == '\t');
  }

  private int afterBlanks(byte[] text, int start) {
    int at = start;
    while (cutsAtBlanks && isDelimiter(text[at])) {
      at++;
    }
    return at;
  }

  private int afterField(byte[] text, int start) {
    int at = start;
    while (isOrdinary[text[at] & 0xFF]) {
      at++;
    }
    return at;
  }
}
