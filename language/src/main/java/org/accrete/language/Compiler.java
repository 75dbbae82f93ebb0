package org.accrete.language;

import org.accrete.language.program.Fact;
import org.accrete.language.program.Program;
import org.accrete.language.program.ProgramError;

/** Turns text into a checked {@link Program}. The same text always gives the same program. */
public final class Compiler {
  private Compiler() {}

  /**
   * Parses and checks a program.
   *
   * @param fileName what diagnostics call the text
   * @throws ProgramError if the text is not a valid program
   */
  public static Program compile(String fileName, String text) {
    throw new UnsupportedOperationException("the parser is not written yet");
  }

  /**
   * Parses a fact such as {@code galaxy(42)} of one of a program's relations.
   *
   * @throws ProgramError if the text is not such a fact
   */
  public static Fact fact(Program program, String text) {
    throw new UnsupportedOperationException("the parser is not written yet");
  }
}
