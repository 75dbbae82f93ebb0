package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.accrete.control.api.Sickness;
import org.accrete.control.health.FailSlowDetector;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.ReplicaTracker;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.HealthMessage;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.control.state.ReplicaSet;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;

/**
 * Acts on the verdicts of the {@link FailSlowDetector}. A sick node is relieved of its partitions
 * as if it were lost, if the cluster can spare it, so nothing waits for it as an owner or a backup.
 * But it stays a member: it keeps its vote, and each of its files until the new holders have it.
 */
final class SickNodes implements FailSlowDetector.Listener {
  /** A stage that is older than this is not begun again for want of a checkpoint, at first. */
  private static final long DEAR_STAGE_MILLIS = 30_000;

  /** Its checkpoints are waited for until they have taken one part in this many of its age. */
  private static final int AGE_PER_WAIT = 4;

  /** A mild sickness usually ends sooner, and {@link BacklogMoves} take some work meanwhile. */
  private static final long MILD_NANOS = 45_000_000_000L;

  private static final long ASKING_MILLIS = 10_000;
  private static final long GONE_MILLIS = 120_000;

  /** A run of requests to join, with no pause in it. */
  private record Asking(long sinceMillis, long lastMillis) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final ReplicaTracker replicaTracker;
  private final Rebalancer rebalancer;
  private final TakeoverEstimate takeovers;
  private final FailSlowDetector detector;
  private final Map<NodeId, Long> sickSinceMillis = new HashMap<>();
  private final Map<NodeId, Asking> asking = new HashMap<>();
  private long lookAtMillis;
  private long handOverAtMillis;
  private int handovers;

  SickNodes(
      LeaderContext context,
      WorkingState workingState,
      ReplicaTracker replicaTracker,
      Rebalancer rebalancer,
      TakeoverEstimate takeovers) {
    this.takeovers = takeovers;
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
    this.replicaTracker = replicaTracker;
    this.rebalancer = rebalancer;
    detector =
        new FailSlowDetector(
            state::view,
            context.timings(),
            context.scheduler(),
            context.sender(),
            state.epoch().number() << Integer.SIZE,
            this::anyStageRecovers,
            this);
  }

  void handle(NodeId from, HealthMessage message) {
    detector.handle(from, message);
  }

  /**
   * Whether a process that asks to join must wait. One that was sick when it fell silent would
   * probably cost two more epochs at its next pause. So it first has to keep asking for a while,
   * unless it is needed.
   */
  boolean keepsOut(NodeIdentity process) {
    NodeId node = process.id();
    if (state
        .find(Member.class, node.address())
        .filter(member -> member.isRelieved() && member.identity().equals(process))
        .isEmpty()) {
      return false;
    }
    long now = workingState.millis();
    long pauseMillis =
        (context.timings().silenceNanos() / 2 + context.timings().joinRequestNanos()) / 1_000_000;
    Asking spell =
        asking.merge(
            node,
            new Asking(now, now),
            (last, next) ->
                now - last.lastMillis() > pauseMillis ? next : new Asking(last.sinceMillis(), now));
    return now - spell.sinceMillis() < ASKING_MILLIS
        && replicaTracker.unavailable().isEmpty()
        && rebalancer.canDoWithout(node);
  }

  /**
   * Takes an evicted process at its word that it keeps pausing, and says whether it stays out. It
   * would otherwise be given partitions in the moment before its first test.
   */
  boolean keepOutForPausing(NodeId node, long incarnation) {
    Member member = state.find(Member.class, node.address()).orElse(null);
    if (member == null || member.identity().incarnation() != incarnation) {
      return false;
    }
    if (!member.isRelieved() && rebalancer.canDoWithout(node)) {
      Sickness sickness = new Sickness(Sickness.Resource.PROCESSOR, Sickness.KEEPS_PAUSING, true);
      workingState.put(member.withSickness(Optional.of(sickness)));
      workingState.logAfterCommit("node " + node + " is sick: " + sickness.reason());
    }
    asking.remove(node);
    return keepsOut(member.identity());
  }

  /** For the operator. A node that is down counts as sick only while it keeps asking to join. */
  Optional<Sickness> sicknessOf(Member member) {
    Asking spell = asking.get(member.id());
    boolean asks = spell != null && workingState.millis() - spell.lastMillis() < GONE_MILLIS;
    return member.sickness().filter(_ -> member.live() || asks);
  }

  /** For how long this leader has known the node to be sick; 0 if it is not. */
  long sickMillis(NodeId node) {
    return workingState.millis() - sickSinceMillis.getOrDefault(node, workingState.millis());
  }

  /** Says why, for each node that has just given up partitions. That needs an epoch. */
  List<String> step() {
    detector.step();
    long now = workingState.millis();
    if (now < lookAtMillis) {
      return List.of();
    }
    lookAtMillis = now + context.timings().heartbeatNanos() / 1_000_000;
    List<Member> sick = state.view().sick();
    sickSinceMillis.keySet().retainAll(sick.stream().map(Member::id).toList());
    handOverIfSick(now);
    List<String> causes = new ArrayList<>();
    for (Member member : sick) {
      Sickness sickness = member.sickness().orElseThrow();
      sickSinceMillis.putIfAbsent(member.id(), now);
      if (sickness.relieved() && !rebalancer.canDoWithout(member.id())) {
        workingState.put(member.withSickness(Optional.of(sickness.withRelieved(false))));
        workingState.logAfterCommit("node " + member.id() + " is sick, but is needed again");
        rebalancer.eligibleChanged(true);
      } else if (!sickness.relieved()
          && !detector.isRecovering(member.id())
          && !awaitsHostmates(member)
          && hasOutlastedItsTakeover(member.id(), sickness)
          && !mayPass(member)
          && rebalancer.canDoWithout(member.id())
          && areBackupsReady(member.id())) {
        workingState.put(member.withSickness(Optional.of(sickness.withRelieved(true))));
        if (ownsAny(member)) {
          causes.add("node " + member.id() + " gave up its partitions: " + sickness.reason());
        } else {
          rebalancer.eligibleChanged(false);
        }
      }
    }
    if (!causes.isEmpty()) {
      rebalancer.membersChanged(Set.of(), false);
    }
    return causes;
  }

  @Override
  public void fellSick(Member member, Sickness.Resource resource, String reason) {
    workingState.put(member.withSickness(Optional.of(new Sickness(resource, reason, false))));
    workingState.put(state.epoch().nextReportVersion()); // It becomes a leaf of the tree.
    workingState.logAfterCommit("node " + member.id() + " is sick: " + reason);
    lookAtMillis = 0;
    if (member.id().equals(context.self().id())) {
      // The next leader should find the verdict in the log, but this disk may never commit it.
      handOverAtMillis = workingState.millis() + context.timings().suspicionNanos() / 1_000_000;
      workingState.afterCommit(() -> handOverAtMillis = 0);
    }
  }

  @Override
  public void recovered(Member member) {
    workingState.put(member.withSickness(Optional.empty()));
    workingState.logAfterCommit("node " + member.id() + " is well again");
    if (member.isRelieved() || !ownsAny(member)) {
      rebalancer.eligibleChanged(true);
    } else {
      workingState.put(state.epoch().nextReportVersion());
    }
  }

  private boolean ownsAny(Member member) {
    return state.view().placement().stream().anyMatch(each -> each.owner().equals(member.id()));
  }

  private boolean anyStageRecovers() {
    return state.all(RunningStage.class).stream()
        .anyMatch(stage ->
            !stage.suspended()
                && !stage.plan().runsAsTasks()
                && stage.rewinds().getLast().epoch() < state.epoch().number());
  }

  private void handOverIfSick(long now) {
    if (now >= handOverAtMillis
        && !state.view().isWell(context.self().id())
        && state.view().findLive(context.self().id()).filter(this::mayPass).isEmpty()) {
      handOverAtMillis = now + context.timings().silenceNanos() / 1_000_000;
      List<NodeId> fit =
          context.consensus().voters().voting().stream()
              .filter(state.view()::isWell)
              .sorted()
              .toList();
      if (!fit.isEmpty()) {
        context.consensus().handOver(fit.get(handovers++ % fit.size()));
      }
    }
  }

  /** Whether its processors are slow as a rented machine's often are, for a while. */
  private boolean mayPass(Member member) {
    return member
            .sickness()
            .filter(sickness ->
                sickness.resource() == Sickness.Resource.PROCESSOR
                    && !sickness.reason().equals(Sickness.KEEPS_PAUSING))
            .isPresent()
        // A test competes with the node's backlog, and so exaggerates.
        && (detector.isMildlySlow(member.id()) || rebalancer.canSwapsHelp(member.id()))
        && detector.failingNanos(member.id()) < MILD_NANOS;
  }

  /** Processors are often taken for only some seconds, and a takeover would then not pay. */
  private boolean hasOutlastedItsTakeover(NodeId node, Sickness sickness) {
    long failingNanos = detector.failingNanos(node);
    return sickness.resource() != Sickness.Resource.PROCESSOR
        || sickness.reason().equals(Sickness.KEEPS_PAUSING)
        || failingNanos >= takeovers.nanos(node, failingNanos);
  }

  /**
   * The nodes of a sick host should cost one epoch, so they wait a little for each other's tests.
   */
  private boolean awaitsHostmates(Member member) {
    return sickMillis(member.id()) < context.timings().silenceNanos() / 1_000_000
        && state.view().live().stream()
            .anyMatch(other ->
                other.host().equals(member.host())
                    && other.sickness().isEmpty()
                    && detector.isFailing(other.id()));
  }

  /** Just after another fault, a sick owner may have the only state of a long stage. */
  private boolean areBackupsReady(NodeId owner) {
    long leastAgeMillis = Math.max(DEAR_STAGE_MILLIS, AGE_PER_WAIT * sickMillis(owner));
    OptionalLong lastDear =
        state.all(RunningStage.class).stream()
            .filter(stage -> workingState.millis() - stage.startedAtMillis() > leastAgeMillis)
            .mapToLong(RunningStage::id)
            .max();
    return lastDear.isEmpty()
        || state.view().placement().stream()
            .filter(replicas -> replicas.owner().equals(owner))
            .allMatch(replicas -> hasReadyBackup(replicas, lastDear.getAsLong()));
  }

  private boolean hasReadyBackup(ReplicaSet replicas, long lastStage) {
    return replicas.backups().stream()
        .anyMatch(node -> replicaTracker.hasCheckpoints(node, replicas.partition(), lastStage));
  }
}
