package org.accrete.control.health;

import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.control.api.Sickness;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.HealthMessage;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.Member;
import org.accrete.control.state.NodeIdentity;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;

/**
 * Decides which members are sick, and when they are well again. Being wrong costs time and never an
 * answer.
 *
 * <p>Invariant: a node is called sick only after every speed test of a few seconds has found it
 * several times slower than peers that were tested at the same moment. Waiting for a resource only
 * starts the tests. So a hub is not blamed, since a {@link SpeedTest} counts its work; nor is a
 * starved cluster, whose peers are as slow; nor is a pause, which is over by the next test.
 */
public final class FailSlowDetector {
  private static final int SICK_SLOWDOWN = 4;
  private static final int WELL_SLOWDOWN = 2;

  /** Among 200 rented machines, some are up to about this much slower for a while. */
  private static final double GRAVE_SLOWDOWN = 9;

  /**
   * For how many failure timeouts the tests must fail. A node that passes is left alone as long.
   */
  private static final int TIMEOUTS_OF_EVIDENCE = 2;

  /**
   * A link is first tested against the peer that it waits for most, where a backlog is as likely as
   * a fault. So it must then fail this many more tests, against other partners, and beside peers
   * that are all fast.
   */
  private static final int CONFIRMATIONS_OF_A_LINK = 4;

  /** For each resource. Choosing a suspect's peers costs the leader a pass over all members. */
  private static final int MOST_SUSPECTS_AT_ONCE = 25;

  private static final long SECOND = 1_000_000_000;
  private static final long BETWEEN_CHECKUPS_NANOS = 2 * SECOND;

  /** For how long a sick node must pass its tests. Each relapse adds as much again. */
  private static final long PROBATION_NANOS = 10 * SECOND;

  private static final int MOST_RELAPSES = 29;
  private static final long RELAPSE_NANOS = 600 * SECOND;

  /** For how long the peers' rate can clear a node, which spares them another test. */
  private static final long BASELINE_NANOS = 20 * SECOND;

  /** Takes the verdicts, which must show in the view from then on. */
  public interface Listener {
    void fellSick(Member member, Resource resource, String reason);

    void recovered(Member member);
  }

  private record Subject(NodeId node, Resource resource) {}

  private record Baseline(double rate, long atNanos) {}

  private record Complaint(NodeId partner, String reason) {}

  private record Recovery(int relapses, long atNanos) {}

  private final Supplier<ClusterView> view;
  private final HeartbeatSettings timings;
  private final Scheduler clock;
  private final ControlSender sender;
  private final BooleanSupplier anyStageRecovers;
  private final Listener listener;
  private final LinkPartners partners;
  private final long evidenceNanos;
  private final StrainReports strains = new StrainReports();
  private final SlowPairs pairs = new SlowPairs();
  private final Map<Resource, Set<NodeId>> suspects = new EnumMap<>(Resource.class);
  private final Map<Subject, Inquiry> inquiries = new LinkedHashMap<>();
  private final Map<Subject, Long> clearedAt = new HashMap<>();
  private final Map<Resource, Baseline> baselines = new EnumMap<>(Resource.class);
  private final Map<NodeId, Recovery> recoveries = new HashMap<>();
  private final Map<NodeId, Double> lastSlowdowns = new HashMap<>();
  private final long startNanos;
  private Map<NodeId, NodeId> worstPeers = Map.of();
  private long nextTest;
  private long lookAt;

  /** Tests are numbered from {@code firstTest}, which should be far from any other term's. */
  public FailSlowDetector(
      Supplier<ClusterView> view,
      HeartbeatSettings timings,
      Scheduler clock,
      ControlSender sender,
      long firstTest,
      BooleanSupplier anyStageRecovers,
      Listener listener) {
    this.view = view;
    this.timings = timings;
    this.clock = clock;
    this.sender = sender;
    this.listener = listener;
    evidenceNanos =
        TIMEOUTS_OF_EVIDENCE
            * Math.max(timings.silenceNanos(), HeartbeatSettings.DEFAULT.silenceNanos());
    this.anyStageRecovers = anyStageRecovers;
    partners = new LinkPartners(evidenceNanos);
    nextTest = firstTest;
    startNanos = clock.nanos();
    lookAt = startNanos;
  }

  public void handle(NodeId from, HealthMessage message) {
    if (message instanceof HealthMessage.Strain strain) {
      strains.add(from, strain, clock.nanos());
    } else if (message instanceof TestResult result) {
      inquiries.values().forEach(each -> each.round.ifPresent(round -> round.add(from, result)));
    }
  }

  /** Whether the node has failed a test, and is being tested again. */
  public boolean isFailing(NodeId node) {
    return inquiries.values().stream()
        .anyMatch(each -> each.subject.node().equals(node) && each.hasFailed);
  }

  /** Whether the sick node passed its latest test. */
  public boolean isRecovering(NodeId node) {
    return inquiries.values().stream()
        .anyMatch(each -> each.subject.node().equals(node) && each.passedCheckup);
  }

  /** For how long, in all, a sick node has failed its tests, with those that named it. */
  public long failingNanos(NodeId node) {
    return inquiries.values().stream()
        .filter(each -> each.subject.node().equals(node))
        .mapToLong(each -> each.failingNanos)
        .max()
        .orElse(0);
  }

  /** Whether the node's latest test found it slow, but not so slow that it gets nothing done. */
  public boolean isMildlySlow(NodeId node) {
    return lastSlowdowns.getOrDefault(node, GRAVE_SLOWDOWN) < GRAVE_SLOWDOWN;
  }

  public void step() {
    long now = clock.nanos();
    if (now >= lookAt) {
      // A look costs more with each node, and reports change less often.
      long multiplier = ClusterSize.healthMultiplier(view.get().live().size());
      lookAt = now + multiplier * multiplier * timings.heartbeatNanos();
      clearedAt.keySet().removeIf(subject -> !view.get().isLive(subject.node()));
      for (Member member : view.get().sick()) {
        member.sickness().ifPresent(sickness -> open(member, sickness.resource(), now));
      }
      worstPeers = strains.worstPeers();
      Stream.of(Resource.values()).forEach(resource -> openForSuspects(resource, now));
    }
    for (Inquiry inquiry : List.copyOf(inquiries.values())) {
      inquiry.advance(now);
    }
  }

  /**
   * Tests take something from queries, so only a few nodes have them in any few seconds. A
   * suspect's claim grows with its slowdown and with its wait, so busy nodes cannot hide a sick
   * one.
   */
  private void openForSuspects(Resource resource, long now) {
    ClusterView cluster = view.get();
    Set<NodeId> recent =
        Stream.concat(
                inquiries.keySet().stream(),
                clearedAt.keySet().stream().filter(each -> waited(each, now) <= evidenceNanos))
            .filter(subject -> subject.resource() == resource && cluster.isWell(subject.node()))
            .map(Subject::node)
            .collect(Collectors.toSet());
    Map<NodeId, Double> slowdowns = strains.suspects(resource, cluster, now);
    suspects.put(resource, slowdowns.keySet());
    Map<NodeId, Double> claims = new TreeMap<>(slowdowns);
    claims.keySet().removeAll(recent);
    claims.replaceAll((node, slowdown) -> slowdown * waited(new Subject(node, resource), now));
    int room = mostSuspects(cluster.live().size()) - recent.size();
    for (NodeId node :
        claims.keySet().stream().sorted(Comparator.comparing(claims::get).reversed()).toList()) {
      if (room > 0 && (resource != Resource.LINK || mayTestLink(node, slowdowns, now))) {
        cluster.findLive(node).ifPresent(member -> open(member, resource, now));
        room--;
      }
    }
  }

  /**
   * Of those who wait for a peer that seems slower still, one is tested at a time, and none while
   * that peer fails its own tests, which theirs would spoil. A recovery makes backlogs of its own.
   * But a slow link can also hold it up, so the likeliest one is still tested.
   */
  private boolean mayTestLink(NodeId node, Map<NodeId, Double> slowdowns, long now) {
    double slowdown = slowdowns.getOrDefault(node, 0.0);
    if (anyStageRecovers.getAsBoolean()) {
      return slowdown >= Collections.max(slowdowns.values());
    }
    NodeId peer = worstPeers.get(node);
    return peer == null
        || slowdown >= slowdowns.getOrDefault(peer, 0.0)
        || (!isFailing(peer) && partners.take(peer, node, now));
  }

  private long waited(Subject subject, long now) {
    return now - clearedAt.getOrDefault(subject, startNanos);
  }

  private static int mostSuspects(int nodes) {
    int affordable = MOST_SUSPECTS_AT_ONCE / ClusterSize.healthMultiplier(nodes);
    return Math.max(2, Math.min(nodes / 8, affordable));
  }

  /** As of the last look. */
  private Set<NodeId> suspects(Resource resource) {
    return suspects.getOrDefault(resource, Set.of());
  }

  private void open(Member member, Resource resource, long now) {
    inquiries.computeIfAbsent(
        new Subject(member.id(), resource), subject -> new Inquiry(subject, member, now));
  }

  private int relapses(NodeId node, long now) {
    Recovery last = recoveries.get(node);
    return last == null || now - last.atNanos() > RELAPSE_NANOS ? 0 : last.relapses() + 1;
  }

  /** Tests one resource of one process, until a healthy one passes or the verdict changes. */
  private final class Inquiry {
    private final Subject subject;
    private final NodeIdentity process;
    private final Optional<Resource> ailment;
    private final int relapses;
    private Optional<TestRound> round = Optional.empty();

    /** Since when every test has contradicted the verdict. */
    private long contradictedSince;

    private long testAt;
    private boolean hasFailed;
    private boolean passedCheckup;
    private long checkedAt;
    private long failingNanos = evidenceNanos;

    /** How many tests have failed since the evidence would have sufficed for another resource. */
    private int confirmations;

    /** Why the link to the peer that it waits for most would be called slow. */
    private Optional<Complaint> complaint = Optional.empty();

    Inquiry(Subject subject, Member member, long now) {
      this.subject = subject;
      process = member.identity();
      ailment = member.sickness().map(Sickness::resource);
      relapses = relapses(member.id(), now);
      contradictedSince = now;
      checkedAt = now;
      testAt = ailment.isPresent() ? now + BETWEEN_CHECKUPS_NANOS : now;
    }

    void advance(long now) {
      Member member = view.get().findLive(subject.node()).orElse(null);
      if (member == null
          || !member.identity().equals(process)
          || !member.sickness().map(Sickness::resource).equals(ailment)) {
        inquiries.remove(subject);
        return;
      }
      if (round.isEmpty() && now >= testAt) {
        beginRound(member, now);
      }
      round
          .flatMap(each -> each.advance(sender, now))
          .ifPresent(result -> judge(member, result, now));
    }

    private void beginRound(Member member, long now) {
      Resource resource = subject.resource();
      Optional<NodeId> partner =
          resource == Resource.LINK && confirmations == 0
              ? pairs.partnerOfBlamed(member.id()).or(() -> takeWorstPeer(member.id(), now))
              : Optional.empty();
      List<NodeId> peers =
          TestRound.choosePeers(
              view.get(), member, resource, partner, suspects(resource), ++nextTest);
      if (!peers.isEmpty()) {
        boolean testsPeers = ailment.isPresent() ? baseline(now).isEmpty() : hasFailed;
        round = Optional.of(new TestRound(nextTest, member.id(), resource, peers, testsPeers, now));
      } else if (ailment.isPresent()) {
        checkUp(member, true, now);
      } else {
        clear(now);
      }
    }

    private Optional<NodeId> takeWorstPeer(NodeId node, long now) {
      return Optional.ofNullable(worstPeers.get(node))
          .filter(peer -> !anyStageRecovers.getAsBoolean() && partners.take(peer, node, now));
    }

    private void judge(Member member, TestResult result, long now) {
      Optional<Double> ofPeers =
          round.flatMap(confirmations == 0 ? TestRound::rateOfPeers : TestRound::rateOfSlowestPeer);
      NodeId partner = round.orElseThrow().partner();
      round = Optional.empty();
      ofPeers
          // Peers seem slow too if they were tested against a sick link.
          .filter(rate -> SICK_SLOWDOWN * rate > baseline(now).orElse(0.0))
          .ifPresent(rate -> baselines.put(subject.resource(), new Baseline(rate, now)));
      ofPeers
          .or(() -> baseline(now))
          .ifPresent(rate -> lastSlowdowns.put(member.id(), rate / result.rate()));
      int tolerated = ailment.isPresent() || ofPeers.isEmpty() ? WELL_SLOWDOWN : SICK_SLOWDOWN;
      boolean passed =
          result.rate() >= Speeds.healthyRate(subject.resource())
              || ofPeers
                  .or(() -> baseline(now))
                  .filter(rate -> tolerated * result.rate() >= rate)
                  .isPresent();
      if (ailment.isPresent()) {
        checkUp(member, passed, now);
      } else if (passed) {
        clear(now);
        if (subject.resource() == Resource.LINK) {
          complaint.ifPresentOrElse(
              each -> judgePair(member, each, now), () -> pairs.passed(member.id()));
        }
      } else if (ofPeers.isEmpty() || !isConclusive(result, now)) {
        hasFailed = true;
      } else if (subject.resource() == Resource.LINK && confirmations < CONFIRMATIONS_OF_A_LINK) {
        if (confirmations++ == 0) {
          complaint =
              Optional.of(
                  new Complaint(partner, Speeds.describeLinkTo(partner, result, ofPeers.get())));
        }
      } else {
        listener.fellSick(
            member, subject.resource(), Speeds.describe(subject.resource(), result, ofPeers.get()));
      }
    }

    /** Either end's partitions would do, so the leader keeps its own, and the lead. */
    private void judgePair(Member member, Complaint link, long now) {
      pairs.failed(member.id(), link.partner(), now);
      if (pairs.isSlow(member.id(), link.partner(), now)
          && view.get().isWell(link.partner())
          && !view.get().epoch().leader().equals(member.id())) {
        pairs.blame(member.id(), link.partner());
        listener.fellSick(member, Resource.LINK, link.reason());
      }
    }

    /** A stall is evidence from before the first test, which matters to a new leader. */
    private boolean isConclusive(TestResult result, long now) {
      Inquiry ofProcessors = inquiries.get(new Subject(subject.node(), Resource.PROCESSOR));
      return (ofProcessors == null || ofProcessors.equals(this) || !ofProcessors.hasFailed)
          && (now - contradictedSince >= evidenceNanos
              || result.stalledNanos() >= evidenceNanos + timings.silenceNanos());
    }

    private void checkUp(Member member, boolean passed, long now) {
      testAt = now + BETWEEN_CHECKUPS_NANOS;
      passedCheckup = passed;
      failingNanos += passed ? 0 : now - checkedAt;
      checkedAt = now;
      if (!passed) {
        contradictedSince = now;
      } else if (now - contradictedSince
          >= PROBATION_NANOS * (1 + Math.min(relapses, MOST_RELAPSES))) {
        recoveries.put(member.id(), new Recovery(relapses, now));
        pairs.clear(member.id());
        listener.recovered(member);
      }
    }

    private void clear(long now) {
      inquiries.remove(subject);
      clearedAt.put(subject, now);
    }

    private Optional<Double> baseline(long now) {
      return Optional.ofNullable(baselines.get(subject.resource()))
          .filter(baseline -> now - baseline.atNanos() <= BASELINE_NANOS)
          .map(Baseline::rate);
    }
  }
}
