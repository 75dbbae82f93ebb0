package org.accrete.control.query;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;

/**
 * Asks the planner whether some observations of a running stage favour another plan. It asks
 * whenever they change, unless the query has already been planned again for them.
 */
final class ReplanQuestion {
  private long reviewedStage = -1;
  private Map<String, Long> asked = Map.of();
  private Future<Boolean> verdict = CompletableFuture.completedFuture(false);

  /** Gives the observations to record once the answer is to start again. */
  Optional<Map<String, Long>> advance(
      RunningStage stage,
      SealedWork work,
      Supplier<Map<String, Long>> observing,
      Function<Map<String, Long>, Future<Boolean>> planner) {
    boolean isSameStage = stage.id() == reviewedStage;
    if (isSameStage && verdict.state() == Future.State.SUCCESS && verdict.resultNow()) {
      return Optional.of(asked);
    }
    Map<String, Long> observed = observing.get();
    if (verdict.isDone()
        && !(isSameStage && observed.equals(asked))
        && !work.observedRows().keySet().containsAll(observed.keySet())) {
      reviewedStage = stage.id();
      asked = observed;
      verdict = planner.apply(observed);
    }
    return Optional.empty();
  }
}
