package org.accrete.language.planner;

import org.accrete.language.program.Program;

/** Decides a query's next stage. */
public final class Planner {
  private Planner() {}

  public static Next next(Program program, Situation situation) {
    return new Next.Fail("this version cannot plan queries");
  }

  public static String explain(Program program, Situation situation) {
    return "this version cannot plan queries";
  }
}
