package org.accrete.compiler.syntax;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.accrete.compiler.program.SourcePosition;

/** A program's text, which can tell the line and column of any offset. */
public final class SourceText {
  private final String name;
  private final String text;
  private final int[] lineStarts;

  public SourceText(String name, String text) {
    this.name = name;
    this.text = text.startsWith("\uFEFF") ? text.substring(1) : text;
    this.lineStarts =
        IntStream.rangeClosed(0, this.text.length())
            .filter(offset -> offset == 0 || this.text.charAt(offset - 1) == '\n')
            .toArray();
  }

  String text() {
    return text;
  }

  SourcePosition position(int offset) {
    int found = Arrays.binarySearch(lineStarts, offset);
    int line = found >= 0 ? found : -found - 2;
    return new SourcePosition(name, line + 1, offset - lineStarts[line] + 1);
  }

  String line(int number) {
    int end = number < lineStarts.length ? lineStarts[number] : text.length();
    return text.substring(lineStarts[number - 1], end).stripTrailing();
  }
}
