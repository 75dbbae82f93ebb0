package org.accrete.control.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;

/**
 * Chooses the nodes that keep the copies beyond a partition's owner and backup. In order of
 * importance, each is in another rack, is on another host, has no more than its share, has the
 * files already, and completes a copyset that is in use.
 */
final class ColdReplicas {
  /** The loss that one more copy on some node would protect against, least first. */
  private enum Gain {
    NONE,
    HOST,
    RACK
  }

  private static final class Holder {
    final NodeId id;
    final String host;
    final String domain;
    final int weight;

    /** 0 for a node that is to get none. */
    double share;

    int held;

    Holder(Member member) {
      id = member.id();
      host = member.host();
      domain = member.failureDomain();
      weight = member.identity().workers();
    }

    boolean hasRoom() {
      return held < share - ReplicaCounts.ROUNDING_ERROR;
    }
  }

  private final Map<NodeId, Holder> live = new HashMap<>();
  private final Copysets copysets = new Copysets();
  private final List<Holder> candidates;
  private final Map<String, List<Holder>> candidatesByHost;
  private final Set<String> candidateDomains;
  private final int copies;

  /** A node may hold {@code slack} times its even share of so many partitions' cold replicas. */
  ColdReplicas(List<Member> members, List<Member> willing, int partitions, double slack) {
    members.forEach(member -> live.put(member.id(), new Holder(member)));
    candidates = willing.stream().map(member -> holder(member.id())).toList();
    candidatesByHost = candidates.stream().collect(Collectors.groupingBy(node -> node.host));
    candidateDomains = candidates.stream().map(node -> node.domain).collect(Collectors.toSet());
    copies = ClusterView.wantedCopies(members);
    int weight = candidates.stream().mapToInt(node -> node.weight).sum();
    candidates.forEach(
        node -> node.share = slack * partitions * (copies - 2) * node.weight / weight);
  }

  /** The willing nodes on the hosts that share a copyset with this one. */
  List<NodeId> partners(String host) {
    return around(Set.of(host)).stream().map(node -> node.id).toList();
  }

  /** Counts the cold replicas that a partition has already. */
  void count(ReplicaSet replicaSet) {
    replicaSet.cold().forEach(node -> holder(node).held++);
    new Spread(replicaSet).noteCopyset();
  }

  /** The node has become a partition's backup, and is no longer its cold replica. */
  void promoted(NodeId node) {
    holder(node).held--;
  }

  /** Adds those of a partition's earlier holders that are as good as any other node. */
  ReplicaSet keep(ReplicaSet replicaSet, List<NodeId> earlier) {
    Spread spread = new Spread(replicaSet);
    earlier.stream()
        .filter(live::containsKey)
        .map(this::holder)
        .forEach(node -> {
          if (spread.isAmongTheBest(node)) {
            spread.addCold(node);
          }
        });
    return replicaSet.withCold(spread.cold);
  }

  /** Adds cold replicas for as long as they protect against more. */
  ReplicaSet fill(ReplicaSet replicaSet, List<NodeId> earlier) {
    Spread spread = new Spread(replicaSet);
    Optional<Holder> next = choose(spread, earlier);
    while (next.isPresent()) {
      spread.addCold(next.get());
      next = choose(spread, earlier);
    }
    spread.noteCopyset();
    return replicaSet.withCold(spread.cold);
  }

  private Optional<Holder> choose(Spread spread, List<NodeId> earlier) {
    if (spread.bestGain() == Gain.NONE) {
      return Optional.empty();
    }
    Comparator<Holder> least = Comparator.comparingDouble(node -> (node.held + 0.5) / node.weight);
    return earlier.stream()
        .filter(live::containsKey)
        .map(this::holder)
        .filter(spread::isAmongTheBest)
        .findFirst()
        .or(() -> around(spread.hosts).stream().filter(spread::isAmongTheBest).min(least))
        .or(() -> candidates.stream().filter(spread::isAmongTheBest).min(least))
        .or(() ->
            candidates.stream()
                .filter(node -> spread.gain(node) != Gain.NONE)
                .max(
                    Comparator.comparing(spread::gain)
                        .thenComparing(node -> earlier.contains(node.id))
                        .thenComparing(least.reversed())));
  }

  private List<Holder> around(Set<String> hosts) {
    List<Holder> nodes = new ArrayList<>();
    copysets
        .around(hosts)
        .forEach(host -> nodes.addAll(candidatesByHost.getOrDefault(host, List.of())));
    return nodes;
  }

  private Holder holder(NodeId node) {
    return Objects.requireNonNull(live.get(node));
  }

  /** Where one partition's copies are so far. */
  private final class Spread {
    final Set<String> hosts = new HashSet<>();
    final Set<String> domains = new HashSet<>();
    final List<NodeId> cold;

    Spread(ReplicaSet replicaSet) {
      replicaSet.allHolders().forEach(node -> add(holder(node)));
      cold = new ArrayList<>(replicaSet.cold());
    }

    void addCold(Holder node) {
      add(node);
      cold.add(node.id);
      node.held++;
    }

    boolean isAmongTheBest(Holder node) {
      return node.hasRoom() && gain(node) != Gain.NONE && gain(node) == bestGain();
    }

    Gain gain(Holder node) {
      if (hosts.contains(node.host)) {
        return Gain.NONE;
      }
      return domains.size() < copies && !domains.contains(node.domain) ? Gain.RACK : ofAHost();
    }

    /** No candidate gains more. */
    Gain bestGain() {
      return domains.size() < copies && !domains.containsAll(candidateDomains)
          ? Gain.RACK
          : ofAHost();
    }

    void noteCopyset() {
      if (hosts.size() == copies) {
        copysets.add(hosts);
      }
    }

    private Gain ofAHost() {
      return hosts.size() < copies ? Gain.HOST : Gain.NONE;
    }

    private void add(Holder node) {
      hosts.add(node.host);
      domains.add(node.domain);
    }
  }
}
