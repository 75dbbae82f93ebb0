package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.Refusal;
import org.accrete.control.api.Sickness;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.message.HealthMessage;
import org.accrete.control.port.Consensus;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Epoch;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;

/**
 * Starts epochs. Any fault is handled one way: the members are changed, the replicas of the lost
 * are reassigned, and the epoch rises, all in one commit.
 *
 * <p>A process is a member only from an epoch that began after it started, since admitting it is
 * what starts that epoch. So no node ever acts on orders that its earlier incarnation had.
 */
public final class MembershipManager {
  /** After a restart of everything, how long the slowest node is waited for, in usual silences. */
  private static final int TIMEOUTS_TO_AWAIT_MEMBERS = 4;

  /** Is told of each fault that may have cost work. */
  public interface FaultListener {
    void occurred(String cause, long atMillis);
  }

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Rebalancer rebalancer;
  private final FaultListener faults;
  private final LongPredicate queriesFitIn;
  private final FailureDetector detector;

  private final JoinRequests joinRequests;
  private final RefusedNodes refusedNodes;
  private final AdmissionRules admission;
  private final ListeningPeriod listening;
  private final CoordinatorReplacer coordinatorReplacer;
  private final BrokenLinks brokenLinks;
  private final SickNodes sickNodes;
  private final NodeId predecessor;
  private final long takeoverFaultMillis;
  private final long awaitMembersUntilMillis;
  private boolean awaitingMembers = true;
  private long admitAtMillis;

  /** Takes over. {@code queriesFitIn} says whether their budget could shrink to so many bytes. */
  public MembershipManager(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      FaultListener faults,
      LongPredicate queriesFitIn,
      OptionalLong leaderSilentNanos) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.rebalancer = rebalancer;
    this.faults = faults;
    this.queriesFitIn = queriesFitIn;
    TakeoverEstimate takeovers = new TakeoverEstimate(context, workingState, rebalancer);
    this.detector =
        new FailureDetector(
            state::view,
            context.timings(),
            context.scheduler(),
            context.sender(),
            new EvictionGrace(takeovers::nanos));
    this.brokenLinks = new BrokenLinks(workingState, detector);
    this.sickNodes = new SickNodes(context, workingState, replicaTracker, rebalancer, takeovers);
    this.joinRequests = new JoinRequests(context.sender(), context.timings());
    this.refusedNodes = new RefusedNodes(context, workingState);
    this.admission = new AdmissionRules(context, state, refusedNodes, this::isKnownToRun);
    this.listening = new ListeningPeriod(context.timings(), this::isMember);
    this.coordinatorReplacer = new CoordinatorReplacer(context, workingState, sickNodes);
    Epoch last = state.epoch();
    predecessor = last.leader();
    workingState.put(
        new Epoch(last.number(), context.self().id(), last.reportVersion(), last.redundant()));

    long silentNanos = predecessor.equals(context.self().id()) ? 0 : leaderSilentNanos.orElse(0);
    boolean restarted = !isMember(context.self());
    takeoverFaultMillis =
        leaderSilentNanos.isPresent()
            ? workingState.millis() - silentNanos / 1_000_000
            : workingState.inheritedMillis();
    awaitMembersUntilMillis =
        workingState.millis()
            + (restarted
                ? TIMEOUTS_TO_AWAIT_MEMBERS * context.timings().silenceNanos() / 1_000_000
                : 0);
    detector.accuse(predecessor, silentNanos);

    if (restarted) {
      detector.probeAll();
    }
  }

  /** Whether this leader has started its first epoch. Until then it must commit nothing. */
  public boolean hasStartedEpoch() {
    return !awaitingMembers;
  }

  /** Whether clients' requests may begin. */
  public boolean isReadyForClients() {
    return hasStartedEpoch() && listening.isOver(workingState.millis());
  }

  /** Refuses if a node has shown that the coordinators may be on the wrong folders. */
  public void requireNoConflict() {
    refusedNodes
        .reasonNotToServe()
        .ifPresent(reason -> {
          throw Refusal.unavailable(reason);
        });
  }

  public boolean isInConflict(NodeId node) {
    return refusedNodes.conflictWith(node).isPresent();
  }

  /** The operator gives up whatever the node has seen and the log lacks, or takes that back. */
  public void waiveConflict(Caller caller, NodeId node, boolean waived) {
    caller.mustOwn(Caller.OPERATOR.analyst(), "node " + node);
    refusedNodes.waive(node, waived);
  }

  public void joinRequested(NodeIdentity identity) {
    if (isMember(identity) || identity.id().equals(context.self().id())) {
      return;
    }
    if (isTooSmall(identity)) {
      refusedNodes.refuse(
          identity.id(),
          ("node %s stays out: it has too little --memory for what the coordinators keep of queries"
                  + " and their answers. Give it as much as the others, or drop some queries")
              .formatted(identity.id()));
    } else if (admission.allow(identity) && !sickNodes.keepsOut(identity)) {
      joinRequests.request(identity);
      listening.asked(identity);
    }
  }

  /** As {@link RefusedNodes#refusedBy}. */
  public void joinRefused(NodeId by) {
    refusedNodes.refusedBy(by);
  }

  public void probeAnswered(NodeId from, ControlMessage.ProbeReply reply) {
    long incarnation = reply.incarnation();
    listening.answered(from);
    if (!from.equals(context.self().id())) {
      workingState.compareClocks(from, reply.wallMillis());
    }
    if (refusedNodes.refuses(from, reply)) {
      detector.refused(from);
    } else if (state.view().isLive(from, incarnation)) {
      detector.heard(from);
      workingState.boundOutage(from, reply.idleNanos());

    } else {
      if (detector.isSuspected(from)) {
        // It has restarted, perhaps on an empty folder, and may not know where to ask.
        context.sender().send(from, new ControlMessage.Referral(List.of(context.self().id())));
      }
      detector.replaced(from);

      if (!reply.keepsPausing() || !sickNodes.keepOutForPausing(from, incarnation)) {
        joinRequests.probeAnswered(from, incarnation, workingState.millis());
      }
    }
  }

  public void suspicion(NodeId from, ControlMessage.Suspicion suspicion) {
    long epoch = state.epoch().number();
    if (suspicion.symptom() == ControlMessage.Symptom.SILENT || suspicion.epoch() == epoch) {
      detector.suspicion(from, suspicion);
      if (suspicion.symptom() != ControlMessage.Symptom.SILENT) {
        brokenLinks.broke(from, suspicion.peer());
      }
    }
  }

  public void health(NodeId from, HealthMessage message) {
    sickNodes.handle(from, message);
  }

  /** This node's own connection to the peer was refused. */
  public void refused(NodeId peer) {
    if (!awaitingMembers) {
      detector.refused(peer);
    }
  }

  /** As {@link FailureDetector#fellBehind}. */
  public void fellBehind() {
    detector.fellBehind();
  }

  /** Starts an epoch with the same members. */
  public void startEpoch(String cause, long faultMillis) {
    fault(cause, faultMillis);
    workingState.put(state.epoch().next());
  }

  /** The same, for a fault that has only just happened. */
  public void startEpoch(String cause) {
    startEpoch(cause, workingState.millis());
  }

  /** Has the backups take over from a node that has lost its state, as if it had restarted. */
  public void failOver(NodeId node, String cause) {
    startEpoch(cause);
    rebalancer.membersChanged(Set.of(node), false);
  }

  /**
   * Has the node hold nothing from its next {@link #failOver} until the running queries have ended,
   * if the cluster can spare it.
   */
  public void exclude(NodeId node) {
    if (rebalancer.exclude(node)) {
      workingState.logAfterCommit(
          "node " + node + " gives up its partitions, since its disk keeps damaging data");
    }
  }

  /** Begins or undoes a drain, which takes a node's vote as well as its partitions. */
  public void drain(Caller caller, NodeId node, boolean draining) {
    caller.mustOwn(Caller.OPERATOR.analyst(), "node " + node);
    Member member =
        state
            .find(Member.class, node.address())
            .orElseThrow(
                () -> Refusal.notFound("there is no node " + node + "; see cluster status"));
    if (draining) {
      rebalancer.requireCanSpare(member);
      coordinatorReplacer.requireCanSpare(node);
    }
    boolean gone = draining && !member.live() && isNeedless(member);
    Member next = gone ? member.asRetired() : member.withDraining(draining);
    if (!next.equals(member)) {
      workingState.put(next);
      workingState.put(state.epoch().nextReportVersion());
      rebalancer.eligibleChanged(true);
    }
  }

  /** As {@link CheckpointSearch#goesOn}. */
  public boolean seeksCheckpoints(RunningStage stage, Map<Integer, Integer> staleCovers) {
    return rebalancer.seeksCheckpoints(stage, staleCovers);
  }

  /** A coordinator is joining until it can vote, so that one that is up makes up the quorum. */
  public boolean isJoining(Member member) {
    NodeId node = member.id();
    if (!member.live()) {
      return joinRequests.isWaiting(node);
    }
    return !replicaTracker.knows(node)
        || (member.coordinator() && !context.consensus().voters().voting().contains(node));
  }

  /**
   * The live members that have answered nothing for a quarter of the failure timeout, nor the
   * leader's own probe. Work that any node can do should go round them. Each leaves the set when it
   * answers or is evicted. This costs a pass over the few suspects, and none over the members.
   */
  public Set<NodeId> silentMembers() {
    return detector.silentMembers();
  }

  /** As {@link SickNodes#sicknessOf}. A silent node that is being waited for is named too. */
  public Optional<Sickness> sicknessOf(Member member) {
    if (detector.isAwaited(member.id())) {
      String reason =
          "it has been silent for %d s".formatted(detector.silence(member.id()) / 1_000_000_000);
      return Optional.of(new Sickness(Sickness.Resource.PROCESSOR, reason, false));
    }
    return sickNodes.sicknessOf(member);
  }

  public ClusterReport.Coordination coordination() {
    Consensus.Voters voters = context.consensus().voters();
    return new ClusterReport.Coordination(
        HistoryPosition.format(state.history().cluster()),
        coordinatorReplacer.wanted(voters.members()),
        voters.members().size() - coordinatorReplacer.absent(voters).size(),
        Stream.of(
                coordinatorReplacer.warnings(),
                refusedNodes.warnings(),
                replicaTracker.diskLimitWarnings())
            .flatMap(List::stream)
            .toList());
  }

  public void step() {
    List<FailureDetector.Failure> losses = detector.findFailures();
    if (awaitingMembers) {
      startFirstEpoch(losses);
      return;
    }
    List<NodeIdentity> joiners = List.of();
    if (!losses.isEmpty() || workingState.millis() >= admitAtMillis) {
      joiners = takeJoiners();
    }
    if (!losses.isEmpty() || !joiners.isEmpty()) {
      change(losses, joiners);
    } else {
      brokenLinks.takeDue().ifPresent(link -> startEpoch(link.cause(), link.atMillis()));
    }
    rebalancer.followDisks().ifPresent(cause -> startEpoch(cause, workingState.millis()));
    relieveSickNodes();
    state.members().stream()
        .filter(each -> each.draining() && !each.live() && !each.retired() && isNeedless(each))
        .forEach(each -> workingState.put(each.asRetired()));
    // A coordinator that was replaced would return as a worker, and vouch for its own log.
    coordinatorReplacer.step(!refusedNodes.awaitsAWitness());
    refusedNodes.step();
  }

  /**
   * A leader that has itself just started waits for the others, which are probably starting too.
   * Evicting them one by one would give their partitions to nodes that hold none of the files.
   */
  private void startFirstEpoch(List<FailureDetector.Failure> losses) {
    if (workingState.millis() < awaitMembersUntilMillis
        && state.view().liveIds().stream()
            .anyMatch(node -> detector.isSuspected(node) && !joinRequests.isWaiting(node))) {
      return;
    }
    if (state.epoch().number() > 0) {
      fault("leader " + predecessor + " was replaced", takeoverFaultMillis);
    }
    List<NodeIdentity> joiners = new ArrayList<>(takeJoiners());
    boolean restarted = !isMember(context.self());
    if (restarted) {
      joiners.add(context.self());
    }
    ClusterView before = state.view();
    change(losses, joiners);
    if (before.live().stream().map(Member::identity).noneMatch(this::isKnownToRun)) {
      refusedNodes.requireAWitness(before);
    }
    workingState.skipOutage(predecessor);
    if (restarted && !context.consensus().isPrivate()) {
      listening.begin(workingState.millis());
    } else {
      listening.skip();
    }
    awaitingMembers = false;
  }

  private void relieveSickNodes() {
    List<String> causes = sickNodes.step();
    causes.forEach(cause -> fault(cause, workingState.millis()));
    if (!causes.isEmpty()) {
      workingState.put(state.epoch().next());
    }
  }

  private List<NodeIdentity> takeJoiners() {
    return admission.withoutCopies(joinRequests.takeReady(workingState.millis()));
  }

  private void change(List<FailureDetector.Failure> losses, List<NodeIdentity> joiners) {
    ClusterView before = state.view();
    Set<NodeId> restarted = new TreeSet<>();
    for (NodeIdentity joiner : joiners) {
      if (before.isLive(joiner.id())) {
        restarted.add(joiner.id());
        long heardMillis = workingState.millis() - detector.silence(joiner.id()) / 1_000_000;
        fault(
            "node " + joiner.id() + " restarted",
            awaitingMembers ? takeoverFaultMillis : heardMillis);
      }
      admit(joiner);
    }
    losses.stream().filter(failure -> !restarted.contains(failure.node())).forEach(this::evict);
    ClusterView after = state.view();
    Epoch next = after.epoch().next();
    boolean redundant = next.redundant() || after.hosts(after.liveIds().stream()) > 1;
    workingState.put(new Epoch(next.number(), next.leader(), next.reportVersion(), redundant));
    rebalancer.membersChanged(restarted, !joiners.isEmpty());
    workingState.logAfterCommit(
        "epoch " + next.number() + " has " + after.live().size() + " nodes");
  }

  /**
   * The queries' budget follows the smallest node, so admitting this one would delete answers. A
   * member that returns with the memory that it had is always let in.
   */
  private boolean isTooSmall(NodeIdentity joiner) {
    long budgetBytes = ClusterView.catalogueBytes(joiner.memoryBytes());
    return budgetBytes < state.view().catalogueBytes()
        && joiner.memoryBytes() < context.self().memoryBytes()
        && !queriesFitIn.test(budgetBytes);
  }

  private void admit(NodeIdentity joiner) {
    Optional<Member> earlier = state.find(Member.class, joiner.id().address());
    if (earlier.map(Member::identity).equals(Optional.of(joiner))) {
      joinRequests
          .briefAbsenceNanos(joiner.id(), workingState.millis())
          .ifPresent(nanos -> detector.evictedWrongly(joiner.id(), nanos));
    }
    workingState.put(
        Member.admitted(joiner)
            .withDraining(earlier.map(Member::draining).orElse(false))
            .withSickness(
                earlier.filter(same -> same.identity().equals(joiner)).flatMap(Member::sickness))
            .withCoordinator(context.consensus().voters().members().contains(joiner.id())));
    workingState.logAfterCommit("node " + joiner.id() + " joined");
    detector.forget(joiner.id());

    replicaTracker.forget(joiner.id());
    admitAtMillis = workingState.millis() + context.timings().admissionNanos() / 1_000_000;
  }

  private void evict(FailureDetector.Failure failure) {
    Member member = state.find(Member.class, failure.node().address()).orElseThrow();
    boolean drained = member.draining() && isNeedless(member);
    workingState.put(drained ? member.asRetired() : member.evicted());
    detector.forget(failure.node());

    replicaTracker.forget(failure.node());
    joinRequests.evicted(failure, member.identity().incarnation(), workingState.millis());
    fault(failure.cause(), workingState.millis() - failure.agoNanos() / 1_000_000);
  }

  /** While any copy is missing, the node's disk may have the last. */
  private boolean isNeedless(Member member) {
    return !state.view().holdsAnyPartition(member.id()) && replicaTracker.incomplete() == 0;
  }

  private void fault(String cause, long atMillis) {
    workingState.logAfterCommit(cause);
    faults.occurred(cause, atMillis);
  }

  /** Being a member is not enough: silent ones may be evicted only in later epochs. */
  private boolean isKnownToRun(NodeIdentity identity) {
    return isMember(identity) && !detector.isSuspected(identity.id());
  }

  private boolean isMember(NodeIdentity identity) {
    return state.view().isLive(identity.id(), identity.incarnation());
  }
}
