package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.accrete.formats.common.FileErrors;

/**
 * Checks a last line that has no line end. Editors write sound files so, and it is refused only if
 * it also looks cut short, or like UTF-16.
 */
final class UnendedLine {
  private static final int TAIL_BYTES = 100 << 10;
  private static final Pattern BEFORE_NUMBER = Pattern.compile("[^-+.\\deEdD]");

  /** The shape of a format such as numpy's %.18e, which a few rows are enough to show. */
  private static final Pattern SCIENTIFIC = Pattern.compile("0\\.0{4,}+[eEdD]0++");

  private static final int ROWS_TO_SHOW_SCIENTIFIC = 3;

  /** Of rounded numbers that are written without final zeros, every tenth is shorter. */
  private static final int ROWS_TO_SHOW_FIXED = 100;

  /** Each letter of one alphabet has the same high byte, which is a control character's. */
  private static final Pattern WIDE =
      Pattern.compile("(?s).([\\x01-\\x08])(?:.\\1)++|([\\x01-\\x08]).(?:\\2.)++");

  private UnendedLine() {}

  static void check(TextFile file, long firstRow, TextDialect dialect) {
    file.read(
        Math.clamp(file.size() - TAIL_BYTES, Math.min(firstRow, file.size()), file.size()),
        lines -> {
          if (lines.hasNext() && lines.suppliedLineEnd()) {
            List<String> tail = new String(lines.text, 0, lines.limit, ISO_8859_1).lines().toList();
            lines.position = lines.limit - 1;
            if (dialect.comment().isEmpty() || !tail.getLast().contains(dialect.comment())) {
              refuseIfCut(tail);
            }
            if (tail.size() == 1 && dialect.delimiter().chars().allMatch(each -> each >= '\t')) {
              refuseIfWide(tail.getFirst());
            }
          }
          return lines;
        });
  }

  private static void refuseIfCut(List<String> tail) {
    String last = shapeOf(tail.getLast());
    List<String> above =
        tail.reversed().stream()
            .skip(1)
            .limit(ROWS_TO_SHOW_FIXED)
            .map(UnendedLine::shapeOf)
            .toList();
    String usual = Set.copyOf(above).size() == 1 ? above.getFirst() : "";
    int enough = SCIENTIFIC.matcher(usual).matches() ? ROWS_TO_SHOW_SCIENTIFIC : ROWS_TO_SHOW_FIXED;
    if (above.size() >= enough
        && usual.contains(".00")
        && !last.isEmpty()
        && usual.startsWith(last)
        && !usual.equals(last)) {
      throw new BadFieldException(
          0,
          "the file seems cut short: this line has no line end, and its last number is shorter than"
              + " those above",
          FileErrors.COPY_AGAIN + " If it is whole, end the line.");
    }
  }

  /**
   * The line's last number, with no signs, a 0 for its whole part, and a 0 for each other digit.
   */
  private static String shapeOf(String line) {
    String[] words = BEFORE_NUMBER.split(line, -1);
    return words[words.length - 1].replaceAll("[-+]", "").replaceAll("^\\d+|\\d", "0");
  }

  private static void refuseIfWide(String only) {
    if (WIDE.matcher(only).matches()) {
      throw new BadFieldException(
          0,
          "every second byte is the same control character, as in UTF-16 with no byte order mark",
          "Save it as UTF-8. If these bytes are meant, end the line.");
    }
  }
}
