package org.accrete.compiler.check;

import org.accrete.compiler.syntax.SourceSpan;
import org.accrete.core.query.Cancellation;

/** Bounds what a program may expand to, as heads, alternatives and witnesses multiply its text. */
final class ExpansionBudget {
  private static final int MOST_IN_PROGRAM = 500_000;
  private static final int MOST_IN_RULE = 2_000;

  private int inProgram;
  private int inRule;

  void startRule() {
    inRule = 0;
  }

  /** Counts one condition or argument. */
  void spend(SourceSpan span) {
    Cancellation.check();
    if (++inRule > MOST_IN_RULE) {
      throw span.error(
          "this rule has more than " + MOST_IN_RULE + " parts", "split it into smaller rules");
    }
    if (++inProgram > MOST_IN_PROGRAM) {
      throw span.error(
          "the program has more than " + MOST_IN_PROGRAM + " parts",
          "move its facts to `.input` files, and give each `;` group a relation of its own");
    }
  }
}
