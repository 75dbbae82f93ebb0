package org.accrete.compiler;

import org.accrete.compiler.check.Checker;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceText;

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
    return Checker.check(Parser.program(new SourceText(fileName, text)));
  }

  /**
   * Parses a fact such as {@code galaxy(42)} of one of a program's relations.
   *
   * @throws ProgramError if the text is not such a fact
   */
  public static Fact fact(Program program, String text) {
    return Checker.fact(program, Parser.atom(new SourceText("fact", text)));
  }
}
