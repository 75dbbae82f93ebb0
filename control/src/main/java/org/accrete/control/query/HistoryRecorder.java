package org.accrete.control.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.accrete.compiler.program.Rule;
import org.accrete.control.api.NameLimit;
import org.accrete.control.api.Profile;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.Timeline;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.membership.Rebalancer;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.QueryHistoryEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.TimelineEntry;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.runtime.port.FusedOutcome;
import org.accrete.runtime.port.PipelineStats;
import org.accrete.runtime.port.Rewind;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageUsage;

/** Keeps each query's account of its stages, and of what faults cost it. */
final class HistoryRecorder {
  /** Faults this close together, such as a leader's replacement and its eviction, are one. */
  private static final long SAME_FAULT_MILLIS = 2_000;

  private static final int MOST_RECOVERIES = 1_000;

  private static final int LONGEST_TEXT = 400;
  private static final int MOST_COUNTS_PER_STAGE = 32;

  private final LeaderContext context;
  private final long termStartMillis;
  private final WorkingState workingState;
  private final Catalogue state;
  private final Rebalancer rebalancer;

  HistoryRecorder(LeaderContext context, WorkingState workingState, Rebalancer rebalancer) {
    this.context = context;
    this.rebalancer = rebalancer;
    termStartMillis = workingState.millis();
    this.workingState = workingState;
    this.state = workingState.state();
  }

  void recordRecovery(ActiveQuery run, String cause, long faultMillis) {
    saveHandoverCost(run);
    run.handoverCost.begin(workingState.millis());
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    long atMillis = Math.max(faultMillis, run.submission.atMillis());
    List<QueryHistoryEntry.Recovery> recoveries = new ArrayList<>(history.recoveries());
    long epoch = state.epoch().number();
    QueryHistoryEntry.Recovery open = history.openRecovery().orElse(null);
    if (open != null && atMillis - open.atMillis() < SAME_FAULT_MILLIS) {
      String causes = open.cause() + (open.cause().length() < LONGEST_TEXT ? "; " + cause : "");
      recoveries.set(
          recoveries.size() - 1,
          QueryHistoryEntry.Recovery.begun(causes, epoch, Math.min(atMillis, open.atMillis())));
    } else if (recoveries.size() < MOST_RECOVERIES) {
      recoveries.add(QueryHistoryEntry.Recovery.begun(cause, epoch, atMillis));
    }
    workingState.put(history.withRecoveries(recoveries));
  }

  /** Notes when the running stage has redone what each fault cost, the oldest first. */
  void observe(ActiveQuery run, RunningStage stage) {
    sample(run, stage, false);
    progress(stage).ifPresent(seen -> run.timeLeft.observe(stage, seen, workingState.millis()));
    progress(stage).ifPresent(seen -> noteSealing(run, seen));
    chargeForHandovers(run, stage);
    chargeForARestart(run, stage);
    boolean caughtUp =
        run.abandonedStage
            .map(lost ->
                lost.isRedoneBy(stage.plan())
                    && workingState.millis() - stage.startedAtMillis() >= lost.millis())
            .orElse(!run.rebuilding);
    if (caughtUp
        && workingState.millis() >= run.behindUntilMillis
        && state.get(QueryHistoryEntry.class, run.id()).openRecovery().isPresent()) {
      progress(stage)
          .filter(seen -> seen.epoch() == state.epoch().number())
          .ifPresent(seen -> {
            if (seen.redoing()) {
              closeRecoveries(run, seen.redoneEpoch());
            } else {
              recovered(run);
            }
          });
    }
  }

  /** A recovery interrupts a seal without ending it, unless facts must fire again. */
  private void noteSealing(ActiveQuery run, StageProgress seen) {
    if (seen.phase() == StageProgress.Phase.SEALING && run.sealingSinceMillis.isEmpty()) {
      run.sealingSinceMillis = Optional.of(workingState.millis());
    } else if (seen.pending() > 0) {
      run.sealingSinceMillis = Optional.empty();
    }
  }

  /**
   * After the redoing, a fault still costs the epochs in which its node returns and partitions move
   * back, the copying for new backups, and the work that live nodes could do meanwhile. A machine's
   * absence is not lost work.
   */
  private void chargeForHandovers(ActiveQuery run, RunningStage stage) {
    HandoverCost cost = run.handoverCost;
    if (!cost.isAccruing()) {
      return;
    }
    boolean open = state.get(QueryHistoryEntry.class, run.id()).openRecovery().isPresent();
    boolean redoing =
        progress(stage).filter(seen -> stage.isRedoing(seen, state.epoch().number())).isPresent();
    double copying = progress(stage).map(StageProgress::copyingPercent).orElse(0) / 100.0;
    cost.follow(
        state.all(Member.class), rebalancer, open || redoing || copying > 0, workingState.millis());
    // The workers that have too many partitions are also those that copy them, so both count.
    double pace = (1 - copying) * (cost.isUneven() ? 1 - rebalancer.wastedFraction() : 1);
    double slowedBy = redoing ? 1 : stage.suspended() ? 0 : 1 - pace;
    cost.accrue(
        stage.startedAtMillis(), workingState.millis(), !open && cost.isOwed() ? slowedBy : 0);
    if (cost.isDueForSaving()) {
      saveHandoverCost(run);
    }
  }

  /** Parts may be rebuilt long after the fault that took them, and still count towards its cost. */
  void rebuilt(ActiveQuery run, RunningStage rebuild) {
    // Another query may have made the plan, which then numbers the rules of another program.
    QueryHistoryEntry history = including(run, rebuild, true, false, _ -> Optional.empty());
    workingState.put(history);
    if (history.openRecovery().isEmpty()) {
      addToLastRecovery(run, workingState.millis() - rebuild.startedAtMillis());
    }
  }

  /** For what a query causes while none of its stages runs. */
  void charge(ActiveQuery run, ResourceUsage cost) {
    workingState.put(state.get(QueryHistoryEntry.class, run.id()).plusResources(cost));
  }

  private void saveHandoverCost(ActiveQuery run) {
    addToLastRecovery(run, run.handoverCost.take());
  }

  private void addToLastRecovery(ActiveQuery run, long millis) {
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    if (millis > 0 && !history.recoveries().isEmpty()) {
      List<QueryHistoryEntry.Recovery> recoveries = new ArrayList<>(history.recoveries());
      recoveries.add(recoveries.removeLast().plusHandover(millis));
      workingState.put(history.withRecoveries(recoveries));
    }
  }

  /**
   * A stage that is rewound to its start has lost all the time since it last began, even if the
   * survivors' facts let it fire them again sooner. If it is planned for recomputing, the survivors
   * know better what that costs, unless there are none.
   */
  private void chargeForARestart(ActiveQuery run, RunningStage stage) {
    Rewind last = stage.rewinds().getLast();
    if (stage.rewinds().size() == 1
        || last.epoch() != state.epoch().number()
        || last.epoch() == run.restartEpoch
        || last.point() > Rewind.NOTHING
        || (stage.plan().recovery() == StagePlan.Recovery.RECOMPUTE
            && last.ahead() > Rewind.NOTHING)) {
      return;
    }
    run.restartEpoch = last.epoch();
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    List<QueryHistoryEntry.Recovery> recoveries = history.recoveries();
    long lastFaultMillis =
        recoveries.size() > 1 ? recoveries.get(recoveries.size() - 2).atMillis() : 0;
    long begunMillis = Math.max(stage.startedAtMillis(), lastFaultMillis);
    history
        .openRecovery()
        .ifPresent(fault ->
            run.behindUntilMillis = workingState.millis() + fault.atMillis() - begunMillis);
  }

  /** A query that has nothing to do again, and waits only for others, has got over its faults. */
  void waitsItsTurn(ActiveQuery run) {
    if (!run.rebuilding
        && run.abandonedStage.isEmpty()
        && state.get(QueryHistoryEntry.class, run.id()).openRecovery().isPresent()) {
      recovered(run);
    }
  }

  void recovered(ActiveQuery run) {
    run.rebuilding = false;
    run.behindUntilMillis = 0;
    run.abandonedStage = Optional.empty();
    closeRecoveries(run, Long.MAX_VALUE);
  }

  private void closeRecoveries(ActiveQuery run, long redoneEpoch) {
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    List<QueryHistoryEntry.Recovery> recoveries =
        history.recoveries().stream()
            .map(each -> each.epoch() < redoneEpoch ? each.redoneAt(workingState.millis()) : each)
            .toList();
    if (!recoveries.equals(history.recoveries())) {
      workingState.put(history.withRecoveries(recoveries));
    }
  }

  void stageEnded(ActiveQuery run, RunningStage stage, boolean sealed) {
    sample(run, stage, true);
    saveHandoverCost(run);
    if (sealed && run.abandonedStage.stream().allMatch(lost -> lost.isRedoneBy(stage.plan()))) {
      recovered(run);
    }
    if (sealed && stage.rewinds().getLast().epoch() == state.epoch().number()) {
      progress(stage).ifPresent(seen -> run.scanCounts.observeSealed(run, stage, seen.pipelines()));
    }
    workingState.put(including(run, stage, sealed, false));
    run.sealingSinceMillis = Optional.empty();
  }

  /** The history as it would be if the running stage ended now. */
  QueryHistoryEntry including(
      ActiveQuery run, RunningStage stage, boolean sealed, boolean withProgress) {
    return including(run, stage, sealed, withProgress, run::rule);
  }

  private QueryHistoryEntry including(
      ActiveQuery run,
      RunningStage stage,
      boolean sealed,
      boolean withProgress,
      IntFunction<Optional<Rule>> rules) {
    Optional<StageProgress> progress = progress(stage);
    StagePlan plan = stage.plan();
    Map<String, Long> joined = new LinkedHashMap<>();
    Map<String, Long> rows = new LinkedHashMap<>();
    List<PipelineStats> pipelines = progress.map(StageProgress::pipelines).orElse(List.of());
    List<Profile.RuleCost> costs = costsOf(rules, plan, pipelines);
    costs.forEach(cost -> joined.merge(cost.rule(), cost.joined(), Long::sum));
    long busyNanos =
        progress.stream()
            .flatMap(seen -> seen.nodes().stream())
            .mapToLong(StageProgress.NodeLoad::busyNanos)
            .sum();
    long restNanos = busyNanos - costs.stream().mapToLong(Profile.RuleCost::nanos).sum();
    if (restNanos > 0) {
      boolean hasRules = costs.stream().anyMatch(cost -> cost.line() > 0);
      costs.add(
          new Profile.RuleCost(
              shortened((hasRules ? "scanning and merging for " : "") + plan.title()),
              0,
              restNanos,
              0,
              0));
    }
    List<Long> rowsByStore = progress.map(StageProgress::rowsByStore).orElse(List.of());
    for (int i = 0; i < rowsByStore.size(); i++) {
      rows.merge(plan.stores().get(i).name(), rowsByStore.get(i), Math::max);
    }
    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    QueryReport.Stage status =
        new QueryReport.Stage(
            shortened(plan.title()),
            history.secondsBetween(run.submission.atMillis(), stage.startedAtMillis()),
            history.secondsBetween(stage.startedAtMillis(), workingState.millis()),
            sealed,
            plan.hubs(),
            counts(joined),
            counts(rows),
            progress.map(StageProgress::usage).orElse(StageUsage.NONE),
            progress.filter(_ -> withProgress),
            run.sealingSinceMillis
                .filter(_ ->
                    state
                        .find(RunningStage.class, run.id())
                        .filter(own -> own.id() == stage.id())
                        .isPresent())
                .map(since -> history.secondsBetween(since, workingState.millis()))
                .orElse(0.0));
    return history.withStage(
        status,
        progress.map(StageProgress::joined).orElse(0L),
        progress.map(StageProgress::bytesSent).orElse(0L),
        busyNanos,
        costs);
  }

  /**
   * Records a small query's evaluation as one stage. The coordinators keep thousands of these, so
   * it has no counts by rule or by relation. Returns each pipeline's cost.
   */
  List<Profile.RuleCost> evaluatedInMemory(ActiveQuery run, SmallQuery.Writing written) {
    FusedPlan plan = written.plan();
    FusedOutcome.Answered outcome = written.outcome();
    long fromMillis = written.evaluatedFromMillis();
    run.scanCounts.observeFused(run, plan, outcome.pipelines());
    List<Profile.RuleCost> costs = costsOf(run::rule, plan.stage(), outcome.pipelines());

    QueryHistoryEntry history = state.get(QueryHistoryEntry.class, run.id());
    StageUsage usage = outcome.usage();
    ResourceUsage used = usage.resources();
    long copiedBytes =
        state.view().copies()
            * written.slices().resultNow().values().stream()
                .mapToLong(slice -> slice.extent().bytes())
                .sum();
    ResourceUsage storing =
        new ResourceUsage(state.view().live().size() > 1 ? copiedBytes : 0, copiedBytes, 0);
    workingState.put(
        history.withStage(
            new QueryReport.Stage(
                shortened(plan.stage().title()),
                history.secondsBetween(run.submission.atMillis(), fromMillis),
                history.secondsBetween(fromMillis, workingState.millis()),
                true,
                0,
                List.of(),
                List.of(),
                new StageUsage(
                    usage.work(),
                    usage.busiestWork(),
                    usage.peakBytes(),
                    usage.hops(),
                    used.plus(storing)),
                Optional.empty(),
                0),
            costs.stream().mapToLong(Profile.RuleCost::joined).sum(),
            used.networkBytes(),
            used.cpuNanos(),
            List.of()));
    return costs;
  }

  private static List<Profile.RuleCost> costsOf(
      IntFunction<Optional<Rule>> rules, StagePlan plan, List<PipelineStats> pipelines) {
    List<Profile.RuleCost> costs = new ArrayList<>();
    for (int i = 0; i < pipelines.size(); i++) {
      Optional<Rule> rule = rules.apply(plan.pipelines().get(i).rule());
      PipelineStats stats = pipelines.get(i);
      costs.add(
          new Profile.RuleCost(
              shortened(rule.map(Rule::text).orElse(plan.title())),
              rule.map(each -> each.position().line()).orElse(0),
              stats.nanos(),
              stats.derived(),
              stats.joined()));
    }
    return costs;
  }

  private Optional<StageProgress> progress(RunningStage stage) {
    return context.progress().apply(stage.id());
  }

  /** The largest, in their order. */
  private static List<QueryReport.Count> counts(Map<String, Long> counts) {
    long least =
        counts.values().stream()
            .sorted(Comparator.reverseOrder())
            .skip(MOST_COUNTS_PER_STAGE)
            .findFirst()
            .orElse(-1L);
    return counts.entrySet().stream()
        .filter(count -> count.getValue() > least)
        .map(count -> new QueryReport.Count(shortened(count.getKey()), count.getValue()))
        .toList();
  }

  private static String shortened(String text) {
    return NameLimit.shortened(text, LONGEST_TEXT);
  }

  Timeline timeline(ActiveQuery run) {
    return run.sampler == null ? savedTimeline(run.id()) : run.sampler.timeline();
  }

  Timeline savedTimeline(long query) {
    return state
        .find(TimelineEntry.class, query)
        .map(TimelineEntry::timeline)
        .orElse(Timeline.EMPTY);
  }

  /** Adds the last sample, which may be short. */
  void endTimeline(ActiveQuery run) {
    if (run.sampler != null) {
      endSample(run, run.sampler);
    }
    saveTimeline(run);
  }

  private void saveTimeline(ActiveQuery run) {
    Timeline timeline = timeline(run);
    if (timeline.samples().size() > 1) {
      workingState.put(new TimelineEntry(run.id(), timeline));
    }
  }

  private void sample(ActiveQuery run, RunningStage stage, boolean ended) {
    if (run.sampler == null) {
      run.sampler =
          new TimelineSampler(savedTimeline(run.id()), stage.startedAtMillis() < termStartMillis);
    }
    TimelineSampler sampler = run.sampler;
    long ageMillis = workingState.millis() - run.submission.atMillis();
    boolean due = sampler.isDue(ageMillis);
    if (due || ended) {
      progress(stage).ifPresent(seen -> sampler.observe(stage.id(), seen));
    }
    if (due) {
      endSample(run, sampler);
      if (sampler.isDueForSaving()) {
        saveTimeline(run);
        sampler.markSaved();
      }
    }
  }

  private void endSample(ActiveQuery run, TimelineSampler sampler) {
    Map<NodeId, Integer> threads = new HashMap<>();
    state
        .all(Member.class)
        .forEach(member -> threads.put(member.id(), member.identity().workers()));
    sampler.sample(
        workingState.millis() - run.submission.atMillis(), node -> threads.getOrDefault(node, 1));
  }
}
