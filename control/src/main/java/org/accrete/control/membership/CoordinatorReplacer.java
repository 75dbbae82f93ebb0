package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.port.Consensus;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/**
 * Keeps the number of voting coordinators up, by having a worker take the place of one that stays
 * away, or is being drained. It also adds a third to two. Consensus makes the change safely
 * whatever is asked of it; this class only chooses.
 *
 * <p>A replacement costs one copy of the log, and the old coordinator can return as a worker. So
 * there is no need to be sure that it is gone for good.
 */
final class CoordinatorReplacer {
  /** Long enough for a restart, in failure timeouts: about ten seconds. */
  private static final int TIMEOUTS_BEFORE_REPLACEMENT = 7;

  /** With fewer, those that stay are no majority, and could not finish a replacement. */
  private static final int FEWEST_TO_REPLACE = 3;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final Map<NodeId, Long> absentSinceMillis = new HashMap<>();
  private final Map<NodeId, Integer> attempts = new HashMap<>();
  private List<NodeId> published = List.of();
  private long lookAtMillis;
  private long replaceAtMillis;
  private int referrals;

  CoordinatorReplacer(LeaderContext context, WorkingState workingState) {
    this.context = context;
    this.workingState = workingState;
    this.state = workingState.state();
  }

  void step(boolean mayReplace) {
    Consensus.Voters voters = context.consensus().voters();
    if (!voters.members().equals(published)) {
      publish(voters.members());
    }
    long now = workingState.millis();
    if (now < lookAtMillis) {
      return;
    }
    lookAtMillis = now + context.timings().heartbeatNanos() / 1_000_000;
    List<NodeId> longAbsent = longAbsent(voters, now);
    referOneOf(longAbsent);
    if (mayReplace
        && now >= replaceAtMillis
        && (toReplace(voters, longAbsent).stream().anyMatch(leaving -> replace(leaving, voters))
            || addThird(voters))) {
      replaceAtMillis = now + context.timings().silenceNanos() / 1_000_000;
    }
  }

  /** Refuses a drain after which some coordinator that is being drained could not be replaced. */
  void requireCanSpare(NodeId node) {
    if (context.consensus().isSuccessor(node)) {
      throw Refusal.unavailable(node + " is just becoming a coordinator; try again");
    }
    List<NodeId> members = new ArrayList<>(context.consensus().voters().members());
    if (members.contains(node) && members.size() < FEWEST_TO_REPLACE) {
      throw Refusal.failed(
          "%s must keep running: it is a coordinator, and only a cluster with three or more can replace one"
              .formatted(node));
    }
    for (NodeId leaving : List.copyOf(members)) {
      if (leaving.equals(node) || isDraining(leaving)) {
        NodeId successor =
            successors(leaving, members)
                .filter(other -> !other.equals(node))
                .findFirst()
                .orElseThrow(() ->
                    Refusal.failed(
                        "draining %s would leave no worker to replace the coordinator %s; add a node on another host first"
                            .formatted(node, leaving)));
        members.set(members.indexOf(leaving), successor);
      }
    }
  }

  /** For the operator: each coordinator that cannot vote or leave, and what will be done. */
  List<String> warnings() {
    Consensus.Voters voters = context.consensus().voters();
    List<NodeId> absent = absent(voters);
    List<String> warnings = new ArrayList<>();
    for (NodeId node : voters.members()) {
      if (absent.contains(node)) {
        warnings.add(
            "coordinator %s is not voting; %s"
                .formatted(
                    node,
                    successor(node, voters).isPresent()
                        ? "a worker will replace it unless it returns"
                        : "start it, or add a node on another host to replace it"));
      } else if (isDraining(node) && successor(node, voters).isEmpty()) {
        warnings.add(
            "coordinator %s is being drained, but must keep running; add a node on another host to replace it"
                .formatted(node));
      }
    }
    return warnings;
  }

  List<NodeId> absent(Consensus.Voters voters) {
    return voters.members().stream()
        .filter(node -> !voters.voting().contains(node) || !state.view().isLive(node))
        .toList();
  }

  /** Marks the coordinators in the shared state, from which every node learns them. */
  private void publish(List<NodeId> coordinators) {
    if (coordinators.isEmpty()) {
      return; // Consensus has stopped, and this term is over.
    }
    published = coordinators;
    attempts.clear();
    for (Member member : state.all(Member.class)) {
      boolean coordinator = coordinators.contains(member.id());
      if (member.coordinator() != coordinator) {
        workingState.put(member.withCoordinator(coordinator));
        workingState.put(state.epoch().nextReportVersion());
        workingState.logAfterCommit(
            "node " + member.id() + (coordinator ? " is now" : " is no longer") + " a coordinator");
      }
    }
  }

  /** Members that are down, and coordinators that cannot vote, for longer than a restart takes. */
  private List<NodeId> longAbsent(Consensus.Voters voters, long now) {
    Set<NodeId> absent = new TreeSet<>(absent(voters));
    state.members().stream().filter(m -> !m.live()).forEach(m -> absent.add(m.id()));
    absentSinceMillis.keySet().retainAll(absent);
    long limitMillis = TIMEOUTS_BEFORE_REPLACEMENT * context.timings().silenceNanos() / 1_000_000;
    return absent.stream()
        .filter(node -> now - absentSinceMillis.computeIfAbsent(node, _ -> now) >= limitMillis)
        .toList();
  }

  /** A node that has been away may know only coordinators that are gone, and cannot ask them. */
  private void referOneOf(List<NodeId> absent) {
    if (!absent.isEmpty()) {
      NodeId next = absent.get(Math.floorMod(referrals++, absent.size()));
      context.sender().send(next, new ControlMessage.Referral(published));
    }
  }

  /** The absent come first. One that votes may leave only while the others are a majority. */
  private List<NodeId> toReplace(Consensus.Voters voters, List<NodeId> longAbsent) {
    int voting = voters.members().size() - absent(voters).size();
    boolean canSpareOne = voting - 1 > voters.members().size() / 2;
    return Stream.concat(
            voters.members().stream().filter(longAbsent::contains),
            voters.members().stream()
                .filter(node -> canSpareOne && isDraining(node))
                .sorted(Comparator.comparing(context.self().id()::equals)))
        .toList();
  }

  private boolean isDraining(NodeId node) {
    return state.find(Member.class, node.address()).filter(Member::draining).isPresent();
  }

  /**
   * Gives two coordinators on two hosts a third. Those of one host gain none: back on old or empty
   * disks, that host would elect a leader alone, and serve a rival of the cluster that had left it.
   */
  private boolean addThird(Consensus.Voters voters) {
    List<String> hosts = voters.members().stream().map(this::hostOf).distinct().toList();
    if (voters.members().size() != 2 || hosts.size() != 2 || !absent(voters).isEmpty()) {
      return false;
    }
    Optional<NodeId> third =
        state.view().live().stream()
            .filter(node -> !node.draining() && !hosts.contains(node.host()))
            .map(Member::id)
            .min(Comparator.comparing(node -> attempts.getOrDefault(node, 0)));
    if (third.isPresent() && context.consensus().add(third.get())) {
      attempts.merge(third.get(), 1, Integer::sum);
      workingState.logAfterCommit("adding the coordinator " + third.get());
      return true;
    }
    return false;
  }

  private boolean replace(NodeId lost, Consensus.Voters voters) {
    Optional<NodeId> successor = successor(lost, voters);
    if (successor.isPresent() && context.consensus().replace(lost, successor.get())) {
      attempts.merge(successor.get(), 1, Integer::sum);
      workingState.logAfterCommit("replacing coordinator " + lost + " by " + successor.get());
      return true;
    }
    return false;
  }

  private Optional<NodeId> successor(NodeId lost, Consensus.Voters voters) {
    return successors(lost, voters.members()).findFirst();
  }

  /**
   * First a worker on the host with the fewest other coordinators. It is never one that would put
   * more coordinators on a host than the lost one's had. One that was tried in vain goes to the
   * back.
   */
  private Stream<NodeId> successors(NodeId lost, List<NodeId> members) {
    Map<String, Integer> staying = new HashMap<>();
    members.stream()
        .filter(node -> !node.equals(lost))
        .forEach(node -> staying.merge(hostOf(node), 1, Integer::sum));
    int most = staying.getOrDefault(hostOf(lost), 0);
    return state.view().live().stream()
        .filter(node -> !members.contains(node.id()) && !node.draining())
        .filter(node -> staying.getOrDefault(node.host(), 0) <= most)
        .sorted(
            Comparator.comparing((Member node) -> attempts.getOrDefault(node.id(), 0))
                .thenComparing(node -> staying.getOrDefault(node.host(), 0))
                .thenComparing(node -> node.host().equals(hostOf(lost))))
        .map(Member::id);
  }

  private String hostOf(NodeId node) {
    return state.find(Member.class, node.address()).map(Member::host).orElse(node.address());
  }
}
