package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.SeededRandom;
import org.jspecify.annotations.Nullable;

/**
 * What a correct consensus library achieves, without its protocol: one list of committed entries,
 * which only the latest leader can extend, and only while a majority hears it. The list survives
 * every fault. {@link LogReplica}s learn of all this late.
 */
public final class SimulatedLog {
  private static final long TICK = 40 * MILLISECOND;

  final Timeline timeline;
  final LatencyModel latencies;
  final SeededRandom random;
  private final SimulatedNetwork network;
  private final int majority;
  private final List<LogReplica> replicas = new ArrayList<>();
  private final List<byte[]> entries = new ArrayList<>();
  private Optional<Compaction> compaction = Optional.empty();
  private @Nullable LogReplica leader;
  private long term;
  private int patience;

  /** The state after the first {@code entries} entries. */
  @SuppressWarnings("ArrayRecordComponent")
  record Compaction(int entries, byte[] state) {}

  public SimulatedLog(
      Timeline timeline,
      LatencyModel latencies,
      SeededRandom random,
      SimulatedNetwork network,
      int coordinators) {
    this.timeline = timeline;
    this.latencies = latencies;
    this.random = random;
    this.network = network;
    this.majority = coordinators / 2 + 1;
    timeline.after(0, this::tick);
  }

  /** The part of one incarnation of a coordinator. */
  public LogReplica join(NodeId node, SimulatedProcess process) {
    replicas.removeIf(replica -> replica.node().equals(node));
    replicas.add(new LogReplica(this, node, process));
    return replicas.getLast();
  }

  public Optional<NodeId> leader() {
    return Optional.ofNullable(leader).map(LogReplica::node);
  }

  /** Starts a new term though nothing is wrong, as a late heartbeat would. */
  public void depose() {
    leader = null;
  }

  

  /** Whether the replica could commit an entry now. */
  boolean leads(LogReplica replica, long inTerm) {
    return replica.equals(leader) && inTerm == term && hasQuorum(replica);
  }

  /** Whether the replica could learn of the latest entry now. */
  boolean reachesLeader(LogReplica replica) {
    return leader != null && hasQuorum(leader) && network.connects(leader.node(), replica.node());
  }

  void append(byte[] entry) {
    entries.add(entry);
    replicas.forEach(LogReplica::catchUpSoon);
  }

  /** To be read only. */
  public List<byte[]> entries() {
    return entries;
  }

  Optional<Compaction> compaction() {
    return compaction;
  }

  void compact(Compaction latest) {
    compaction = Optional.of(latest);
  }

  private void tick() {
    if (leader != null && leader.believesItLeads() && hasQuorum(leader)) {
      patience = random.between(3, 25);
    } else if (patience-- <= 0) {
      List<LogReplica> candidates = replicas.stream().filter(this::hasQuorum).toList();
      if (!candidates.isEmpty()) {
        leader = random.pick(candidates);
        timeline.log(leader.node() + " is elected in term " + ++term);
        leader.elect(term);
      }
    }
    replicas.forEach(LogReplica::tick);
    timeline.after(TICK, this::tick);
  }

  private boolean hasQuorum(LogReplica replica) {
    return replica.isRunning()
        && replicas.stream()
                .filter(
                    voter -> voter.isRunning() && network.connects(replica.node(), voter.node()))
                .count()
            >= majority;
  }
}
