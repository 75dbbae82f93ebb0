package org.accrete.compiler.syntax;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.compiler.program.SourcePosition;

/**
 * A program's text, which can tell the file, line and column of any offset. As in C, a line such as
 * {@code #line 7 "tree.dl"} says where the lines after it came from.
 */
public final class SourceText {
  /** The file that a query's options for parameters are said to be in. */
  public static final String PARAMETERS = "<parameters>";

  /** The same for the shell's earlier entries. */
  public static final String SHELL_SESSION = "<session>";

  /** The same for its latest entry. */
  public static final String SHELL_ENTRY = "<input>";

  static final Pattern LINE_MARKER =
      Pattern.compile("#(?:line)? (\\d{1,8}) \"([^\"\\n]*+)\"[^\\r\\n]*+");

  /** The file and the line number of the line after a marker. */
  private record Origin(String file, int line) {}

  private final String text;
  private final int[] lineStarts;

  /** By the index of the first line that each applies to. */
  private final NavigableMap<Integer, Origin> origins = new TreeMap<>();

  public SourceText(String name, String text) {
    this.text = text.startsWith("\uFEFF") ? text.substring(1) : text;
    this.lineStarts =
        IntStream.rangeClosed(0, this.text.length())
            .filter(offset -> beginsLine(this.text, offset))
            .toArray();
    origins.put(0, new Origin(name, 1));
    Matcher marker = LINE_MARKER.matcher(this.text);
    for (int index = 0; index < lineStarts.length; index++) {
      if (marker.region(lineStarts[index], this.text.length()).lookingAt()) {
        origins.put(index + 1, new Origin(marker.group(2), Integer.parseInt(marker.group(1))));
      }
    }
  }

  /** A line ends with LF, CRLF or CR. */
  static boolean beginsLine(String text, int offset) {
    return offset == 0
        || text.charAt(offset - 1) == '\n'
        || (text.charAt(offset - 1) == '\r' && !text.startsWith("\n", offset));
  }

  /** The lines to put before some text so that errors cite it as this line of that file. */
  public static String lineMarker(String file, int line) {
    return "#line %d \"%s\"\n".formatted(line, file.replaceAll("[\"\\r\\n]", "?"));
  }

  public String text() {
    return text;
  }

  /** The file that the text starts in. The others were included. */
  public String mainFile() {
    return Objects.requireNonNull(origins.floorEntry(1)).getValue().file();
  }

  public SourcePosition position(int offset) {
    int index = lineIndex(offset);
    Map.Entry<Integer, Origin> origin = Objects.requireNonNull(origins.floorEntry(index));
    return new SourcePosition(
        origin.getValue().file(),
        origin.getValue().line() + index - origin.getKey(),
        offset - lineStarts[index] + 1);
  }

  String lineAt(int offset) {
    int index = lineIndex(offset);
    int end = index + 1 < lineStarts.length ? lineStarts[index + 1] : text.length();
    return text.substring(lineStarts[index], end).stripTrailing();
  }

  private int lineIndex(int offset) {
    int found = Arrays.binarySearch(lineStarts, offset);
    return found >= 0 ? found : -found - 2;
  }
}
