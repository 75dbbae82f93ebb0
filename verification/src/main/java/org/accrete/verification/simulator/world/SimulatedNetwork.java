package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.accrete.core.columns.Hashing;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.SeededRandom;

/**
 * Carries every frame with a delay of its own, so frames overtake each other freely. A frame
 * reaches whichever process has the address when it arrives, even a later incarnation of the node,
 * unless it is sent on one of the {@link Connections} that a power cut left behind.
 */
public final class SimulatedNetwork {
  /** What listens at an address. */
  public interface Endpoint extends Network.Receiver {
    boolean hasPower();

    /** Whether a connection would be refused: the machine is there, and the process is not. */
    boolean refuses();

    /** As with real connections, it hears only of those that carry facts. */
    void linkBroken(NodeId peer);

    void peerRefused(NodeId peer);
  }

  /** A frame on its way. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Frame(NodeId from, NodeId to, Traffic traffic, byte[] bytes) {}

  /** What becomes of the frames that a {@link LinkOutage} stops. */
  public enum BlockedFrames {
    /** They arrive when the cut heals, as over a connection that outlasts it. */
    HELD,
    /**
     * The connections break. Facts arrive when the cut heals, unless their links have given up, and
     * all other frames are lost.
     */
    RESUMED,
    /**
     * They are lost, as from a queue that overflows, and when the cut heals the senders learn of
     * it.
     */
    RESET,
    /** They are lost, and nobody is told. */
    VANISHED
  }

  /** For so long a real link of facts goes on dialling. */
  private static final long GIVE_UP_NANOS = 15 * Timeline.SECOND;

  private record Link(NodeId from, NodeId to) {}

  private final Timeline timeline;
  private final LatencyModel latencies;
  private final SeededRandom random;
  private final Map<NodeId, Endpoint> endpoints = new HashMap<>();
  private final List<LinkOutage> outages = new ArrayList<>();
  private final List<ToLongFunction<Frame>> delays = new ArrayList<>();
  private final List<SlowLink> slowLinks = new ArrayList<>();
  private final Connections connections = new Connections();
  private Consumer<Frame> watcher = _ -> {};
  private long fingerprint;
  private double loss;

  public SimulatedNetwork(Timeline timeline, LatencyModel latencies, SeededRandom random) {
    this.timeline = timeline;
    this.latencies = latencies;
    this.random = random;
  }

  public Network attach(NodeId node, Endpoint endpoint) {
    endpoints.put(node, endpoint);
    return (to, traffic, bytes) -> send(new Frame(node, to, traffic, bytes));
  }

  /** Shows every frame to the watcher as it is sent. */
  public void watch(Consumer<Frame> watcher) {
    this.watcher = watcher;
  }

  /** Stops these kinds of traffic on the links that the predicate picks, until it is healed. */
  public LinkOutage outage(
      BiPredicate<NodeId, NodeId> links, Set<Traffic> kinds, BlockedFrames blockedFrames) {
    LinkOutage outage = new LinkOutage(links, kinds, blockedFrames);
    outages.add(outage);
    return outage;
  }

  /** Lets the frames that the predicate picks share so little speed. Returns what ends that. */
  public Runnable throttle(Predicate<Frame> frames, long bytesPerSecond) {
    SlowLink link = new SlowLink(timeline, frames, bytesPerSecond, this::carry);
    slowLinks.add(link);
    return () -> {
      slowLinks.remove(link);
      link.heal();
    };
  }

  /** From now on, each frame takes this many nanoseconds longer. */
  public void delay(ToLongFunction<Frame> nanos) {
    delays.add(nanos);
  }

  /** The node's process has ended, perhaps with its machine's power. */
  public void detach(NodeId node) {
    connections.end(node, endpoint(node).hasPower());
    abandonStreams(link -> link.from().equals(node) || link.to().equals(node));
  }

  /** Closes one node's connections to another. As with real ones, frames may have been lost. */
  public void hangUp(NodeId from, NodeId to) {
    if (connections.close(from, to)) {
      endpoint(from).linkBroken(to);
    }
    abandonStreams(new Link(from, to)::equals);
  }

  private void abandonStreams(Predicate<Link> links) {
    List.copyOf(outages).forEach(outage -> outage.abandon(links));
  }

  /** Loses this fraction of the bulk frames, each with a link that breaks and is mended at once. */
  public void setLoss(double fraction) {
    loss = fraction;
  }

  /** Whether each can hear the other. */
  public boolean connects(NodeId one, NodeId other) {
    return outages.stream()
        .noneMatch(outage ->
            outage.stops(one, other, Traffic.CONTROL) || outage.stops(other, one, Traffic.CONTROL));
  }

  /** A hash of every frame so far, with its time: equal only if two runs were the same. */
  public long fingerprint() {
    return fingerprint;
  }

  private void send(Frame frame) {
    if (frame.bytes().length > Network.MAX_FRAME_BYTES) {
      throw new AssertionError("a frame of " + frame.bytes().length + " bytes is too long");
    }
    fingerprint = Hashing.extend(fingerprint + timeline.now(), Arrays.hashCode(frame.bytes()));
    watcher.accept(frame);
    if (connections.swallows(frame)) {
      timeline.after(2 * latencies.frame(frame.traffic(), random), () -> disown(frame));
      return;
    }
    Endpoint destination = endpoint(frame.to());
    if (destination.hasPower() && !destination.refuses()) {
      connections.open(frame);
    }
    if (slowLinks.stream().noneMatch(link -> link.offer(frame))) {
      carry(frame);
    }
  }

  private void disown(Frame swallowed) {
    if (endpoint(swallowed.to()).hasPower() && connections.disown(swallowed)) {
      reportLoss(swallowed);
    }
  }

  private void reportLoss(Frame frame) {
    if (frame.traffic().travelsWithFacts()) {
      endpoint(frame.from()).linkBroken(frame.to());
    }
  }

  private void carry(Frame frame) {
    long nanos = latencies.frame(frame.traffic(), random);
    for (ToLongFunction<Frame> delay : delays) {
      nanos += delay.applyAsLong(frame);
    }
    timeline.after(nanos, () -> arrive(frame));
  }

  private void arrive(Frame frame) {
    for (LinkOutage outage : outages) {
      if (outage.stops(frame.from(), frame.to(), frame.traffic())) {
        outage.stop(frame);
        return;
      }
    }
    if (!frame.traffic().urgent() && !frame.from().equals(frame.to()) && random.chance(loss)) {
      // The longer until the sender notices, the more the cluster concludes without the frame.
      timeline.after(random.logUniform(MILLISECOND, 300 * MILLISECOND), () -> reportLoss(frame));
      return;
    }
    Endpoint destination = endpoint(frame.to());
    if (destination.refuses()) {
      endpoint(frame.from()).peerRefused(frame.to());
    } else {
      destination.receive(frame.from(), frame.traffic(), frame.bytes());
    }
  }

  private static Link linkOf(Frame frame) {
    return new Link(frame.from(), frame.to());
  }

  private Endpoint endpoint(NodeId node) {
    Endpoint endpoint = endpoints.get(node);
    if (endpoint == null) {
      throw new AssertionError("a frame was sent to " + node + ", which never existed");
    }
    return endpoint;
  }

  /** Some links that are down. A node can always reach itself. */
  public final class LinkOutage {
    private final BiPredicate<NodeId, NodeId> links;
    private final Set<Traffic> kinds;
    private final BlockedFrames blockedFrames;
    private final List<Frame> stopped = new ArrayList<>();

    private LinkOutage(
        BiPredicate<NodeId, NodeId> links, Set<Traffic> kinds, BlockedFrames blockedFrames) {
      this.links = links;
      this.kinds = kinds;
      this.blockedFrames = blockedFrames;
    }

    public void heal() {
      outages.remove(this);
      if (blockedFrames == BlockedFrames.HELD || blockedFrames == BlockedFrames.RESUMED) {
        stopped.forEach(SimulatedNetwork.this::carry);
        stopped.clear();
      } else if (blockedFrames == BlockedFrames.RESET) {
        Set<Link> broken = new LinkedHashSet<>();
        stopped.stream()
            .filter(frame -> frame.traffic().travelsWithFacts())
            .forEach(frame -> broken.add(linkOf(frame)));
        broken.forEach(link -> endpoint(link.from()).linkBroken(link.to()));
      }
    }

    private void stop(Frame frame) {
      if (blockedFrames != BlockedFrames.RESUMED) {
        stopped.add(frame);
      } else if (frame.traffic().travelsWithFacts()) {
        stopped.add(frame);
        timeline.after(
            GIVE_UP_NANOS,
            () -> {
              if (stopped.contains(frame)) {
                abandon(linkOf(frame)::equals);
              }
            });
      }
    }

    /** These links give up the facts that they retain, and say so. */
    private void abandon(Predicate<Link> chosen) {
      if (blockedFrames == BlockedFrames.RESUMED) {
        List<Link> broken =
            stopped.stream().map(SimulatedNetwork::linkOf).filter(chosen).distinct().toList();
        stopped.removeIf(frame -> chosen.test(linkOf(frame)));
        broken.forEach(link -> endpoint(link.from()).linkBroken(link.to()));
      }
    }

    private boolean stops(NodeId from, NodeId to, Traffic traffic) {
      return kinds.contains(traffic) && !from.equals(to) && links.test(from, to);
    }
  }
}
