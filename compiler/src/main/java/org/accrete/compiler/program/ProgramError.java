package org.accrete.compiler.program;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** A program was refused. The message is every diagnostic, rendered and ready to show. */
@SuppressWarnings("serial")
public final class ProgramError extends RuntimeException {
  private final List<Diagnostic> diagnostics;

  public ProgramError(List<Diagnostic> diagnostics) {
    this.diagnostics = List.copyOf(diagnostics);
  }

  @Override
  public String getMessage() {
    return diagnostics.stream().map(Diagnostic::render).collect(joining("\n"));
  }

  /** At least one, in the order of the text. */
  public List<Diagnostic> diagnostics() {
    return diagnostics;
  }
}
