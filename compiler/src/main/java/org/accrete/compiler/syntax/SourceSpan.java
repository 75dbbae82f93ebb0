package org.accrete.compiler.syntax;

import java.util.List;
import org.accrete.compiler.program.Diagnostic;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.program.SourcePosition;

/** A stretch of a program's text, from {@code start} up to but not including {@code end}. */
public record SourceSpan(SourceText source, int start, int end) {
  private static final int QUOTED_CHARACTERS = 60;

  public SourceSpan to(SourceSpan last) {
    return new SourceSpan(source, start, last.end);
  }

  public SourcePosition position() {
    return source.position(start);
  }

  public String text() {
    return source.text().substring(start, end);
  }

  /** The text as a message quotes it: on one line, and cut short if long. */
  public String quoted() {
    String line = text().replaceAll("[\\s\\p{Cc}]+", " ");
    boolean fits = line.length() <= QUOTED_CHARACTERS;
    return "`" + (fits ? line : line.substring(0, QUOTED_CHARACTERS) + "...") + "`";
  }

  public boolean isInMainFile() {
    return position().file().equals(source.mainFile());
  }

  /** An error that points here. */
  public ProgramError error(String message, String remedy) {
    return new ProgramError(List.of(diagnostic(Diagnostic.Severity.ERROR, message, remedy)));
  }

  public Diagnostic warning(String message, String remedy) {
    return diagnostic(Diagnostic.Severity.WARNING, message, remedy);
  }

  private Diagnostic diagnostic(Diagnostic.Severity severity, String message, String remedy) {
    return new Diagnostic(
        severity, position(), Math.max(1, end - start), source.lineAt(start), message, remedy);
  }
}
