package org.accrete.control.health;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.HealthMessage.TestRequest;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.core.env.NodeId;

/** One speed test of a node, and perhaps of some healthy peers at the same moment. */
final class TestRound {
  private static final int MOST_PEERS = 3;
  private static final long RESEND_NANOS = 500_000_000;

  /** After this long, peers that have not answered count as having no speed at all. */
  private static final long PEERS_TIMEOUT_NANOS = 3_000_000_000L;

  private final long id;
  private final NodeId subject;
  private final Resource resource;
  private final long startNanos;

  /** For each node that is tested, the other end of its link. */
  private final Map<NodeId, NodeId> partners = new TreeMap<>();

  private final Map<NodeId, TestResult> results = new TreeMap<>();
  private long sendAt;

  /** The subject's link is tested against the first of the peers, and theirs in a ring. */
  TestRound(
      long id,
      NodeId subject,
      Resource resource,
      List<NodeId> peers,
      boolean testsPeers,
      long now) {
    this.id = id;
    this.subject = subject;
    this.resource = resource;
    startNanos = now;
    sendAt = now;
    partners.put(subject, peers.getFirst());
    for (int i = 0; testsPeers && i < peers.size(); i++) {
      partners.put(peers.get(i), peers.get((i + 1) % peers.size()));
    }
  }

  /**
   * Healthy nodes to compare the subject with, each on a host of its own if there are several. None
   * if there are too few: between two nodes, nobody can say whose link is slow.
   *
   * @param first is chosen if it can be
   * @param suspects are chosen last, or the nodes of a sick rack would clear each other
   * @param turn varies the choice
   */
  static List<NodeId> choosePeers(
      ClusterView view,
      Member subject,
      Resource resource,
      Optional<NodeId> first,
      Set<NodeId> suspects,
      long turn) {
    List<Member> candidates = new ArrayList<>(view.live());
    Collections.rotate(candidates, Math.floorMod(turn * MOST_PEERS, candidates.size()));
    candidates.sort(Comparator.comparing(node -> suspects.contains(node.id())));
    first.flatMap(view::findLive).ifPresent(candidates::addFirst);
    boolean oneHost = view.hosts(view.liveIds().stream()) == 1;
    Function<Member, String> place = node -> oneHost ? node.id().address() : node.host();
    Set<String> taken = new HashSet<>(Set.of(place.apply(subject)));
    List<NodeId> peers = new ArrayList<>();
    for (Member node : candidates) {
      if (peers.size() < MOST_PEERS && node.sickness().isEmpty() && taken.add(place.apply(node))) {
        peers.add(node.id());
      }
    }
    return resource == Resource.LINK && peers.size() < 2 ? List.of() : peers;
  }

  /** The other end of the subject's link. */
  NodeId partner() {
    return Objects.requireNonNull(partners.get(subject));
  }

  void add(NodeId from, TestResult result) {
    if (result.test() == id) {
      results.put(from, result);
    }
  }

  /** Asks those that have yet to answer, and gives the subject's result once the round is over. */
  Optional<TestResult> advance(ControlSender sender, long now) {
    if (results.containsKey(subject)
        && (results.size() == partners.size() || now - startNanos > PEERS_TIMEOUT_NANOS)) {
      return Optional.of(results.get(subject));
    }
    if (now >= sendAt) {
      sendAt = now + RESEND_NANOS;
      partners.forEach((node, partner) -> {
        if (!results.containsKey(node)) {
          sender.send(node, new TestRequest(id, resource, partner));
        }
      });
    }
    return Optional.empty();
  }

  /**
   * The rate that most of the peers reached, if they were tested. A link whose other end did not
   * answer has nothing to live up to.
   */
  Optional<Double> rateOfPeers() {
    if (resource == Resource.LINK && partners.size() > 1 && !results.containsKey(partner())) {
      return Optional.of(0.0);
    }
    List<Double> rates = ratesOfPeers();
    return rates.isEmpty() ? Optional.empty() : Optional.of(rates.get((rates.size() - 1) / 2));
  }

  Optional<Double> rateOfSlowestPeer() {
    return ratesOfPeers().stream().findFirst();
  }

  /** The slowest first. */
  private List<Double> ratesOfPeers() {
    return partners.keySet().stream()
        .filter(node -> !node.equals(subject))
        .map(node -> Optional.ofNullable(results.get(node)).map(TestResult::rate).orElse(0.0))
        .sorted()
        .toList();
  }
}
