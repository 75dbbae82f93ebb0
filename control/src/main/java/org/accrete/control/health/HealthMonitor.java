package org.accrete.control.health;

import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.message.ControlSender;
import org.accrete.control.message.HealthMessage;
import org.accrete.control.message.HealthMessage.TestRequest;
import org.accrete.control.message.HealthMessage.TestResult;
import org.accrete.control.port.Hardware;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.ClusterView;
import org.accrete.core.env.ClusterSize;
import org.accrete.core.env.Disk;
import org.accrete.core.env.Network;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.wire.Codec;

/**
 * A node's part in finding the sick. It tells the leader what it keeps waiting for, and runs the
 * speed tests that the leader asks for. It judges nothing, and is silent while all is well.
 */
public final class HealthMonitor {
  private static final long SAMPLE_NANOS = 500_000_000;

  /** Anything less is not worth a report. */
  static final int LEAST_SLOWDOWN = 3;

  private static final double MOST_SLOWDOWN = 1_000;

  /** Workers that get so little done may be waiting for the pages of a mapped file. */
  private static final double BLOCKED_SLOWDOWN = 8;

  private final NodeId self;
  private final Scheduler clock;
  private final Network network;
  private final ControlSender sender;
  private final ProcessorGauge processors;
  private final DiskGauge disk;
  private final LinkGauge link;
  private final LinkDelays delays;
  private final Map<Resource, RequestedTest> tests = new EnumMap<>(Resource.class);
  private Set<Resource> slowBefore = Set.of();
  private long sampledAt;

  /** The latest test of a resource. Requests that come while it runs share its result. */
  private static final class RequestedTest {
    final SpeedTest test;
    final Map<Long, NodeId> askers = new TreeMap<>();
    Optional<TestResult> result = Optional.empty();

    RequestedTest(SpeedTest test) {
      this.test = test;
    }
  }

  /** Makes a monitor for the control agent, which {@code waker} wakes from any thread. */
  public HealthMonitor(
      NodeId self,
      HeartbeatSettings timings,
      Scheduler scheduler,
      Network network,
      ControlSender sender,
      Disk disk,
      Hardware hardware,
      Runnable waker) {
    this.self = self;
    this.clock = scheduler;
    this.network = network;
    this.sender = sender;
    this.processors = new ProcessorGauge(hardware, timings, scheduler.nanos());
    this.disk = new DiskGauge(hardware, disk, scheduler, waker);
    this.link = new LinkGauge(scheduler, network);
    this.delays = new LinkDelays(self, network);
    sampledAt = scheduler.nanos();
  }

  static long sampleNanos(ClusterView view) {
    return SAMPLE_NANOS * ClusterSize.healthMultiplier(view.live().size());
  }

  /** Notes a frame that this node sends. Safe for any thread. */
  public void sent(NodeId to, Traffic traffic, int bytes) {
    if (!traffic.urgent() && !to.equals(self)) {
      link.sent(bytes);
      delays.sent(to, traffic);
    }
  }

  /** Notes a frame that has arrived. Safe for any thread. */
  public void received(NodeId from, Traffic traffic, int bytes) {
    if (traffic != Traffic.LINK_CHECKS && !from.equals(self)) {
      link.received(bytes);
    }
  }

  /** Takes a frame that measures a link. Safe for any thread. */
  public void check(NodeId from, byte[] frame) {
    switch (Codec.decode(LinkCheck.class, frame)) {
      case LinkCheck.Marker marker -> new LinkCheck.MarkerEcho(marker).sendTo(from, network);
      case LinkCheck.MarkerEcho echo -> delays.echoed(from, echo.marker(), clock.nanos());
      case LinkCheck.FillerRequest(long test) -> link.fillerRequested(from, test);
      case LinkCheck.Filler(long test, boolean requested, _) ->
          link.fillerArrived(from, test, requested);
      case LinkCheck.FillerReceipt(long test) -> link.fillerDelivered(test);
    }
  }

  public boolean keepsPausing() {
    return processors.keepsPausing();
  }

  /** Must be called at least once a heartbeat. */
  public void step(ClusterView view) {
    long now = clock.nanos();
    processors.awake(now);
    for (RequestedTest each : tests.values()) {
      if (each.result.isEmpty()) {
        each.result = each.test.poll();
        each.askers.forEach((id, asker) -> answer(asker, id, each));
      }
    }
    if (now - sampledAt >= sampleNanos(view)) {
      Map<Resource, Double> slowdowns = sampleSlowdowns(now - sampledAt);
      Map<NodeId, Double> slowLinks = delays.sampleSlowdowns(view::isWell, now);
      sampledAt = now;
      if (view.isLive(self) && !(slowdowns.isEmpty() && slowLinks.isEmpty())) {
        sender.send(view.epoch().leader(), new HealthMessage.Strain(slowdowns, slowLinks));
      }
    }
  }

  /** A single pause makes one slow sample, so only the second in a row counts. */
  private Map<Resource, Double> sampleSlowdowns(long intervalNanos) {
    double ofProcessors = processors.sampleSlowdown(intervalNanos);
    double ofPaging = ofProcessors >= BLOCKED_SLOWDOWN ? ofProcessors : 1;
    Map<Resource, Double> slowdowns = new EnumMap<>(Resource.class);
    slowdowns.put(Resource.PROCESSOR, ofProcessors);
    slowdowns.put(Resource.DISK, Math.max(disk.sampleSlowdown(intervalNanos), ofPaging));
    slowdowns.values().removeIf(slowdown -> slowdown < LEAST_SLOWDOWN);
    slowdowns.replaceAll((_, slowdown) -> Math.min(slowdown, MOST_SLOWDOWN));
    Set<Resource> lasting = processors.keepsPausing() ? Set.of(Resource.PROCESSOR) : slowBefore;
    slowBefore = Set.copyOf(slowdowns.keySet());
    slowdowns.keySet().retainAll(lasting);
    return slowdowns;
  }

  public void requested(NodeId asker, TestRequest request) {
    long id = request.test();
    RequestedTest latest = tests.get(request.resource());
    if (latest == null || (latest.result.isPresent() && !latest.askers.containsKey(id))) {
      latest =
          new RequestedTest(
              switch (request.resource()) {
                case PROCESSOR -> processors.test(id);
                case DISK -> disk.test(id);
                case LINK -> link.test(id, request.partner());
              });
      tests.put(request.resource(), latest);
    }
    latest.askers.put(id, asker);
    answer(asker, id, latest);
  }

  private void answer(NodeId asker, long id, RequestedTest test) {
    test.result.ifPresent(
        result -> sender.send(asker, new TestResult(id, result.rate(), result.stalledNanos())));
  }
}
