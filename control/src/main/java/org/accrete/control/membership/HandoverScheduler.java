package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.placement.Placement;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.port.StageProgress;

/**
 * Moves partitions to an even placement, which is never urgent. The nodes that should hold a
 * partition first become its backups. Once they have its parts and checkpoints, the handovers are
 * made together, when that disturbs running stages least.
 */
final class HandoverScheduler {
  /** On a cluster that is never idle, handovers wait no longer than this. */
  private static final long LONGEST_DELAY_MILLIS = 60_000;

  /**
   * Each handover stalls and rewinds a long stage, so a run of faults must not cause a run of them.
   */
  private static final long HANDOVER_INTERVAL_MILLIS = 30_000;

  private static final long NO_STAGE = -1;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final FullDiskExclusions fullDisks;
  private final UsualPlacement usual;
  private List<ReplicaSet> target = List.of();
  private List<ReplicaSet> moving = List.of();
  private boolean targetsAreBackups;
  private boolean worthAnEpoch;
  private boolean awaitsSeal;
  private long targetChosenAtMillis;
  private long waitingSinceMillis;
  private OptionalLong handedOverAtMillis = OptionalLong.empty();

  HandoverScheduler(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      FullDiskExclusions fullDisks) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.fullDisks = fullDisks;
    usual = new UsualPlacement(state);
    if (!state.view().placement().isEmpty()) {
      usual.evenFor(state.view().placement(), state.view().live());
    }
  }

  /** How many partitions have yet to move. */
  int moving() {
    return moving.size();
  }

  NodeId intendedOwner(int partition) {
    return (moving.isEmpty() ? state.view().placement() : target).get(partition).owner();
  }

  long targetChosenAtMillis() {
    return targetChosenAtMillis;
  }

  /** Commits a placement at once, in a new epoch, and moves nothing afterwards. */
  void jumpTo(List<ReplicaSet> placement) {
    moving = List.of();
    usual.remember(placement, fullDisks.eligible());
    commitPlacement(placement, true);
  }

  /** Commits the repaired placement, and aims at an even one among the live members. */
  void evenOut(List<ReplicaSet> repaired, List<Member> live, boolean atOnce) {
    target = usual.evenFor(repaired, live);
    if (moving.isEmpty()) {
      waitingSinceMillis = workingState.millis();
    }
    moving =
        target.stream()
            .filter(replicaSet ->
                !replicaSet.holders().equals(repaired.get(replicaSet.partition()).holders()))
            .toList();
    worthAnEpoch =
        Placement.isWorthAnEpoch(repaired, target, live)
            || live.stream().anyMatch(Member::draining);
    targetChosenAtMillis = workingState.millis();
    targetsAreBackups = false;
    if (atOnce) {
      addTargetsAsBackups(repaired);
    } else {
      commitPlacement(repaired, false);
    }
  }

  void step() {
    if (moving.isEmpty()) {
      return;
    }
    if (!targetsAreBackups) {
      if (state.count(SealedWork.class) == 0
          || workingState.millis() - targetChosenAtMillis >= RunningStage.LONG_MILLIS) {
        addTargetsAsBackups(state.view().placement());
      }
      return;
    }
    if (handOverIfOverdue()) {
      return;
    }
    if (state.all(RunningStage.class).stream().anyMatch(this::isLongAndSealing)) {
      awaitsSeal = true;
    } else if (awaitsSeal) {
      // Those that said they were ready have yet to fetch the new tables.
      awaitsSeal = false;
      workingState.put(state.epoch().nextReportVersion());
    } else {
      addStandInBackups();
      handOverIfDue();
    }
  }

  /**
   * All handovers share an epoch if they can. But faults may keep adding to them, so those that are
   * ready do not wait long for the rest.
   */
  private void handOverIfDue() {
    if (isTooSoon() && hasLongStage()) {
      return;
    }
    long waitedMillis = workingState.millis() - waitingSinceMillis;

    if (isGoodTime() && moving.stream().allMatch(this::isReady)) {
      handOver(moving, lastLongStage());
    } else if (waitedMillis >= (worthAnEpoch ? RunningStage.LONG_MILLIS : LONGEST_DELAY_MILLIS)) {
      List<ReplicaSet> ready = moving.stream().filter(this::isReady).toList();
      if (2 * ready.size() >= moving.size()
          || (!ready.isEmpty() && waitedMillis >= LONGEST_DELAY_MILLIS)) {
        handOver(ready, lastLongStage());
      }
    }
  }

  /**
   * Among many queries, some stage is always sealing or has no checkpoints yet. After a long wait,
   * only those stages count that the even placement could not soon do again.
   */
  private boolean handOverIfOverdue() {
    long now = workingState.millis();
    if (now - waitingSinceMillis < LONGEST_DELAY_MILLIS || state.count(RunningStage.class) == 0) {
      return false;
    }
    List<Member> live = state.view().live();
    double speedUp =
        Placement.busiestWorker(state.view().placement(), live)
            / Placement.busiestWorker(target, live);
    double cheapMillis = Math.max(1, speedUp) * HANDOVER_INTERVAL_MILLIS;
    List<RunningStage> costly =
        state.all(RunningStage.class).stream()
            .filter(stage -> now - stage.startedAtMillis() >= cheapMillis)
            .toList();
    if (costly.stream().anyMatch(this::isLongAndSealing)) {
      return false;
    }
    long lastCostly = costly.stream().mapToLong(RunningStage::id).max().orElse(NO_STAGE);
    List<ReplicaSet> ready = moving.stream().filter(aim -> isReady(aim, lastCostly)).toList();
    if (!ready.isEmpty()) {
      handOver(ready, lastCostly);
    }
    return !ready.isEmpty();
  }

  /** What the last handover left behind need not wait as long, unless a fault has come since. */
  private boolean isTooSoon() {
    return handedOverAtMillis.stream()
        .anyMatch(last ->
            workingState.millis() - last
                < (worthAnEpoch && targetChosenAtMillis <= last
                    ? RunningStage.LONG_MILLIS
                    : HANDOVER_INTERVAL_MILLIS));
  }

  private void handOver(List<ReplicaSet> ready, long lastStage) {
    List<ReplicaSet> now = state.view().placement();
    boolean ownersChange =
        ready.stream()
            .anyMatch(
                replicaSet -> !replicaSet.owner().equals(now.get(replicaSet.partition()).owner()));
    workingState.logAfterCommit(ready.size() + " partitions moved, to even out the load");
    List<ReplicaSet> next =
        ready.stream().map(aim -> towards(aim, now.get(aim.partition()), lastStage)).toList();
    Set<ReplicaSet> moved = Set.copyOf(next);
    moving = moving.stream().filter(replicaSet -> !moved.contains(replicaSet)).toList();
    waitingSinceMillis = workingState.millis();
    if (ownersChange) {
      handedOverAtMillis = OptionalLong.of(workingState.millis());
    }
    commitPlacement(moving.isEmpty() ? target : next, ownersChange);
  }

  /**
   * An owner has no recent checkpoint of its own partition, so it cannot go straight to being the
   * backup of a long stage. A backup that has one stays the backup until the old owner has too.
   */
  private ReplicaSet towards(ReplicaSet aim, ReplicaSet now, long lastStage) {
    if (!aim.backups().contains(now.owner()) || lastStage == NO_STAGE) {
      return aim;
    }
    List<NodeId> holders = aim.holders();
    now.backups().stream()
        .filter(node ->
            !holders.contains(node)
                && replicaTracker.couldTakeOver(node, aim.partition(), lastStage))
        .findFirst()
        .ifPresent(backup -> holders.add(1, backup));
    return ReplicaSet.of(aim.partition(), holders, aim.formerHolders());
  }

  /** Makes the nodes that partitions are moving to their backups. */
  private void addTargetsAsBackups(List<ReplicaSet> placement) {
    List<ReplicaSet> widened = new ArrayList<>();
    for (ReplicaSet now : placement) {
      Stream<NodeId> both =
          Stream.concat(now.holders().stream(), target.get(now.partition()).holders().stream());
      widened.add(ReplicaSet.of(now.partition(), both.distinct().toList(), now.formerHolders()));
    }
    targetsAreBackups = true;
    commitPlacement(widened, false);
  }

  /**
   * Where an owner is to become the backup during a long stage, a third node holds a checkpoint
   * meanwhile. Without one the handover would wait for the stage to end.
   */
  private void addStandInBackups() {
    ClusterView view = state.view();
    for (ReplicaSet aim : hasLongStage() ? moving : List.<ReplicaSet>of()) {
      ReplicaSet now = view.placement().get(aim.partition());
      if (aim.backups().contains(now.owner()) && aim.holders().containsAll(now.holders())) {
        List<NodeId> others = standIns(now);
        if (!others.isEmpty()) {
          List<NodeId> holders = now.holders();
          holders.add(others.get(aim.partition() % others.size()));
          commitPlacement(
              List.of(ReplicaSet.of(aim.partition(), holders, now.formerHolders())), false);
        }
      }
    }
  }

  /** The nodes on hosts that do not hold the partition. */
  private List<NodeId> standIns(ReplicaSet now) {
    ClusterView view = state.view();
    return fullDisks.eligible().stream()
        .filter(member -> !member.draining())
        .map(Member::id)
        .filter(node ->
            view.hosts(Stream.concat(now.holders().stream(), Stream.of(node)))
                > view.hosts(now.holders().stream()))
        .toList();
  }

  private boolean isReady(ReplicaSet aim) {
    return isReady(aim, lastLongStage())
        && aim.holders().stream()
            .allMatch(node -> replicaTracker.couldTakeOver(node, aim.partition()));
  }

  /**
   * Whether the handover would keep the stages up to this one safe. An owner and its only backup
   * change places only where no third node can stand in. If the new owner is lost before its first
   * checkpoint, the {@link CheckpointSearch} then waits for it.
   */
  private boolean isReady(ReplicaSet aim, long lastStage) {
    ReplicaSet now = state.view().placement().get(aim.partition());
    boolean backupIsStale =
        lastStage != NO_STAGE
            && towards(aim, now, lastStage).backups().indexOf(now.owner()) == 0
            && (!aim.holders().containsAll(now.holders()) || !standIns(now).isEmpty());
    return !backupIsStale
        && aim.holders().stream()
            .allMatch(node -> replicaTracker.couldTakeOver(node, aim.partition(), lastStage));
  }

  /** It can gain nothing from a handover, and would have to seal the moved partitions again. */
  private boolean isLongAndSealing(RunningStage stage) {
    return stage.isLong(workingState.millis())
        && context
            .progress()
            .apply(stage.id())
            .filter(seen -> seen.phase() == StageProgress.Phase.SEALING)
            .isPresent();
  }

  private boolean hasLongStage() {
    return lastLongStage() != NO_STAGE;
  }

  private long lastLongStage() {
    return state.all(RunningStage.class).stream()
        .filter(stage -> stage.isLong(workingState.millis()))
        .mapToLong(RunningStage::id)
        .max()
        .orElse(NO_STAGE);
  }

  private boolean isGoodTime() {
    long now = workingState.millis();
    return state.count(RunningStage.class) == 0
        || now - targetChosenAtMillis >= LONGEST_DELAY_MILLIS
        || (worthAnEpoch
            && (now - targetChosenAtMillis >= RunningStage.LONG_MILLIS || hasLongStage()));
  }

  private void commitPlacement(List<ReplicaSet> placement, boolean newEpoch) {
    boolean warmsUp = targetsAreBackups && !moving.isEmpty();
    for (ReplicaSet each : placement) {
      ReplicaSet replicaSet = warmsUp ? each.movingTo(intendedOwner(each.partition())) : each;
      if (!state.find(ReplicaSet.class, replicaSet.partition()).equals(Optional.of(replicaSet))) {
        workingState.put(replicaSet);
      }
    }
    workingState.put(newEpoch ? state.epoch().next() : state.epoch().nextReportVersion());
  }
}
