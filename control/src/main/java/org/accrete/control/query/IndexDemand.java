package org.accrete.control.query;

import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.memory.LruMap;
import org.accrete.core.wire.Footprint;

/**
 * The questions that might have been small queries, but for an index.
 *
 * <p>The first to ask may be large, or the only one of its kind, so it goes on in stages, which
 * choose between a scan and an index. Others wait for it while it builds indexes. If it ends having
 * derived few rows, the next to ask builds those that are still lacking.
 */
final class IndexDemand {
  private static final long REMEMBERED_BYTES = 2 << 20;

  /** Nobody waits for a query that has built no index for so long. */
  private static final long PATIENCE_MILLIS = 3_000;

  private record First(FusedPlanCache.Question question, long buildingAtMillis) {}

  private final WorkingState workingState;
  private final Catalogue state;
  private final int budgetRows;
  private final Map<Long, First> firstByQuery = new TreeMap<>();
  private final LruMap<FusedPlanCache.Question, Boolean> provedSmall =
      new LruMap<>(REMEMBERED_BYTES);

  IndexDemand(WorkingState workingState, int budgetRows) {
    this.workingState = workingState;
    this.budgetRows = budgetRows;
    state = workingState.state();
  }

  void step() {
    firstByQuery.keySet().removeIf(query -> state.find(SealedWork.class, query).isEmpty());
    firstByQuery.replaceAll((query, first) ->
        isBuilding(query) ? new First(first.question, workingState.millis()) : first);
  }

  void goesOnInStages(long query, FusedPlanCache.Question question) {
    firstByQuery.put(query, new First(question, workingState.millis()));
  }

  /** Just before the query ends. */
  void completedInStages(long query) {
    First first = firstByQuery.get(query);
    if (first != null && state.get(SealedWork.class, query).mostDerivedRows() <= budgetRows) {
      provedSmall.put(first.question, true, Footprint.of(first.question));
    }
  }

  boolean hasProvedSmall(FusedPlanCache.Question question) {
    return provedSmall.find(question).isPresent();
  }

  /** A query that asks the same, and is worth waiting for. */
  OptionalLong runningInStages(FusedPlanCache.Question question) {
    return firstByQuery.entrySet().stream()
        .filter(
            each -> isWorthWaitingFor(each.getKey()) && each.getValue().question.equals(question))
        .mapToLong(Map.Entry::getKey)
        .findFirst();
  }

  boolean isWorthWaitingFor(long query) {
    First first = firstByQuery.get(query);
    return first != null && workingState.millis() - first.buildingAtMillis < PATIENCE_MILLIS;
  }

  private boolean isBuilding(long query) {
    return state
        .find(RunningStage.class, query)
        .filter(stage -> !stage.suspended() && !stage.plan().recursive())
        .filter(stage -> !StageLifecycle.keptNames(stage.plan()).isEmpty())
        .isPresent();
  }
}
