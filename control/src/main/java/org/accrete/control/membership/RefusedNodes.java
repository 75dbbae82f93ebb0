package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.HistoryConflict;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/**
 * The nodes that this leader keeps out, mostly because their folders are not of its history.
 *
 * <p>The wrong folders may be the coordinators'. Their answers would then be out of date, and the
 * loads that they acknowledged would vanish when the right folders return. So while there is a
 * {@link HistoryConflict} that the operator has not waived, no client is served.
 */
final class RefusedNodes {
  /** A refused node goes on asking. One that has not for this long has been stopped. */
  private static final int TIMEOUTS_REMEMBERED = 2;

  private static final int MOST_WARNINGS = 3;

  private record Refused(String reason, long heardAtMillis) {}

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Map<NodeId, Refused> refused = new TreeMap<>();
  private long probeAtMillis;
  private boolean heardAWitness;

  RefusedNodes(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
  }

  /**
   * Whether the node must stay out. It is told why only once a quorum confirms this leader, since
   * to a deposed one every node looks as if it were ahead of the log.
   */
  boolean refuses(NodeId node, ControlMessage.ProbeReply reply) {
    HistoryPosition position = reply.position();
    if (isWitness(node, position)) {
      hearWitness(reply);
    }
    Optional<HistoryConflict> known =
        conflictWith(node).filter(each -> !each.isSilence() && each.position().equals(position));
    if (known.isEmpty() && workingState.state().history().hasForgotten(position)) {
      refuse(
          node,
          ("node %s stays out of the cluster: it has been away for so many elections that its"
                  + " folder cannot be checked. Nothing was deleted; see 'A wrong folder' in"
                  + " docs/operations/repair.md")
              .formatted(node));
      return true;
    }
    if (known.isEmpty() && workingState.state().history().includes(position)) {
      refused.remove(node);
      conflictWith(node).filter(each -> !each.isSilence()).ifPresent(workingState::remove);
      return false;
    }
    boolean namesASilence = conflictWith(node).filter(HistoryConflict::isSilence).isPresent();
    if (known.isEmpty() && !namesASilence && mayBeRight(node, reply)) {
      workingState.put(new HistoryConflict(node, position, false, 0));
    }
    refuse(node, workingState.state().history().describeMismatch(node, position));
    return true;
  }

  /**
   * Takes the view from before a term's first epoch, none of whose processes is known to be
   * running. The coordinators' machines may have been restored whole, and only a worker could tell.
   * So one must be heard, unless the loss of one host explains their silence.
   */
  void requireAWitness(ClusterView before) {
    List<NodeId> workers =
        before.live().stream()
            .filter(m -> !m.coordinator() && !m.draining())
            .map(Member::id)
            .toList();
    if (!heardAWitness && before.hosts(workers.stream()) > 1 && !awaitsAWitness()) {
      long since = workingState.state().history().terms().getLast().firstVersion();
      workers.stream()
          .filter(worker -> conflictWith(worker).isEmpty())
          .findFirst()
          .ifPresent(worker ->
              workingState.put(new HistoryConflict(worker, HistoryPosition.NONE, false, since)));
    }
  }

  boolean awaitsAWitness() {
    return unwaived().anyMatch(HistoryConflict::isSilence);
  }

  /** Going on from an old log would bring back revoked tokens, so that takes a new identity. */
  void waive(NodeId node, boolean waived) {
    conflictWith(node)
        .ifPresent(conflict -> {
          if (waived && isOfThisCluster(conflict)) {
            throw Refusal.failed(describe(conflict));
          } else if (waived && conflict.isSilence()) {
            workingState.remove(conflict);
          } else {
            workingState.put(
                new HistoryConflict(node, conflict.position(), waived, conflict.sinceVersion()));
          }
        });
  }

  /** Tells the node and the operator why it stays out. */
  void refuse(NodeId node, String reason) {
    if (!isRecentlyRefused(node)) {
      workingState.logAfterCommit(reason);
    }
    refused.put(node, new Refused(reason, workingState.millis()));
    workingState.afterCommit(
        () -> context.sender().send(node, new ControlMessage.JoinRefused(reason)));
  }

  /**
   * Another leader has refused this one, so one of them is on an old folder. Each must see the
   * other's position, or the one that nobody asks to join would go on serving.
   */
  void refusedBy(NodeId leader) {
    if (!isRecentlyRefused(leader)) {
      context.sender().send(leader, new ControlMessage.Probe());
    }
  }

  /** Why no client may be served, if that is so. */
  Optional<String> reasonNotToServe() {
    return unwaived().findFirst().map(this::describe).or(this::reasonNotToServeFromOneHost);
  }

  private Optional<String> reasonNotToServeFromOneHost() {
    Catalogue state = workingState.state();
    boolean alone =
        state.view().coordinators().stream()
            .map(state::hostOf)
            .allMatch(context.self().host()::equals);
    return alone ? context.folder().reasonToDistrustOneHost() : Optional.empty();
  }

  /** Asks again, in case the evidence was a late reply from a process that has been replaced. */
  void step() {
    if (workingState.millis() >= probeAtMillis) {
      probeAtMillis = workingState.millis() + context.timings().silenceNanos() / 1_000_000;
      unwaived().forEach(each -> context.sender().send(each.node(), new ControlMessage.Probe()));
    }
  }

  List<String> warnings() {
    refused.values().removeIf(node -> !isRecent(node));
    Map<NodeId, String> reasons = new TreeMap<>();
    refused.forEach((node, each) -> reasons.put(node, each.reason));
    unwaived().forEach(conflict -> reasons.put(conflict.node(), describe(conflict)));
    List<String> warnings = new ArrayList<>();
    reasons.values().stream().limit(MOST_WARNINGS).forEach(warnings::add);
    if (reasons.size() > MOST_WARNINGS) {
      warnings.add(reasons.size() + " nodes in all stay out");
    }
    reasonNotToServeFromOneHost().ifPresent(warnings::add);
    return warnings;
  }

  /**
   * A node of this cluster that has seen more than the log is always right. One of another cluster
   * must not stop a cluster that has data, unless that may have taken its coordinators' place.
   */
  private boolean mayBeRight(NodeId node, ControlMessage.ProbeReply reply) {
    Catalogue state = workingState.state();
    boolean knewTheseAddresses =
        !Collections.disjoint(reply.coordinators(), context.consensus().voters().members());
    return reply.position().cluster() == state.history().cluster()
        || state.count(DatasetEntry.class) == 0
        || (knewTheseAddresses && state.find(Member.class, node.address()).isEmpty());
  }

  Optional<HistoryConflict> conflictWith(NodeId node) {
    return workingState.state().find(HistoryConflict.class, node.address());
  }

  private Stream<HistoryConflict> unwaived() {
    return workingState.state().all(HistoryConflict.class).stream().filter(each -> !each.waived());
  }

  /** A worker with a folder of this cluster, perhaps at a new address. */
  private boolean isWitness(NodeId node, HistoryPosition position) {
    Catalogue state = workingState.state();
    return position.cluster() == state.history().cluster()
        && state.find(Member.class, node.address()).filter(Member::coordinator).isEmpty();
  }

  /** A worker that has all that it knows from the restarted coordinators cannot vouch for them. */
  private void hearWitness(ControlMessage.ProbeReply reply) {
    heardAWitness = true;
    boolean objects = !workingState.state().history().includes(reply.position());
    unwaived()
        .filter(each -> each.isSilence() && (objects || each.beganAfter(reply.firstVersion())))
        .toList()
        .forEach(workingState::remove);
  }

  private String describe(HistoryConflict conflict) {
    if (conflict.isSilence()) {
      return ("no worker has returned with its folder since the coordinators restarted, so nothing"
              + " shows that their folders are the latest. No client is served until one is"
              + " started, or the operator goes on without them with `accrete cluster drain"
              + " %s`")
          .formatted(conflict.node());
    }
    return workingState.state().history().describeMismatch(conflict.node(), conflict.position())
        + ". No client is served until the wrong folders are replaced, or the operator gives up"
        + " what that node has seen with `accrete "
        + (isOfThisCluster(conflict) ? "recover`" : "cluster drain " + conflict.node() + "`");
  }

  private boolean isOfThisCluster(HistoryConflict conflict) {
    return conflict.position().cluster() == workingState.state().history().cluster();
  }

  private boolean isRecentlyRefused(NodeId node) {
    return refused.containsKey(node) && isRecent(refused.get(node));
  }

  private boolean isRecent(Refused node) {
    HeartbeatSettings timings = context.timings();
    long nanos = TIMEOUTS_REMEMBERED * (timings.silenceNanos() + timings.joinRequestNanos());
    return workingState.millis() - node.heardAtMillis < nanos / 1_000_000;
  }
}
