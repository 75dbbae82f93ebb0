package org.accrete.verification.reference;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** The one way in which a query may end, short of being stopped. */
public sealed interface Outcome {
  /** The rows of each output or counted relation. */
  record Fixpoint(Map<String, Set<List<Value>>> relations) implements Outcome {}

  /**
   * A rule met a fault on final values.
   *
   * @param lines where the rules begin that may be blamed: those of the strata that faulted
   */
  record Faulted(Set<Integer> lines) implements Outcome {}
}
