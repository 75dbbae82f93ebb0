package org.accrete.verification.simulator;

import java.time.Instant;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.base.world.Network;
import org.accrete.base.world.NodeId;
import org.accrete.control.Node;
import org.accrete.control.NodeSettings;
import org.accrete.control.port.Consensus;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.world.LogReplica;
import org.accrete.verification.simulator.world.SimulatedDisk;
import org.accrete.verification.simulator.world.SimulatedMemory;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.SimulatedProcess;
import org.accrete.verification.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/** One address and one disk, and the production {@link Node} that runs there, life after life. */
final class Machine implements SimulatedNetwork.Endpoint {
  /** One life. */
  record Life(long pid, SimulatedProcess process, SimulatedMemory memory, Node node) {}

  /** The folder of the files that are never synced. */
  static final String CHECKPOINTS = "checkpoints";

  final NodeId id;
  final String host;
  final SimulatedDisk disk;
  private final Cluster cluster;
  private final Network network;
  private final Dice dice;
  private @Nullable Life life;
  private long lives;
  private int outages = 1;
  private boolean powered = true;

  Machine(Cluster cluster, NodeId id, String host, SimulatedDisk disk, Dice dice) {
    this.cluster = cluster;
    this.id = id;
    this.host = host;
    this.disk = disk;
    this.dice = dice;
    this.network = cluster.network.attach(id, this);
  }

  Optional<Life> life() {
    return Optional.ofNullable(life);
  }

  /** Kills the process. It stays dead until {@link #start} has been called once for each stop. */
  void stop() {
    outages++;
    if (life != null) {
      life.process().kill();
      life.memory().close();
      life = null;
      cluster.network.detach(id);
    }
  }

  /** As {@link #stop}, but peers hear nothing, and what was not synced may be lost. */
  void losePower() {
    powered = false;
    stop();
    disk.losePower(dice);
  }

  void start() {
    if (--outages > 0) {
      return;
    }
    powered = true;
    SimulatedProcess process = new SimulatedProcess(cluster.timeline, cluster.pace, dice.fork());
    SimulatedMemory memory =
        new SimulatedMemory(cluster.budgetBytes, what -> cluster.tally.merge(what, 1L, Long::sum));
    Optional<LogReplica> replica =
        cluster.coordinators.contains(id)
            ? Optional.of(cluster.log.join(id, process))
            : Optional.empty();
    NodeSettings settings =
        new NodeSettings(
            id,
            "simulated",
            host,
            cluster.layout.workers(),
            dice.bits(),
            cluster.coordinators,
            ++lives,
            "data",
            cluster.layout.partitions(),
            1 << 30,
            cluster.tuning);
    long wallClockError = dice.between(-3600, 3600) * Timeline.SECOND;
    Node node =
        new Node(
            settings,
            process,
            () -> Instant.ofEpochSecond(1_800_000_000, cluster.timeline.now() + wallClockError),
            network,
            disk,
            memory,
            replica.map(Consensus.class::cast),
            news -> cluster.timeline.tell(id + ": " + news));
    node.onDeparture(peer -> cluster.network.hangUp(id, peer));
    replica.ifPresent(it -> it.drive(node.stateMachine()));
    life = new Life(lives, process, memory, node);
  }

  /** Does something to the node as soon as it runs, or never if it dies first. */
  void visit(Consumer<Node> action) {
    life().ifPresent(it -> it.process().run(() -> action.accept(it.node())));
  }

  @Override
  public void receive(NodeId from, Network.Traffic traffic, byte[] frame) {
    visit(node -> node.receive(from, traffic, frame));
  }

  @Override
  public boolean hasPower() {
    return powered;
  }

  @Override
  public boolean refuses() {
    return life == null && powered;
  }

  @Override
  public void linkBroken(NodeId peer) {
    visit(node -> node.linkBroken(peer));
  }

  @Override
  public void peerRefused(NodeId peer) {
    visit(node -> node.peerRefused(peer));
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
