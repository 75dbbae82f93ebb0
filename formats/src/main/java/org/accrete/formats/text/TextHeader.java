package org.accrete.formats.text;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What precedes a file's rows.
 *
 * @param names the header's, or none
 * @param end the offset at which the rows begin
 */
record TextHeader(List<String> names, long end) {
  static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  static TextHeader read(LineBuffer lines, TextDialect dialect) throws IOException {
    if (lines.hasNext() && Arrays.equals(lines.text, 0, 3, BYTE_ORDER_MARK, 0, 3)) {
      lines.position = BYTE_ORDER_MARK.length;
    }
    List<String> names =
        switch (dialect.header()) {
          case NONE -> List.of();
          case SKIPPED, NAMES -> nextRecord(lines, dialect);
          case CONSISTENT_TREES -> consistentTrees(lines, dialect);
        };
    return new TextHeader(names, lines.offset());
  }

  /** Names look like {@code #scale(0) id(1)}. The numbers are optional and can be wrong. */
  private static List<String> consistentTrees(LineBuffer lines, TextDialect dialect)
      throws IOException {
    if (!lines.hasNext() || lines.text[lines.position] != '#') {
      throw new BadFieldException(
          0,
          "the first line is not a comment that names the columns",
          "Check that this is a consistent-trees file, such as tree_0_0_0.dat.");
    }
    lines.position++;
    List<String> names =
        nextRecord(lines, dialect).stream()
            .map(name -> name.replaceFirst("\\(\\d+\\)$", ""))
            .toList();
    FieldTokenizer fields = new FieldTokenizer(dialect);
    while (lines.hasNext()) {
      int next = lines.tokenizeInto(fields);
      if (fields.count() > 1) {
        break;
      }
      lines.position = next;
    }
    return names;
  }

  /** The fields of the next record that is neither blank nor a comment. */
  private static List<String> nextRecord(LineBuffer lines, TextDialect dialect) throws IOException {
    FieldTokenizer fields = new FieldTokenizer(dialect);
    while (lines.hasNext()) {
      lines.position = lines.tokenizeInto(fields);
      if (!fields.blankFrom(0)) {
        return IntStream.range(0, fields.count()).mapToObj(fields::string).toList();
      }
    }
    return List.of();
  }
}
