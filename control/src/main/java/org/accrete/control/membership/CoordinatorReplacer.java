package org.accrete.control.membership;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.control.leadership.LeaderContext;
import org.accrete.control.leadership.WorkingState;
import org.accrete.control.message.ControlMessage;
import org.accrete.control.placement.CoordinatorSpread;
import org.accrete.control.placement.CoordinatorSpread.Crowding;
import org.accrete.control.port.Consensus;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/**
 * Keeps as many voting coordinators as {@link CoordinatorSpread} wants, on as many hosts and racks
 * as there are. A worker takes the place of one that stays away, stays sick, or is being drained.
 * Consensus makes each change safely whatever is asked of it; this class only chooses.
 *
 * <p>A replacement costs one copy of the log, and the old coordinator can return as a worker. So
 * there is no need to be sure that it is gone for good.
 */
final class CoordinatorReplacer {
  /** Long enough for a restart, in failure timeouts: about ten seconds. */
  private static final int TIMEOUTS_BEFORE_REPLACEMENT = 7;

  /** A sick coordinator's vote may be useless, but most sicknesses pass sooner than this. */
  private static final long SICK_MILLIS_BEFORE_REPLACEMENT = 60_000;

  private final LeaderContext context;
  private final WorkingState workingState;
  private final Catalogue state;
  private final SickNodes sickNodes;
  private final Map<NodeId, Long> absentSinceMillis = new HashMap<>();
  private final Map<NodeId, Integer> attempts = new HashMap<>();
  private List<NodeId> published = List.of();
  private long lookAtMillis;
  private long replaceAtMillis;
  private int referrals;

  CoordinatorReplacer(LeaderContext context, WorkingState workingState, SickNodes sickNodes) {
    this.sickNodes = sickNodes;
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
        && (toReplace(voters, longAbsent).stream().anyMatch(leaving -> release(leaving, voters))
            || (absent(voters).isEmpty()
                && (replaceSick(voters) || improve(voters.members(), longAbsent))))) {
      replaceAtMillis = now + context.timings().silenceNanos() / 1_000_000;
    }
  }

  /** Refuses a drain after which some coordinator that is being drained could not be replaced. */
  void requireCanSpare(NodeId node) {
    if (context.consensus().isSuccessor(node)) {
      throw Refusal.unavailable(node + " is just becoming a coordinator; try again");
    }
    List<NodeId> members = new ArrayList<>(context.consensus().voters().members());
    if (members.contains(node) && members.size() < CoordinatorSpread.FEW) {
      throw Refusal.failed(
          "%s must keep running: it is a coordinator, and only a cluster with three or more can replace one"
              .formatted(node));
    }
    for (NodeId leaving : List.copyOf(members)) {
      if (leaving.equals(node) || isDraining(leaving)) {
        Optional<NodeId> successor =
            successors(leaving, members)
                .map(Member::id)
                .filter(other -> !other.equals(node))
                .findFirst();
        if (successor.isEmpty() && !canDoWithout(leaving, members)) {
          throw Refusal.failed(
              "draining %s would leave no worker to replace the coordinator %s; add a node on another host first"
                  .formatted(node, leaving));
        }
        members.remove(leaving);
        successor.ifPresent(members::add);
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
                        : canDoWithout(node, voters.members())
                            ? "the others will do without it unless it returns"
                            : "start it, or add a node on another host to replace it"));
      } else if (isDraining(node)
          && successor(node, voters).isEmpty()
          && !canDoWithout(node, voters.members())) {
        warnings.add(
            "coordinator %s is being drained, but must keep running; add a node on another host to replace it"
                .formatted(node));
      }
    }
    return warnings;
  }

  /** How many coordinators there should be, which is more than there are while they grow. */
  int wanted(List<NodeId> members) {
    List<Member> able =
        eligible()
            .filter(node -> node.sickness().isEmpty() || members.contains(node.id()))
            .toList();
    return context.consensus().isResizable()
        ? Math.max(members.size(), CoordinatorSpread.wantedAmong(able))
        : members.size();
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

  /**
   * A sick coordinator keeps its vote unless a healthy worker is free. If that worker would give a
   * rack the majority, the others do without the vote.
   */
  private boolean replaceSick(Consensus.Voters voters) {
    return voters.members().size() >= CoordinatorSpread.FEW
        && voters.members().stream()
            .filter(this::isLongSick)
            .filter(node -> successorsInAnyRack(node, voters.members()).findAny().isPresent())
            .anyMatch(node -> release(node, voters));
  }

  private boolean isLongSick(NodeId node) {
    return sickNodes.sickMillis(node) >= SICK_MILLIS_BEFORE_REPLACEMENT;
  }

  private boolean isDraining(NodeId node) {
    return state.find(Member.class, node.address()).filter(Member::draining).isPresent();
  }

  /** Replaces a coordinator, or if no worker can take its place, does without it. */
  private boolean release(NodeId leaving, Consensus.Voters voters) {
    return successor(leaving, voters)
        .map(successor -> replace(leaving, successor))
        .orElseGet(() -> canDoWithout(leaving, voters.members()) && remove(leaving));
  }

  /** With every coordinator well: adds one, moves one to where it is less crowded, or drops one. */
  private boolean improve(List<NodeId> members, List<NodeId> longAbsent) {
    if (members.size() < wanted(members)) {
      List<Member> others = described(members);
      return candidates(members, others, crowding -> crowding.host() == 0)
          .filter(node -> !CoordinatorSpread.overfillsRack(node, others))
          .findFirst()
          .filter(node -> add(node.id()))
          .isPresent();
    }
    List<NodeId> mostCrowdedFirst =
        members.stream()
            .filter(node -> !node.equals(context.self().id()))
            .sorted(Comparator.comparing((NodeId node) -> crowding(node, members)).reversed())
            .toList();
    // A host that is only restarting still counts, so that it does not cost two coordinators.
    List<Member> expected =
        state.members().stream()
            .filter(node -> !node.draining() && !longAbsent.contains(node.id()))
            .filter(node -> members.contains(node.id()) || !isLongSick(node.id()))
            .toList();
    return mostCrowdedFirst.stream().anyMatch(node -> moveApart(node, members))
        || (members.size() > CoordinatorSpread.FEW
            && members.size() > CoordinatorSpread.wantedAmong(expected)
            && mostCrowdedFirst.stream()
                .limit(1)
                .anyMatch(node -> canDoWithout(node, members) && remove(node)));
  }

  private boolean moveApart(NodeId node, List<NodeId> members) {
    Crowding now = crowding(node, members);
    return !now.equals(Crowding.NONE)
        && candidates(members, without(node, members), crowding -> crowding.compareTo(now) < 0)
            .findFirst()
            .filter(successor -> replace(node, successor.id()))
            .isPresent();
  }

  private boolean canDoWithout(NodeId node, List<NodeId> members) {
    return context.consensus().isResizable()
        && without(node, members).stream().map(Member::host).distinct().count()
            >= CoordinatorSpread.FEW;
  }

  private boolean add(NodeId node) {
    boolean begun = context.consensus().add(node);
    attempts.merge(node, begun ? 1 : 0, Integer::sum);
    return logIf(begun, "adding the coordinator " + node);
  }

  private boolean remove(NodeId node) {
    return logIf(context.consensus().remove(node), "removing the coordinator " + node);
  }

  private boolean replace(NodeId leaving, NodeId successor) {
    boolean begun = context.consensus().replace(leaving, successor);
    attempts.merge(successor, begun ? 1 : 0, Integer::sum);
    return logIf(begun, "replacing coordinator " + leaving + " by " + successor);
  }

  private boolean logIf(boolean begun, String news) {
    if (begun) {
      workingState.logAfterCommit(news);
    }
    return begun;
  }

  private Optional<NodeId> successor(NodeId lost, Consensus.Voters voters) {
    return successors(lost, voters.members()).map(Member::id).findFirst();
  }

  /** Never a worker that would give a rack the majority, where fewer coordinators would not. */
  private Stream<Member> successors(NodeId lost, List<NodeId> members) {
    List<Member> staying = without(lost, members);
    boolean mayShrink = canDoWithout(lost, members);
    return successorsInAnyRack(lost, members)
        .filter(node -> !mayShrink || !CoordinatorSpread.overfillsRack(node, staying));
  }

  /** Never a worker that would put more coordinators on a host than the lost one's had. */
  private Stream<Member> successorsInAnyRack(NodeId lost, List<NodeId> members) {
    long most = crowding(lost, members).host();
    return candidates(members, without(lost, members), crowding -> crowding.host() <= most);
  }

  /**
   * The workers that may join those who stay, the least crowded first. One that was tried in vain
   * goes to the back, and one on the host of a coordinator that leaves goes behind its equals.
   */
  private Stream<Member> candidates(
      List<NodeId> members, List<Member> staying, Predicate<Crowding> acceptable) {
    List<String> hosts = members.stream().map(state::hostOf).toList();
    return eligible()
        .filter(node -> node.sickness().isEmpty())
        .filter(node -> !members.contains(node.id()) && acceptable.test(Crowding.of(node, staying)))
        .sorted(
            Comparator.comparing((Member node) -> attempts.getOrDefault(node.id(), 0))
                .thenComparing(node -> Crowding.of(node, staying))
                .thenComparing(node -> hosts.contains(node.host())));
  }

  private Stream<Member> eligible() {
    return state.view().live().stream().filter(node -> !node.draining());
  }

  private Crowding crowding(NodeId node, List<NodeId> members) {
    return state
        .find(Member.class, node.address())
        .map(member -> Crowding.of(member, without(node, members)))
        .orElse(Crowding.NONE);
  }

  private List<Member> without(NodeId node, List<NodeId> members) {
    return described(members.stream().filter(other -> !other.equals(node)).toList());
  }

  /** Leaves out those that have never joined. */
  private List<Member> described(List<NodeId> nodes) {
    return nodes.stream()
        .flatMap(node -> state.find(Member.class, node.address()).stream())
        .toList();
  }
}
