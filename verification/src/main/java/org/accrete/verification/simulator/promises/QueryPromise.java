package org.accrete.verification.simulator.promises;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.accrete.verification.programs.Example;

/** A promise that needs to know what each query asked. */
abstract class QueryPromise implements Promise {
  private final Map<Long, Example> examples = new HashMap<>();

  @Override
  public final void check(Observation observation) {
    if (observation instanceof Observation.Submitted(long query, Example example)) {
      examples.put(query, example);
    }
    judge(observation);
  }

  abstract void judge(Observation observation);

  final Example exampleOf(long query) {
    return Objects.requireNonNull(examples.get(query), "a query that nobody submitted");
  }
}
