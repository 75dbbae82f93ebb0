package org.accrete.compiler;

import org.accrete.compiler.check.Checker;
import org.accrete.compiler.expand.Expander;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.compiler.syntax.Parser;
import org.accrete.compiler.syntax.SourceText;

/** Turns text into a checked {@link Program}. The same text always gives the same program. */
public final class Compiler {
  private Compiler() {}

  /**
   * Parses and checks a program. It may include the library's files; for anything else that is not
   * in the text, see {@link Linker}.
   *
   * @param fileName what diagnostics call the text
   * @throws ProgramError if the text is not a valid program
   */
  public static Program compile(String fileName, String text) {
    String whole = Linker.include(fileName, text, IncludedFiles.NONE);
    return Checker.check(Expander.expand(Parser.program(new SourceText(fileName, whole))));
  }

  /**
   * Parses a fact such as {@code galaxy(42)} of one of a program's relations.
   *
   * @throws ProgramError if the text is not such a fact
   */
  public static Fact fact(Program program, String text) {
    return Checker.fact(program, Parser.atom(new SourceText("fact", text)));
  }

  /** The relation that a fact such as {@code galaxy(42)} is of. */
  public static String relationOf(String fact) {
    return Parser.atom(new SourceText("fact", fact)).relation().text();
  }
}
