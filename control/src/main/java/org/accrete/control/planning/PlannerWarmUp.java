package org.accrete.control.planning;

import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.FusedPlanner;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.program.Program;

/**
 * A process's first plan costs ten times a later one. A coordinator that does not lead pays that
 * while it has time, which it will not have when it takes over.
 */
public final class PlannerWarmUp {
  private static final String EXERCISE =
      """
      .decl link(from: number, to: number, weight: number)
      .decl distance(vertex: number, min length: number)
      .decl degree(vertex: number, links: number)
      .output distance, degree
      link(1, 2, 3).
      distance(1, 0).
      distance(y, d + w) :- distance(x, d), link(x, y, w), !link(y, x, _), w > 0.
      degree(x, n) :- distance(x, _), n = count : { link(x, _, _) }.
      """;

  private PlannerWarmUp() {}

  public static void runOn(PlanningPool pool) {
    PlanningContext nothing = PlanningContext.withoutData(1, 1);
    var _ =
        pool.submit(
            "",
            () -> {
              Program program = Compiler.compile("exercise", EXERCISE);
              return FusedPlanner.explain(program, nothing, Integer.MAX_VALUE)
                  + Planner.explain(program, nothing);
            });
  }
}
