package org.accrete.verification.simulator;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.accrete.control.ControlSettings;
import org.accrete.control.Node;
import org.accrete.control.leadership.Attempts;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.costs.CostedProcess;
import org.accrete.verification.simulator.world.DiskQueue;
import org.accrete.verification.simulator.world.LogReplica;
import org.accrete.verification.simulator.world.SimulatedDisk;
import org.accrete.verification.simulator.world.SimulatedIdentity;
import org.accrete.verification.simulator.world.SimulatedMemory;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.SimulatedProcess;
import org.accrete.verification.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/** One address and one disk, and the production {@link Node} that runs there. */
final class SimulatedMachine implements SimulatedNetwork.Endpoint {
  /** One process, from its start until it dies. */
  record Incarnation(long pid, SimulatedProcess process, SimulatedMemory memory, Node node) {}

  /** The folder of the files that are never synced. */
  static final String CHECKPOINTS = "checkpoints";

  final NodeId id;
  final String host;
  final String rack;
  final SimulatedDisk disk;
  final DiskQueue diskQueue;

  private final SimulatedCluster cluster;
  private final Network network;
  private final SeededRandom random;
  private @Nullable Incarnation incarnation;
  private OptionalLong spillBudgetBytes = OptionalLong.empty();
  private @Nullable BiFunction<SimulatedProcess, Network, CostedProcess> costs;
  private @Nullable CostedProcess costed;
  private long starts;
  private long sentBytes;
  private int outages = 1;
  private boolean powered = true;

  SimulatedMachine(
      SimulatedCluster cluster,
      NodeId id,
      String host,
      String rack,
      SimulatedDisk disk,
      SeededRandom random) {
    this.cluster = cluster;
    this.id = id;
    this.host = host;
    this.rack = rack;
    this.disk = disk;
    this.diskQueue = new DiskQueue(cluster.timeline, disk::accessedBytes);
    this.random = random;
    Network attached = cluster.network.attach(id, this);
    this.network =
        (to, traffic, frame) -> {
          sentBytes += to.equals(id) ? 0 : frame.length;
          attached.send(to, traffic, frame);
        };
  }

  Optional<Incarnation> incarnation() {
    return Optional.ofNullable(incarnation);
  }

  /** Gives this process, and all later ones, so little memory. */
  void spillAt(long budgetBytes) {
    spillBudgetBytes = OptionalLong.of(budgetBytes);
    incarnation().ifPresent(it -> it.memory().spillBeyond(budgetBytes));
  }

  /** The processes that start from now on pay for their work and their frames. */
  void payCosts(BiFunction<SimulatedProcess, Network, CostedProcess> model) {
    costs = model;
  }

  /** Kills the process. It stays dead until {@link #start} has been called once for each stop. */
  void stop() {
    outages++;
    if (incarnation != null) {
      incarnation.process().kill();
      incarnation.memory().close();
      incarnation = null;
      cluster.network.detach(id);
    }
  }

  /** As {@link #stop}, but peers hear nothing, and what was not synced may be lost. */
  void losePower() {
    powered = false;
    stop();
    disk.losePower(random);
  }

  void start() {
    if (--outages > 0) {
      return;
    }
    powered = true;
    SimulatedProcess process =
        new SimulatedProcess(cluster.timeline, cluster.latencies, random.fork(), diskQueue);
    costed = costs == null ? null : costs.apply(process, network);
    SimulatedMemory memory =
        new SimulatedMemory(
            cluster.budgetBytes, what -> cluster.counters.merge(what, 1L, Long::sum));
    spillBudgetBytes.ifPresent(memory::spillBeyond);
    LogReplica replica = cluster.log.join(id, process);
    ControlSettings settings =
        new ControlSettings(
            id,
            "simulated",
            host,
            rack,
            cluster.shape.workers(),
            random.bits(),
            cluster.coordinators,
            ++starts,
            "data",
            "",
            cluster.shape.partitions(),
            cluster.copies,
            1 << 30,
            cluster.tuning);
    long wallClockError = random.between(-3600, 3600) * Timeline.SECOND;
    Node node =
        new Node(
            settings,
            costed == null ? process : costed,
            () ->
                Instant.ofEpochSecond(
                    1_800_000_000,
                    cluster.timeline.now() + (cluster.clocksAreRight ? 0 : wallClockError)),
            costed == null ? network : costed,
            disk,
            memory,
            costed == null ? process : costed,
            () -> new ResourceUsage(sentBytes, disk.writtenBytes(), 0),
            new SimulatedIdentity(disk),
            replica,
            this::log);
    node.onDeparture(peer -> cluster.network.hangUp(id, peer));
    replica.drive(node.stateMachine());
    incarnation = new Incarnation(starts, process, memory, node);
  }

  /** The leader survives a defect or a refused step, but the simulation must not pass one over. */
  private void log(String news) {
    cluster.timeline.log(id + ": " + news);
    if (news.startsWith("internal error") || news.startsWith(Attempts.STEP_REFUSED)) {
      throw new AssertionError(id + ": " + news);
    }
  }

  /** Does something to the node as soon as it runs, or never if it dies first. */
  void runOnNode(Consumer<Node> action) {
    incarnation().ifPresent(it -> it.process().run(() -> action.accept(it.node())));
  }

  @Override
  public void receive(NodeId from, Network.Traffic traffic, byte[] frame) {
    runOnNode(node -> {
      if (costed == null) {
        node.receive(from, traffic, frame);
      } else {
        costed.receive(from, traffic, frame, () -> node.receive(from, traffic, frame));
      }
    });
  }

  @Override
  public boolean hasPower() {
    return powered;
  }

  @Override
  public boolean refuses() {
    return incarnation == null && powered;
  }

  @Override
  public void linkBroken(NodeId peer) {
    runOnNode(node -> node.linkBroken(peer));
  }

  @Override
  public void peerRefused(NodeId peer) {
    runOnNode(node -> node.peerRefused(peer));
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
