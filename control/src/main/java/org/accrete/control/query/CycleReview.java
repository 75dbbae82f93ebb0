package org.accrete.control.query;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.CycleSearch;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.StageProgress;

/**
 * Has a {@link CycleSearch} take the place of a recursion that has long been improving its values
 * without gaining a key, and watches that search.
 *
 * <p>Only the search's proof fails a query. A search that takes too long or too much is given up,
 * and is not repeated until the recursion has run for far longer. So a sound query loses only some
 * of its time. The time that a search is allowed is kept among the observed rows, and is negated
 * when it is given up.
 */
final class CycleReview {
  sealed interface Decision {}

  /** The stage must be given up, and these figures recorded. */
  record Replan(Map<String, Long> figures, String reason) implements Decision {}

  record Endless(int rule) implements Decision {}

  private static final long LEAST_MILLIS = 500;

  /** A recursion is suspect if it gained its last key in the first of so many parts of its time. */
  private static final int PARTS = 8;

  /** It must also have derived so many rows for each that it reads or holds, or else be old. */
  private static final int LAPS = 16;

  private static final long OLD_MILLIS = 10_000;

  /** A search may take so many times as long as its recursion did. */
  private static final int SEARCH_FACTOR = 2;

  private static final long LEAST_SEARCH_MILLIS = 10_000;

  private long watchedStage = -1;
  private long lookedAtMillis;

  /** Both leave out the time in which this leader saw the stage suspended or recovering. */
  private long ageMillis;

  private long grewAtMillis;
  private long rows;
  private int suspect = -1;
  private Future<Boolean> isSearchable = CompletableFuture.completedFuture(false);

  /** The {@code planner} answers {@link CycleSearch#applies} for a rule. */
  Optional<Decision> advance(
      RunningStage stage,
      StageProgress progress,
      SealedWork work,
      long nowMillis,
      IntFunction<Future<Boolean>> planner) {
    if (stage.plan().stores().stream().noneMatch(CycleReview::improves)
        || !observe(stage, progress, nowMillis)) {
      return Optional.empty();
    }
    List<Store> stores = stage.plan().stores();
    for (Pipeline pipeline : stage.plan().pipelines()) {
      if (pipeline.steps().getLast() instanceof Step.Emit emit
          && CycleSearch.holdsProof(stores.get(emit.store()))) {
        return progress.rowsByStore().get(emit.store()) > 0
            ? Optional.of(new Endless(pipeline.rule()))
            : limitSearch(pipeline.rule(), stage, progress, work);
      }
    }
    return isSuspect(stage.plan(), progress)
        ? requestSearch(busiestRule(stage.plan(), progress), work, planner)
        : Optional.empty();
  }

  /** Says whether the stage is making new progress. */
  private boolean observe(RunningStage stage, StageProgress progress, long nowMillis) {
    if (stage.id() != watchedStage) {
      watchedStage = stage.id();
      lookedAtMillis = nowMillis;
      // A new leader cannot know when the stage last grew, and so takes that to be now.
      ageMillis = nowMillis - stage.startedAtMillis();
      grewAtMillis = ageMillis;
      rows = 0;
      suspect = -1;
    }
    boolean runs =
        progress.phase() == StageProgress.Phase.RUNNING
            && !progress.redoing()
            && !stage.suspended()
            && !progress.rowsByStore().isEmpty();
    ageMillis += runs ? nowMillis - lookedAtMillis : 0;
    lookedAtMillis = nowMillis;
    long now = progress.rowsByStore().stream().mapToLong(Long::longValue).sum();
    grewAtMillis = now > rows ? ageMillis : grewAtMillis;
    rows = Math.max(rows, now);
    return runs;
  }

  private boolean isSuspect(StagePlan plan, StageProgress progress) {
    if (ageMillis < Math.max(LEAST_MILLIS, PARTS * grewAtMillis)) {
      return false;
    }
    long read = plan.inputs().stream().mapToLong(each -> each.statistics().rows()).sum();
    long derived = progress.pipelines().stream().mapToLong(PipelineStats::derived).sum();
    return ageMillis > OLD_MILLIS || derived > LAPS * (read + rows);
  }

  /** Of those that improving values fire, or else -1. */
  private static int busiestRule(StagePlan plan, StageProgress progress) {
    return IntStream.range(0, progress.pipelines().size())
        .filter(at ->
            plan.pipelines().get(at).source() instanceof Source.Fired fired
                && improves(plan.stores().get(fired.store()))
                && plan.pipelines().get(at).rule() >= 0)
        .boxed()
        .max(Comparator.comparingLong(at -> progress.pipelines().get(at).derived()))
        .map(at -> plan.pipelines().get(at).rule())
        .orElse(-1);
  }

  private Optional<Decision> requestSearch(
      int rule, SealedWork work, IntFunction<Future<Boolean>> planner) {
    if (suspect < 0 && rule >= 0) {
      suspect = rule;
      isSearchable = planner.apply(rule);
    }
    String request = CycleSearch.requestFor(suspect);
    long last = work.observedRows().getOrDefault(request, 0L);
    if (suspect < 0
        || last > 0
        || ageMillis < PARTS * -last
        || isSearchable.state() != Future.State.SUCCESS
        || !isSearchable.resultNow()) {
      return Optional.empty();
    }
    long allowedMillis = Math.max(LEAST_SEARCH_MILLIS, SEARCH_FACTOR * ageMillis);
    return Optional.of(
        new Replan(Map.of(request, allowedMillis), "a cycle may be improving its values for ever"));
  }

  private Optional<Decision> limitSearch(
      int rule, RunningStage stage, StageProgress progress, SealedWork work) {
    String request = CycleSearch.requestFor(rule);
    long allowedMillis = work.observedRows().getOrDefault(request, 0L);
    return ageMillis > allowedMillis || progress.memoryBytes() > stage.quotaBytes() / 4
        ? Optional.of(new Replan(Map.of(request, -allowedMillis), "it has found no cycle so far"))
        : Optional.empty();
  }

  private static boolean improves(Store store) {
    return store.merge() == Store.Merge.MIN || store.merge() == Store.Merge.MAX;
  }
}
