package org.accrete.control.membership;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.placement.NodeSpeeds;
import org.accrete.control.placement.OwnerSwaps;
import org.accrete.control.placement.UsualSpeeds;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageProgress.Phase;
import org.accrete.runtime.port.WorkerLoad;

/**
 * Takes partitions from workers that have a backlog because their nodes are slow, in mid-stage.
 * Each goes to its main backup, which has the files already.
 *
 * <p>The backups are first named as successors, so that they restore warm standbys. Those that are
 * ready then take over in one planned epoch, if a later look shows that still worth its cost.
 * Nothing here outlives an epoch, or has to be finished.
 */
final class BacklogMoves {
  private static final long LOOK_MILLIS = 1_000;

  /** A machine's speed correlates with its speed 10 s later by 0.75, and 30 s later by 0.43. */
  private static final long HORIZON_MILLIS = 15_000;

  private static final long FORGET_MILLIS = 60_000;
  private static final double LEAST_GAIN = 0.06;
  private static final long LEAST_STALL_MILLIS = 700;
  private static final long FRESH_MILLIS = 3 * LOOK_MILLIS;

  /** Preparing a move takes about as long again as its stall. */
  private static final int COST_PER_STALL = 2;

  /** The slowest owners are the last to be ready. A move that leaves them out gains little. */
  private static final double LEAST_SHARE_OF_GAIN = 0.75;

  private static final long LONGEST_PREPARATION_MILLIS = 20_000;

  /**
   * The old owner has no checkpoint until the new one has sent it one. To repeat a younger stage
   * takes under a minute. In an older one, the cold replica holds a checkpoint meanwhile.
   */
  private static final long OLD_STAGE_MILLIS = 30_000;

  /** A partition as it was placed before its successor was named, and as it is since. */
  private record Candidate(ReplicaSet before, ReplicaSet announced) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final FullDiskExclusions fullDisks;
  private final HandoverScheduler handovers;
  private final PlannedEpochs epochs;
  private final NodeSpeeds speeds;

  private List<WorkerLoad> loads = List.of();
  private long lookedAtMillis;
  private long backlogAtMillis;

  /** For how long there have been backlogs, and for how long swaps would have helped. */
  private long backlogMillis;

  private long unevenMillis;
  private boolean hasSwapped;
  private List<Candidate> candidates = List.of();
  private long announcedInEpoch;
  private long announcedAtMillis;
  private long weighedAtMillis;
  private int weighedPartitions;

  BacklogMoves(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      FullDiskExclusions fullDisks,
      HandoverScheduler handovers,
      PlannedEpochs epochs,
      UsualSpeeds usualSpeeds) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.fullDisks = fullDisks;
    this.handovers = handovers;
    this.epochs = epochs;
    speeds = new NodeSpeeds(usualSpeeds);
  }

  void step() {
    if (epochs.isUnderWay()) {
      return;
    }
    boolean hasBacklog = look();
    if (!candidates.isEmpty()) {
      moveIfReady();
    } else if (hasBacklog && areStagesRunning()) {
      announceIfWorthwhile();
    }
  }

  /** Forgets the speeds once there has long been no backlog. Says whether to even out again. */
  boolean forgetIfCalm() {
    if (backlogMillis == 0 || workingState.millis() - backlogAtMillis < FORGET_MILLIS) {
      return false;
    }
    speeds.forgetAll();
    backlogMillis = 0;
    boolean isUneven = hasSwapped;
    hasSwapped = false;
    return isUneven;
  }

  /** Whether the waves have just shown the node working at a pace that swaps can make up for. */
  boolean canHelp(NodeId node) {
    return workingState.millis() - backlogAtMillis < FRESH_MILLIS && speeds.wasMoving(node);
  }

  private boolean look() {
    long now = workingState.millis();
    List<WorkerLoad> latest = context.plannedMoves().loads();
    if (now - lookedAtMillis < LOOK_MILLIS
        || latest.isEmpty()
        || latest.getFirst().epoch() != state.epoch().number()
        || !speeds.hasEnoughNews(latest)) {
      return false;
    }

    lookedAtMillis = now;
    loads = latest;
    boolean hasBacklog = speeds.look(loads, state.view().placement());
    backlogAtMillis = hasBacklog ? now : backlogAtMillis;
    backlogMillis += hasBacklog ? LOOK_MILLIS : 0;
    return hasBacklog;
  }

  private void announceIfWorthwhile() {
    boolean isOld = !stagesOlderThan(OLD_STAGE_MILLIS).isEmpty();
    Set<NodeId> willing =
        fullDisks.eligible().stream()
            .filter(member -> !member.draining())
            .map(Member::id)
            .collect(Collectors.toSet());
    OwnerSwaps.Plan plan =
        choose(
            state.view().placement().stream()
                .filter(each ->
                    each.backups().size() == 1
                        && handovers.leavesAlone(each.partition())
                        && willing.containsAll(each.allHolders())
                        && !(isOld && each.cold().isEmpty()))
                .toList());
    unevenMillis =
        plan.gain() >= LEAST_GAIN
            ? unevenMillis + LOOK_MILLIS
            : Math.max(0, unevenMillis - 2 * LOOK_MILLIS);
    if (unevenMillis > LOOK_MILLIS && isWorthAnEpoch(plan, COST_PER_STALL)) {
      candidates =
          plan.partitions().stream()
              .map(state.view().placement()::get)
              .map(each -> new Candidate(each, announced(each, isOld)))
              .toList();
      candidates.forEach(each -> workingState.put(each.announced()));
      workingState.put(state.epoch().nextReportVersion());
      workingState.logAfterCommit("preparing to move " + describe(plan));
      announcedInEpoch = state.epoch().number();
      announcedAtMillis = workingState.millis();
      weighedPartitions = 0;
    }
  }

  private static ReplicaSet announced(ReplicaSet now, boolean withStandIn) {
    List<NodeId> holders = now.holders();
    holders.addAll(now.cold().subList(0, withStandIn ? 1 : 0));
    return ReplicaSet.of(now.partition(), holders, now.formerHolders())
        .withCold(now.cold())
        .movingTo(now.backups().getFirst());
  }

  private OwnerSwaps.Plan choose(List<ReplicaSet> among) {
    return OwnerSwaps.choose(among, state.view().placement(), fullDisks.eligible(), loads, speeds);
  }

  /** Whatever has lasted beyond the usual horizon is expected to last as long again. */
  private boolean isWorthAnEpoch(OwnerSwaps.Plan plan, int costInStalls) {
    long horizonMillis = Math.max(Math.min(HORIZON_MILLIS, backlogMillis), unevenMillis);
    return !speeds.isAnyStalled()
        && plan.gain() >= LEAST_GAIN
        && plan.gain() * (double) horizonMillis >= (double) (costInStalls * stallMillis());
  }

  private long stallMillis() {
    return Math.max(LEAST_STALL_MILLIS, epochs.lastStallMillis());
  }

  private void moveIfReady() {
    long now = workingState.millis();
    if (state.epoch().number() != announcedInEpoch
        || !candidates.stream().allMatch(this::isStillAnnounced)) {
      callOff();
      return;
    } else if (now - announcedAtMillis > LONGEST_PREPARATION_MILLIS) {
      callOff(
          "only %d of %d partitions were ready in time"
              .formatted(weighedPartitions, candidates.size()));
      return;
    }
    // Younger stages begin again sooner than they could be saved.
    long lastStage =
        stagesOlderThan(stallMillis()).stream().mapToLong(RunningStage::id).max().orElse(-1);
    List<ReplicaSet> ready =
        candidates.stream()
            .filter(each -> isReady(each.announced(), lastStage))
            .map(Candidate::before)
            .toList();
    boolean hasNews = ready.size() != weighedPartitions || backlogAtMillis > weighedAtMillis;
    if (ready.isEmpty()
        || !hasNews
        || backlogAtMillis <= announcedAtMillis
        || !areStagesRunning()) {
      return;
    }
    weighedAtMillis = now;
    weighedPartitions = ready.size();
    OwnerSwaps.Plan plan = choose(ready);
    OwnerSwaps.Plan whole = choose(candidates.stream().map(Candidate::before).toList());
    if (!isWorthAnEpoch(whole, 1)) {
      callOff(speeds.isAnyStalled() ? "a node has stalled" : "it would no longer pay");
    } else if (plan.gain() >= LEAST_SHARE_OF_GAIN * whole.gain() && isWorthAnEpoch(plan, 1)) {
      epochs.begin(plan.partitions(), lastStage, () -> swap(plan));
    }
  }

  private boolean isReady(ReplicaSet announced, long lastStage) {
    int partition = announced.partition();
    return replicaTracker.couldTakeOver(announced.backups().getFirst(), partition, lastStage)
        && announced.backups().stream()
            .allMatch(node -> replicaTracker.hasCheckpoints(node, partition, lastStage));
  }

  private void swap(OwnerSwaps.Plan plan) {
    workingState.logAfterCommit("moving " + describe(plan));
    List<ReplicaSet> swapped =
        candidates.stream()
            .map(Candidate::before)
            .filter(each -> plan.partitions().contains(each.partition()))
            .toList();
    hasSwapped = true;
    withdrawSuccessors();
    for (ReplicaSet each : swapped) {
      ReplicaSet next =
          ReplicaSet.of(each.partition(), each.holders().reversed(), each.formerHolders())
              .withCold(each.cold());
      workingState.put(next);
      handovers.keep(next);
    }
    workingState.put(state.epoch().next());
  }

  private String describe(OwnerSwaps.Plan plan) {
    return String.format(
        Locale.ROOT,
        "%d partitions from %s, to save %.0f%% of the time",
        plan.partitions().size(),
        plan.partitions().stream()
            .map(partition -> state.view().placement().get(partition).owner().toString())
            .distinct()
            .collect(Collectors.joining(", ")),
        100 * plan.gain());
  }

  private void callOff(String reason) {
    workingState.logAfterCommit("the move is called off: " + reason);
    callOff();
  }

  /** To be called before anything else changes the placement. */
  void callOff() {
    if (!candidates.isEmpty()) {
      withdrawSuccessors();
      workingState.put(state.epoch().nextReportVersion());
    }
  }

  private void withdrawSuccessors() {
    candidates.stream()
        .filter(this::isStillAnnounced)
        .forEach(each -> workingState.put(each.before()));
    candidates = List.of();
    unevenMillis = 0;
  }

  private boolean isStillAnnounced(Candidate candidate) {
    return state
        .find(ReplicaSet.class, candidate.before().partition())
        .equals(Optional.of(candidate.announced()));
  }

  /** Whether some stage is running, and none but the youngest is sealing or recovering. */
  private boolean areStagesRunning() {
    Predicate<RunningStage> runs =
        stage -> epochs.phaseOf(stage).equals(Optional.of(Phase.RUNNING));
    return state.all(RunningStage.class).stream().anyMatch(runs)
        && stagesOlderThan(stallMillis()).stream().allMatch(runs);
  }

  private List<RunningStage> stagesOlderThan(long millis) {
    return state.all(RunningStage.class).stream()
        .filter(stage -> !stage.plan().runsAsTasks())
        .filter(stage -> workingState.millis() - stage.startedAtMillis() > millis)
        .toList();
  }
}
