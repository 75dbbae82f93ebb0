package org.accrete.compiler.check;

import org.accrete.compiler.program.ProgramLimits;
import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.core.query.Cancellation;

/** Bounds what a program may expand to, as heads, alternatives and witnesses multiply its text. */
final class ExpansionBudget {

  private int inProgram;
  private int inRule;
  private long characters;

  void startRule() {
    inRule = 0;
  }

  /** Counts one condition or argument. */
  void spend(SourceSpan span) {
    Cancellation.check();
    if (++inRule > ProgramLimits.MAX_PARTS_IN_RULE) {
      throw span.error(
          "this rule has more than " + ProgramLimits.MAX_PARTS_IN_RULE + " parts",
          "split it into smaller rules");
    }
    if (++inProgram > ProgramLimits.MAX_PARTS) {
      throw span.error(
          "the program has more than " + ProgramLimits.MAX_PARTS + " parts",
          "move its facts to `.input` files, and give each `;` group a relation of its own");
    }
  }

  /** Counts the text of a constant or a variable, which plans repeat wherever it is mentioned. */
  void spendText(String text, SourceSpan span) {
    characters += text.length();
    if (characters > ProgramLimits.MAX_EXPANDED_CHARACTERS) {
      throw span.error(
          "the constants and variables in the program's rules take more than %d MiB"
              .formatted(ProgramLimits.MAX_EXPANDED_CHARACTERS >> 20),
          "put a long symbol in a fact, and join with its relation");
    }
  }
}
