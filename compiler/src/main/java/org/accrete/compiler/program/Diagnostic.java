package org.accrete.compiler.program;

import java.util.Comparator;
import java.util.Locale;

/**
 * One thing that is wrong with a program, or probably is.
 *
 * @param length how many characters of the line are at fault, at least 1
 * @param sourceLine the text of the line
 * @param remedy what to do about it
 */
public record Diagnostic(
    Severity severity,
    SourcePosition position,
    int length,
    String sourceLine,
    String message,
    String remedy) {
  private static final int CONTEXT_CHARACTERS = 100;

  /** By file, and within a file from the top. */
  public static final Comparator<Diagnostic> IN_TEXT_ORDER =
      Comparator.comparing((Diagnostic each) -> each.position.file())
          .thenComparingInt(each -> each.position.line());

  /** An error stops the program from running, and a warning does not. */
  public enum Severity {
    ERROR,
    WARNING
  }

  /** The place, the cause, the line with carets beneath the mistake, and the remedy. */
  public String render() {
    int start = Math.min(position.column() - 1, sourceLine.length());
    int from = Math.max(0, start - CONTEXT_CHARACTERS);
    int to = Math.min(sourceLine.length(), start + CONTEXT_CHARACTERS);
    // Tabs are kept so that the carets line up however wide a terminal draws them.
    String indent = sourceLine.substring(from, start).replaceAll("[^\t]", " ");
    return String.join(
        "\n",
        position + ": " + severity.name().toLowerCase(Locale.ROOT) + ": " + message,
        "  " + sourceLine.substring(from, to).replaceAll("[\\p{Cc}&&[^\t]]", "?"),
        "  " + indent + "^".repeat(Math.max(1, Math.min(length, to - start))),
        "  help: " + remedy);
  }
}
