package org.accrete.verification.reference;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** How a query must turn out, unless it is stopped. */
public sealed interface Outcome {
  /** The rows of each output or counted relation. */
  record Fixpoint(Map<String, Set<List<Value>>> relations) implements Outcome {}

  /**
   * A rule met an evaluation error on final values.
   *
   * @param lines where the rules begin that may be blamed: those of the strata that failed
   */
  record EvaluationFails(Set<Integer> lines) implements Outcome {}

  /** There is no fixpoint. The evaluator cannot tell, but whoever wrote the program may. */
  record Endless() implements Outcome {}
}
