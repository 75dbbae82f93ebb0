package org.accrete.compiler.planner.stage;

import java.util.List;
import org.accrete.compiler.planner.logical.Clause;
import org.accrete.compiler.planner.logical.Goal;

/** What sets a clause off. */
sealed interface ClauseTrigger {
  Clause clause();

  /** It reads only finished relations, so it runs once. */
  record Once(Clause clause) implements ClauseTrigger {}

  /** Each new fact of its one growing atom. */
  record Linear(Clause clause, Goal.Match match) implements ClauseTrigger {}

  /**
   * Each new fact of either of two growing atoms, which then looks for its partners among those of
   * the other. No pair is missed: both are stored in the partition of their shared variables, and
   * whichever fires later finds the other there.
   */
  record Symmetric(Clause clause, Goal.Match left, Goal.Match right) implements ClauseTrigger {
    /** The columns by which this side must be stored. */
    List<Integer> key(Goal.Match side) {
      return side.atom()
          .columnsOf(
              left.atom().variables().stream()
                  .filter(right.atom().variables()::contains)
                  .distinct()
                  .toList());
    }
  }
}
