package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.placement.Placement;
import org.accrete.control.placement.UsualSpeeds;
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
 * made together, as soon as the {@link HandoverPolicy} finds that they gain more than they cost.
 *
 * <p>A node that gives a partition up stays its cold replica until all its new holders are whole.
 * So no move lowers the number of copies, and no handover waits for a cold replica.
 */
final class HandoverScheduler {
  private static final long NO_STAGE = -1;
  private static final long EVERY_STAGE = Long.MAX_VALUE - 1;

  /** A drain makes no stage quicker, but its operator waits. That is valued as such a speed-up. */
  private static final double DRAIN_GAIN = 1 / 3.0;

  /** Moves that make no stage quicker would only take the network from those that are running. */
  private static final long MILLIS_BEFORE_MOVING_BACKUPS = 60_000;

  /** By then every owner has told its backups how far its seal has got. */
  private static final long SHORT_SEAL_MILLIS = 12_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final FullDiskExclusions fullDisks;
  private final UsualPlacement usual;
  private final PlannedEpochs epochs;
  private final HandoverPolicy policy = new HandoverPolicy();
  private final StageAges ages = new StageAges();
  private List<ReplicaSet> target = List.of();
  private List<ReplicaSet> moving = List.of();

  /** The partitions that have their target's holders, and cold replicas that they will not need. */
  private final Set<Integer> overReplicated = new TreeSet<>();

  private boolean targetsAreBackups;
  private double speedUp = 1;
  private boolean sawSeal;
  private boolean awaitsSeal;
  private long targetChosenAtMillis;

  HandoverScheduler(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      FullDiskExclusions fullDisks,
      PlannedEpochs epochs,
      UsualSpeeds speeds) {
    this.epochs = epochs;
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.fullDisks = fullDisks;
    usual = new UsualPlacement(state, speeds);
    // A recovery at new addresses leaves no member live.
    if (!state.view().placement().isEmpty() && !state.view().live().isEmpty()) {
      usual.evenFor(state.view().placement(), state.view().live());
    }
  }

  /** How many partitions have yet to move. */
  int moving() {
    return moving.size();
  }

  int unsettled() {
    return moving.size() + overReplicated.size();
  }

  double wastedFraction() {
    return moving.isEmpty() ? 0 : 1 - 1 / speedUp;
  }

  long epochCostMillis() {
    policy.setGenerationMillis(meanGenerationMillis(state.all(RunningStage.class)));
    return (long) policy.costOfAnEpoch();
  }

  NodeId intendedOwner(int partition) {
    return (moving.isEmpty() ? state.view().placement() : target).get(partition).owner();
  }

  /** Whether it has no plans for the partition's holders. */
  boolean leavesAlone(int partition) {
    return !overReplicated.contains(partition)
        && (moving.isEmpty()
            || hasSameHolders(target.get(partition), state.view().placement().get(partition)));
  }

  /** A partition that it left alone has been placed like this, and is to stay so. */
  void keep(ReplicaSet placed) {
    target =
        target.stream().map(aim -> aim.partition() == placed.partition() ? placed : aim).toList();
  }

  long targetChosenAtMillis() {
    return targetChosenAtMillis;
  }

  /** Commits a placement at once, in a new epoch, and moves nothing afterwards. */
  void jumpTo(List<ReplicaSet> placement) {
    moving = List.of();
    overReplicated.clear();
    usual.remember(placement, fullDisks.eligible());
    placement.forEach(workingState::put);
    workingState.put(state.epoch().next());
  }

  /** Commits the repaired placement, and aims at an even one among the live members. */
  void evenOut(List<ReplicaSet> repaired, List<Member> live, boolean atOnce) {
    target = usual.evenFor(repaired, live);
    overReplicated.clear();
    policy.membersChanged();
    if (moving.isEmpty()) {
      policy.beginWaiting(workingState.millis());
    }
    moving =
        target.stream()
            .filter(replicaSet -> !hasSameHolders(replicaSet, repaired.get(replicaSet.partition())))
            .toList();
    estimateGain(repaired, live);
    targetChosenAtMillis = workingState.millis();
    targetsAreBackups = false;
    if (atOnce) {
      addTargetsAsBackups(repaired);
    } else {
      commitPlacement(repaired, false);
    }
  }

  private static boolean hasSameHolders(ReplicaSet one, ReplicaSet other) {
    return one.holders().equals(other.holders()) && one.cold().equals(other.cold());
  }

  private void estimateGain(List<ReplicaSet> now, List<Member> live) {
    speedUp =
        Math.max(1, Placement.busiestWorker(now, live) / Placement.busiestWorker(target, live));
    double saved = Placement.isWorthAnEpoch(now, target, live) ? wastedFraction() : 0;
    policy.setGainRate(Math.max(saved, live.stream().anyMatch(Member::draining) ? DRAIN_GAIN : 0));
  }

  void step() {
    List<RunningStage> stages = state.all(RunningStage.class);
    policy.advanceTo(workingState.millis(), stages.stream().anyMatch(this::isRecovering));
    ages.observe(stages, state.epoch().number(), workingState.millis());
    List<Long> seals =
        stages.stream().filter(this::isLongAndSealing).map(RunningStage::id).toList();
    ages.observeSeals(seals, workingState.millis());
    dropSurplusColdReplicas();
    if (moving.isEmpty() || epochs.isUnderWay()) {
      return;
    }
    if (!targetsAreBackups) {
      if (workingState.millis() - targetChosenAtMillis >= millisBeforeCopying()) {
        addTargetsAsBackups(state.view().placement());
      }
      return;
    }
    boolean sealing = stages.stream().anyMatch(this::isInAShortSeal);
    if (sawSeal && seals.isEmpty()) {
      // Those that said they were ready have yet to fetch the new tables.
      workingState.put(state.epoch().nextReportVersion());
    } else if (!sealing) {
      addStandInBackups();
    }
    sawSeal = !seals.isEmpty();
    awaitsSeal = sealing;
    handOverIfWorthwhile();
  }

  /** A query that is between two of its stages counts as running. */
  private long millisBeforeCopying() {
    if (state.count(SealedWork.class) == 0) {
      return 0;
    }
    return speedUp == 1 ? MILLIS_BEFORE_MOVING_BACKUPS : RunningStage.LONG_MILLIS;
  }

  /** What the other holders have reported stays true, so this needs no new report version. */
  private void dropSurplusColdReplicas() {
    List<ReplicaSet> whole =
        overReplicated.stream()
            .map(target::get)
            .filter(aim ->
                aim.allHolders().stream()
                    .allMatch(node -> replicaTracker.isWhole(node, aim.partition())))
            .toList();
    for (ReplicaSet aim : whole) {
      overReplicated.remove(aim.partition());
      workingState.put(state.get(ReplicaSet.class, aim.partition()).withCold(aim.cold()));
    }
  }

  /**
   * It is best to move everything in one epoch, with every checkpoint. But some node may be slow to
   * copy, and among many queries some stage is always sealing or has no checkpoints yet.
   */
  private void handOverIfWorthwhile() {
    List<RunningStage> stages = state.all(RunningStage.class);
    policy.setGenerationMillis(meanGenerationMillis(stages));
    List<ReplicaSet> prepared = moving.stream().filter(aim -> isReady(aim, EVERY_STAGE)).toList();
    if (!awaitsSeal && isAllThatMatters(prepared)) {
      OptionalLong oldest = stages.stream().mapToLong(RunningStage::startedAtMillis).min();
      if (oldest.isEmpty() || policy.gainOfAll(oldest.getAsLong()) >= cost(prepared)) {
        drainAndHandOver(prepared, EVERY_STAGE);
      }
      return;
    }
    List<RunningStage> tooDearToRedo =
        stages.stream().filter(stage -> costOfRedoing(stage) > policy.gainOfSome(1)).toList();
    if (tooDearToRedo.stream().noneMatch(this::isInAShortSeal)) {
      long lastStage = stages.isEmpty() ? EVERY_STAGE : lastOf(tooDearToRedo);
      List<ReplicaSet> ready = moving.stream().filter(aim -> isReady(aim, lastStage)).toList();
      if (!ready.isEmpty() && policy.gainOfSome(shareOfGain(ready)) >= policy.costOfAnEpoch()) {
        drainAndHandOver(ready, lastStage);
      }
    }
  }

  /** Stages wait for the busiest worker, so moves that leave some worker as busy gain nothing. */
  private double shareOfGain(List<ReplicaSet> moves) {
    if (speedUp == 1) {
      return (double) moves.size() / moving.size();
    }
    ClusterView view = state.view();
    List<ReplicaSet> after = new ArrayList<>(view.placement());
    moves.forEach(aim -> after.set(aim.partition(), aim));
    double busiest = Placement.busiestWorker(view.placement(), view.live());
    return (1 - Placement.busiestWorker(after, view.live()) / busiest) / wastedFraction();
  }

  /** Backups can change later, without an epoch, so running stages need not wait for those. */
  private boolean isAllThatMatters(List<ReplicaSet> moves) {
    long newOwners = countNewOwners(moves);
    return moves.size() == moving.size()
        || (hasLongStage() && newOwners > 0 && newOwners == countNewOwners(moving));
  }

  private double cost(List<ReplicaSet> moves) {
    return countNewOwners(moves) > 0 ? policy.costOfAnEpoch() : 0;
  }

  private double costOfRedoing(RunningStage stage) {
    return ages.millis(stage, workingState.millis()) / speedUp;
  }

  private long countNewOwners(List<ReplicaSet> moves) {
    return withNewOwners(moves).size();
  }

  private Set<Integer> withNewOwners(List<ReplicaSet> moves) {
    List<ReplicaSet> now = state.view().placement();
    return moves.stream()
        .filter(aim -> !aim.owner().equals(now.get(aim.partition()).owner()))
        .map(ReplicaSet::partition)
        .collect(Collectors.toSet());
  }

  /** The stages up to {@code lastSaved} have checkpoints at the new owners. */
  private void drainAndHandOver(List<ReplicaSet> ready, long lastSaved) {
    long lastLongStage = Math.min(lastSaved, lastLongStage());
    epochs.begin(withNewOwners(ready), lastSaved, () -> handOver(ready, lastLongStage));
  }

  private void handOver(List<ReplicaSet> ready, long lastStage) {
    List<ReplicaSet> now = state.view().placement();
    boolean ownersChange = countNewOwners(ready) > 0;
    workingState.logAfterCommit(ready.size() + " partitions moved, to even out the load");
    List<ReplicaSet> next =
        ready.stream().map(aim -> towards(aim, now.get(aim.partition()), lastStage)).toList();
    Set<ReplicaSet> moved = Set.copyOf(next);
    moving = moving.stream().filter(replicaSet -> !moved.contains(replicaSet)).toList();
    commitPlacement(moving.isEmpty() ? target : next, ownersChange);
    next.stream()
        .filter(aim -> aim.equals(target.get(aim.partition())))
        .filter(aim -> !hasSameHolders(aim, state.get(ReplicaSet.class, aim.partition())))
        .forEach(aim -> overReplicated.add(aim.partition()));
    if (ownersChange) {
      policy.handedOver();
      if (!owners(state.view().placement()).containsAll(owners(moving))) {
        policy.leftANodeIdle();
      }
    }
    estimateGain(state.view().placement(), state.view().live());
  }

  private static Set<NodeId> owners(List<ReplicaSet> placement) {
    return placement.stream().map(ReplicaSet::owner).collect(Collectors.toSet());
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
    return ReplicaSet.of(aim.partition(), holders, aim.formerHolders()).withCold(aim.cold());
  }

  /** Makes the nodes that partitions are moving to their backups. */
  private void addTargetsAsBackups(List<ReplicaSet> placement) {
    List<ReplicaSet> widened = new ArrayList<>();
    for (ReplicaSet now : placement) {
      Stream<NodeId> both =
          Stream.concat(now.holders().stream(), target.get(now.partition()).holders().stream());
      widened.add(
          ReplicaSet.of(now.partition(), both.distinct().toList(), now.formerHolders())
              .withCold(
                  Stream.concat(target.get(now.partition()).cold().stream(), now.cold().stream())
                      .toList()));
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
    return Placement.willing(fullDisks.eligible()).stream()
        .filter(member -> !member.draining())
        .map(Member::id)
        .filter(node ->
            view.hosts(Stream.concat(now.holders().stream(), Stream.of(node)))
                > view.hosts(now.holders().stream()))
        .toList();
  }

  /**
   * Whether the handover would keep the stages up to this one safe. An owner and its only backup
   * change places only where no third node can stand in. If the new owner is lost before its first
   * checkpoint, the {@link CheckpointSearch} then waits for it.
   */
  private boolean isReady(ReplicaSet aim, long lastStage) {
    ReplicaSet now = state.view().placement().get(aim.partition());
    long lastLongStage = Math.min(lastStage, lastLongStage());
    boolean backupIsStale =
        lastLongStage != NO_STAGE
            && towards(aim, now, lastLongStage).backups().indexOf(now.owner()) == 0
            && (!aim.holders().containsAll(now.holders()) || !standIns(now).isEmpty());
    return !backupIsStale
        && aim.holders().stream()
            .allMatch(node -> replicaTracker.couldTakeOver(node, aim.partition(), lastStage));
  }

  /**
   * It has saved nothing of its seal, and may be about to end. In a longer seal, a node is ready
   * only once it has what the owner has sealed, and then takes on the rest.
   */
  private boolean isInAShortSeal(RunningStage stage) {
    return isLongAndSealing(stage)
        && ages.sealingMillis(stage, workingState.millis()) < SHORT_SEAL_MILLIS;
  }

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
    long now = workingState.millis();
    return lastOf(
        state.all(RunningStage.class).stream()
            .filter(each -> ages.millis(each, now) >= RunningStage.LONG_MILLIS)
            .toList());
  }

  private static long lastOf(List<RunningStage> stages) {
    return stages.stream().mapToLong(RunningStage::id).max().orElse(NO_STAGE);
  }

  private long meanGenerationMillis(List<RunningStage> stages) {
    return (long)
        stages.stream()
            .flatMap(stage -> context.progress().apply(stage.id()).stream())
            .mapToLong(seen -> seen.generationNanos() / 1_000_000)
            .filter(millis -> millis > 0)
            .average()
            .orElse(0);
  }

  private boolean isRecovering(RunningStage stage) {
    return context
        .progress()
        .apply(stage.id())
        .filter(seen -> stage.isRedoing(seen, state.epoch().number()))
        .isPresent();
  }

  private void commitPlacement(List<ReplicaSet> placement, boolean newEpoch) {
    boolean warmsUp = targetsAreBackups && !moving.isEmpty();
    Set<NodeId> eligible =
        fullDisks.eligible().stream().map(Member::id).collect(Collectors.toSet());
    for (ReplicaSet next : placement) {
      List<NodeId> cold = new ArrayList<>(next.cold());
      state.get(ReplicaSet.class, next.partition()).allHolders().stream()
          .filter(eligible::contains)
          .forEach(cold::add);
      ReplicaSet each = next.withCold(cold);
      ReplicaSet replicaSet = warmsUp ? each.movingTo(intendedOwner(each.partition())) : each;
      if (!state.find(ReplicaSet.class, replicaSet.partition()).equals(Optional.of(replicaSet))) {
        workingState.put(replicaSet);
      }
    }
    workingState.put(newEpoch ? state.epoch().next() : state.epoch().nextReportVersion());
  }
}
