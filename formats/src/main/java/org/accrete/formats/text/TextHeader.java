package org.accrete.formats.text;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.FileDirective;

/**
 * What precedes a file's rows.
 *
 * @param names the header's, or none
 * @param end the offset at which the rows begin
 */
record TextHeader(List<String> names, long end) {
  static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final Pattern NUMBER =
      Pattern.compile("(?i)[-+]?(\\.?\\d[-+.\\da-fpx]*|nan|inf|infinity)");

  static TextHeader read(LineBuffer lines, FileDirective directive, TextDialect dialect)
      throws IOException {
    if (lines.hasNext() && Arrays.equals(lines.text, 0, 3, BYTE_ORDER_MARK, 0, 3)) {
      lines.position = BYTE_ORDER_MARK.length;
    }
    List<String> names =
        switch (dialect.header()) {
          case NONE -> List.of();
          case SKIPPED, NAMES -> header(lines, directive, dialect);
          case CONSISTENT_TREES -> consistentTrees(lines, dialect);
        };
    return new TextHeader(names, lines.offset());
  }

  /**
   * A header may follow comments, or be one of them, as numpy writes it. Unless its names are
   * looked up, nothing else would notice that the first row was taken for it.
   */
  private static List<String> header(LineBuffer lines, FileDirective directive, TextDialect dialect)
      throws IOException {
    FieldTokenizer fields = new FieldTokenizer(dialect);
    long start = lines.offset();
    while (lines.hasNext()) {
      int next = lines.tokenizeInto(fields);
      if (fields.count() > 0 && (!fields.blankFrom(0) || directive.schema().arity() == 0)) {
        List<String> names = strings(fields);
        if (lines.offset() > start && mayBeRow(names, directive, dialect)) {
          throw new BadFieldException(
              0,
              "this may be the header or a row, since it follows a comment or a blank line",
              "If it is a row, say headers=false. If not, choose the columns by name, or remove"
                  + " the lines before it.");
        }
        lines.position = next;
        return names;
      }
      lines.position = next;
    }
    return List.of();
  }

  /** Any name is a symbol, so symbols alone are in doubt unless they are the declared names. */
  private static boolean mayBeRow(
      List<String> names, FileDirective directive, TextDialect dialect) {
    List<Integer> fieldOf = FieldMapping.positions(directive, dialect).orElse(List.of());
    if (fieldOf.isEmpty() || Collections.max(fieldOf) >= names.size()) {
      return false;
    }
    List<String> values = fieldOf.stream().map(names::get).toList();
    List<String> numeric =
        IntStream.range(0, values.size())
            .filter(column -> directive.schema().types().get(column) != Type.SYMBOL)
            .mapToObj(values::get)
            .toList();
    return numeric.isEmpty()
        ? !folded(values).equals(folded(directive.schema().columns()))
        : numeric.stream().allMatch(NUMBER.asMatchPredicate());
  }

  private static List<String> folded(List<String> names) {
    return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).toList();
  }

  private static List<String> strings(FieldTokenizer fields) {
    return IntStream.range(0, fields.count()).mapToObj(fields::string).toList();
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
        return strings(fields);
      }
    }
    return List.of();
  }
}
