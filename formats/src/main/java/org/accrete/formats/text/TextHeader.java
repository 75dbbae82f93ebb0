package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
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
    BitSet commentWidths = new BitSet();
    while (lines.hasNext()) {
      int next = lines.tokenizeInto(fields);
      if (fields.count() == 0) {
        String line = new String(lines.text, lines.position, next - lines.position, UTF_8);
        String comment = line.substring(dialect.comment().length()).strip();
        commentWidths.set(namesIn(comment, dialect));
        commentWidths.set(declaredNamesIn(comment, directive));
      } else if (!fields.blankFrom(0) || directive.schema().arity() == 0) {
        List<String> names = strings(fields);
        if (lines.offset() > start && mayBeRow(names, commentWidths, directive, dialect)) {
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

  /** Any name is a symbol, so symbols alone are in doubt only if a comment could name them. */
  private static boolean mayBeRow(
      List<String> names, BitSet commentWidths, FileDirective directive, TextDialect dialect) {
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
        ? commentWidths.get(names.size())
            && !folded(values).equals(folded(directive.schema().columns()))
        : numeric.stream().allMatch(NUMBER.asMatchPredicate());
  }

  /** How many words a comment has, if the declared names are among them. */
  private static int declaredNamesIn(String text, FileDirective directive) {
    List<String> words = folded(List.of(text.split("[\\s,;|]+", -1)));
    return words.containsAll(folded(directive.schema().columns())) ? words.size() : 0;
  }

  /** How many columns a comment could name. Prose names none. */
  private static int namesIn(String text, TextDialect dialect) {
    String delimiter =
        dialect.delimiter().isEmpty() ? "[ \t]+" : Pattern.quote(dialect.delimiter());
    int names = text.split(delimiter, -1).length;
    return text.isEmpty() || (names == 1 && text.contains(" ")) ? 0 : names;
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
