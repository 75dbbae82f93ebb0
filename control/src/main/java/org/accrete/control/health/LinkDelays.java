package org.accrete.control.health;

import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import org.accrete.control.health.LinkCheck.Marker;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;

/**
 * Times markers that are sent behind this node's data, to a few of its peers at each sample. A link
 * that carries no data is not timed, unless its last marker was late. Safe for any thread.
 */
final class LinkDelays {
  private static final long HEALTHY_DELAY_NANOS = 10_000_000;
  private static final int MOST_TIMED = 16;

  private record Link(NodeId peer, Traffic lane) {}

  private static final Comparator<Link> ORDER =
      Comparator.comparing(Link::peer).thenComparing(Link::lane);

  private static final class Timing {
    OptionalLong unansweredSince = OptionalLong.empty();
    long delayNanos;
    long previousDelayNanos;
  }

  private final Network network;
  private final NavigableSet<Link> used = new ConcurrentSkipListSet<>(ORDER);
  private final Map<Link, Timing> timed = new TreeMap<>(ORDER);
  private Link lastChosen;

  LinkDelays(NodeId self, Network network) {
    this.network = network;
    lastChosen = new Link(self, Traffic.LINK_CHECKS);
  }

  void sent(NodeId peer, Traffic traffic) {
    used.add(
        new Link(
            peer, traffic.travelsWithFacts() ? Traffic.FACT_LINK_CHECKS : Traffic.LINK_CHECKS));
  }

  synchronized void echoed(NodeId peer, Marker marker, long now) {
    Timing timing = timed.get(new Link(peer, marker.lane()));
    if (timing != null) {
      timing.delayNanos = now - marker.sentNanos();
      timing.unansweredSince = OptionalLong.empty();
    }
  }

  /** The slowdowns of the links that were late in this sample and the last. */
  synchronized Map<NodeId, Double> sampleSlowdowns(Predicate<NodeId> isPeer, long now) {
    for (Timing timing : timed.values()) {
      timing.delayNanos = Math.max(timing.delayNanos, now - timing.unansweredSince.orElse(now));
    }
    timed.keySet().removeIf(link -> !isPeer.test(link.peer()));
    timed.values().removeIf(timing -> !isLate(timing.delayNanos));
    Map<NodeId, Double> slowdowns = new TreeMap<>();
    timed.forEach((link, timing) -> {
      if (isLate(timing.previousDelayNanos)) {
        long delayNanos = Math.min(timing.delayNanos, timing.previousDelayNanos);
        slowdowns.merge(link.peer(), (double) delayNanos / HEALTHY_DELAY_NANOS, Math::max);
      }
      timing.previousDelayNanos = timing.delayNanos;
    });
    chooseMore(isPeer);
    timed.forEach((link, timing) -> {
      timing.unansweredSince = OptionalLong.of(timing.unansweredSince.orElse(now));
      new Marker(link.lane(), now).sendTo(link.peer(), network);
    });
    return slowdowns;
  }

  private static boolean isLate(long delayNanos) {
    return delayNanos >= HealthMonitor.LEAST_SLOWDOWN * HEALTHY_DELAY_NANOS;
  }

  private void chooseMore(Predicate<NodeId> isPeer) {
    for (int left = used.size(); left > 0 && timed.size() < MOST_TIMED; left--) {
      lastChosen = Objects.requireNonNullElseGet(used.higher(lastChosen), used::first);
      used.remove(lastChosen);
      if (isPeer.test(lastChosen.peer())) {
        timed.putIfAbsent(lastChosen, new Timing());
      }
    }
  }
}
