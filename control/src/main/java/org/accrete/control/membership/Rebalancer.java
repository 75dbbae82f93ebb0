package org.accrete.control.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.placement.Placement;
import org.accrete.control.placement.UsualSpeeds;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.FixedPartitions;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SubmissionEntry;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;

/**
 * Keeps the placement whole and even, as members and their disks change. Lost replicas are
 * reassigned at once, and the {@link HandoverScheduler} evens out the rest later. {@link
 * BacklogMoves} follow the nodes' speeds.
 */
public final class Rebalancer {

  /** Members that have not changed for this long are not in the middle of starting. */
  private static final long STEADY_MILLIS = 5_000;

  private static final long PAUSE_CHECK_MILLIS = 50;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final FullDiskExclusions fullDisks;
  private final HandoverScheduler handovers;
  private final PlannedEpochs plannedEpochs;
  private final BacklogMoves backlogMoves;
  private final CheckpointSearch checkpointSearch;
  private final RepartitioningPause pause = new RepartitioningPause();
  private long pauseCheckedAtMillis;
  private boolean awaitsIdleMoment;
  private boolean repartitioning;
  private long sizeCheckedAtMillis;
  private List<Member> placedFor = List.of();

  public Rebalancer(
      LeaderContext context, WorkingState workingState, ReplicaTracker replicaTracker) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    fullDisks = new FullDiskExclusions(workingState, replicaTracker);
    plannedEpochs = new PlannedEpochs(context, workingState);
    UsualSpeeds speeds = new UsualSpeeds();
    handovers =
        new HandoverScheduler(
            context, workingState, replicaTracker, fullDisks, plannedEpochs, speeds);
    backlogMoves =
        new BacklogMoves(
            context, workingState, replicaTracker, fullDisks, handovers, plannedEpochs, speeds);
    checkpointSearch =
        new CheckpointSearch(workingState, fullDisks, handovers::intendedOwner, this::moveTo);
  }

  /**
   * Whether tables can be made. While there are none, the partitions are counted and placed afresh
   * for the members of the moment, so a cluster need not be told how large it will be.
   */
  public boolean prepare() {
    ClusterView view = state.view();
    if (view.placement().isEmpty()
        && 2 * view.live().stream().filter(Member::coordinator).count()
            <= context.consensus().voters().members().size()) {
      return false;
    }
    if (holdsNothing() && !placedFor.equals(fullDisks.eligible())) {
      workingState.attempts().forAllItems(this::placeAfresh);
    } else if (Repartitioning.areTooFew(view.placement().size(), view.live())) {
      workingState.attempts().forAllItems(this::repartition);
    }
    return true;
  }

  private void placeAfresh() {
    ClusterView view = state.view();
    placedFor = fullDisks.eligible();
    if (context.partitions() > 0) {
      workingState.put(new FixedPartitions(context.partitions()));
    }
    int partitions =
        fixed().map(FixedPartitions::count).orElseGet(() -> Placement.partitionsFor(view.live()));
    view.placement().stream().skip(partitions).forEach(workingState::remove);
    handovers.jumpTo(Placement.fresh(partitions, placedFor));
  }

  private boolean mayRepartition() {
    return context.partitions() == 0
        && fixed().isEmpty()
        && !Repartitioning.isDraining(state.view());
  }

  /** Whether a query should wait, so that the cluster can repartition. A refresh is older work. */
  public boolean holds(SubmissionEntry query) {
    return pause.isOn()
        && query.target().refreshed().isEmpty()
        && !Repartitioning.hasBegun(query.query(), state);
  }

  /** Whether an open load should wait to be closed, for the same reason. */
  public boolean holdsLoads() {
    return pause.isOn();
  }

  /** Does nothing unless the cluster is idle and has every copy. */
  private void repartition() {
    if (mayRepartition() && Repartitioning.begunWork(state).isEmpty() && hasFilesToRepartition()) {
      awaitsIdleMoment = false;
      pause.end();
      int before = state.view().placement().size();
      Repartitioning.forgetRoutes(workingState);
      placeAfresh();
      repartitioning = true;
      workingState.logAfterCommit(
          "the cluster has changed its size, and has %d partitions in place of %d"
              .formatted(state.view().placement().size(), before));
    }
  }

  /** Lost parts hold nothing up, unless they show that a cluster is starting and not shrinking. */
  private boolean hasFilesToRepartition() {
    return replicaTracker.underReplicated() == 0
        && (replicaTracker.incomplete() == 0
            || !Repartitioning.areTooMany(partitions(), state.view().live())
            || state.members().stream().allMatch(each -> each.live() || each.draining()));
  }

  private Optional<FixedPartitions> fixed() {
    return state.find(FixedPartitions.class, 0);
  }

  private void followSize() {
    long now = workingState.millis();
    if (now - Math.max(handovers.targetChosenAtMillis(), sizeCheckedAtMillis) >= STEADY_MILLIS) {
      sizeCheckedAtMillis = now;
      repartitioning = repartitioning && replicaTracker.underReplicated() > 0;
      List<Member> live = state.view().live();
      int partitions = state.view().placement().size();
      if (partitions > 0 && partitions == context.partitions() && fixed().isEmpty()) {
        // The cluster was made by a release that did not record the choice.
        workingState.put(new FixedPartitions(partitions));
      }
      boolean isMisfit =
          partitions > 0
              && (Repartitioning.areTooFew(partitions, live)
                  || Repartitioning.areTooMany(partitions, live));
      awaitsIdleMoment = isMisfit && mayRepartition();
      if (isMisfit) {
        repartition();
      }
    }
    if (now - pauseCheckedAtMillis >= PAUSE_CHECK_MILLIS) {
      pauseCheckedAtMillis = now;
      followPause(now);
    }
  }

  private void followPause(long now) {
    if (awaitsIdleMoment && now - handovers.targetChosenAtMillis() >= STEADY_MILLIS) {
      pause.follow(Repartitioning.begunWork(state), hasFilesToRepartition(), now);
      if (pause.isOn()) {
        repartition();
      }
    } else {
      pause.end();
    }
  }

  /** How many partitions there are, or would be if a table were made now. */
  public int partitions() {
    ClusterView view = state.view();
    return view.placement().isEmpty()
        ? Placement.partitionsFor(view.live())
        : view.placement().size();
  }

  /** The live members that may hold partitions. */
  public List<Member> eligible() {
    return fullDisks.eligible();
  }

  public int moving() {
    return handovers.moving();
  }

  /** How many partitions have yet to move, or keep old cold replicas until new ones are whole. */
  public int unsettled() {
    return handovers.unsettled();
  }

  /** The fraction of a stage's time that an even placement on the live nodes would save. */
  public double wastedFraction() {
    return handovers.wastedFraction();
  }

  /** What an epoch would cost the running stages, if the new owners had their checkpoints. */
  long epochCostMillis() {
    return handovers.epochCostMillis();
  }

  /** As {@link BacklogMoves#canHelp}. */
  boolean canSwapsHelp(NodeId node) {
    return backlogMoves.canHelp(node);
  }

  /** Whether no partition has yet to move, and no node has yet to return. */
  public boolean isSettled() {
    return moving() == 0
        && state.all(Member.class).stream().allMatch(each -> each.live() || each.retired());
  }

  /** Refuses a drain that would leave the data too few hosts. */
  void requireCanSpare(Member member) {
    ClusterView view = state.view();
    Stream<NodeId> staying =
        view.live().stream().filter(m -> !m.draining() && !m.equals(member)).map(Member::id);
    if (view.hosts(staying) < view.copies()) {
      throw Refusal.failed(
          "draining " + member.id() + " would leave too few hosts for the data; add a node first");
    }
    if (repartitioning && replicaTracker.underReplicated() > 0) {
      // It may hold the old copies of partitions that are not its own.
      throw Refusal.unavailable("files are still moving to their new partitions; try again");
    }
  }

  public void step() {
    followSize();
    plannedEpochs.step();
    handovers.step();
    backlogMoves.step();
    if (backlogMoves.forgetIfCalm()) {
      eligibleChanged(false);
    }
  }

  /**
   * Reassigns lost replicas, and aims at an even placement. The caller begins an epoch.
   *
   * @param atOnce whether to start copying towards it now. A node that returns must be given its
   *     replicas before it deletes its files; after a loss, the recovery needs the network more.
   */
  void membersChanged(Set<NodeId> restarted, boolean atOnce) {
    backlogMoves.callOff();
    List<Member> live = fullDisks.eligible();
    List<ReplicaSet> repaired =
        Placement.repaired(state.view().placement(), live, restarted, replicaTracker::hadAllParts);
    handovers.evenOut(repaired, live, atOnce);
  }

  /** The same without a fault. A node with a full disk may now be spared, which needs an epoch. */
  void eligibleChanged(boolean atOnce) {
    List<NodeId> before = owners();
    membersChanged(Set.of(), atOnce);
    if (!owners().equals(before)) {
      workingState.put(state.epoch().next());
    }
  }

  private List<NodeId> owners() {
    return state.view().placement().stream().map(ReplicaSet::owner).toList();
  }

  /** As {@link CheckpointSearch#goesOn}. */
  boolean seeksCheckpoints(RunningStage stage, Map<Integer, Integer> staleCovers) {
    return checkpointSearch.goesOn(stage, staleCovers);
  }

  /** Makes live nodes the owners of some partitions at once, in a new epoch. */
  private void moveTo(Map<Integer, NodeId> owners) {
    backlogMoves.callOff();
    ClusterView view = state.view();
    owners.forEach((partition, owner) -> {
      ReplicaSet now = view.placement().get(partition);
      List<NodeId> holders = now.holders();
      holders.remove(owner);
      // The main backup must be on another host.
      holders.sort(Comparator.comparingLong(node -> -view.hosts(Stream.of(owner, node))));
      holders.addFirst(owner);
      workingState.put(ReplicaSet.of(partition, holders, now.formerHolders()).withCold(now.cold()));
    });
    workingState.put(state.epoch().next());
    workingState.logAfterCommit(owners.size() + " partitions moved, to look for their checkpoints");
    membersChanged(Set.of(), false);
  }

  /**
   * Takes a full node's replicas at once, as if it were lost, and says why if so: that needs an
   * epoch. A node that has room again gets its share as a new one would.
   */
  Optional<String> followDisks() {
    boolean returned = fullDisks.takeBack();
    Optional<String> excluded = fullDisks.excludeAnother();
    if (excluded.isPresent()) {
      membersChanged(Set.of(), false);
    } else if (returned) {
      eligibleChanged(true);
    }
    return excluded;
  }

  /** As {@link FullDiskExclusions#exclude}. The caller reassigns the node's replicas. */
  boolean exclude(NodeId node) {
    return fullDisks.exclude(node);
  }

  /** As {@link FullDiskExclusions#canDoWithout}. */
  boolean canDoWithout(NodeId node) {
    return fullDisks.canDoWithout(node);
  }

  private boolean holdsNothing() {
    return state.count(TableParts.class) + state.count(RunningStage.class) == 0
        && state.all(LoadEntry.class).stream()
            .allMatch(load -> load.phase() == LoadEntry.Phase.COMMITTED);
  }
}
