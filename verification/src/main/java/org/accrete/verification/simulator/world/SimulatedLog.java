package org.accrete.verification.simulator.world;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private final Map<NodeId, LogReplica> latest = new HashMap<>();
  private List<NodeId> voters;
  private boolean replacing;
  int entriesPerCompaction = 16;

  private final List<byte[]> entries = new ArrayList<>();
  private Optional<Compaction> compaction = Optional.empty();
  private @Nullable LogReplica leader;
  private long term;

  /** Those that think that they lead, which one that was replaced meanwhile may still do. */
  private final Set<LogReplica> believers = new LinkedHashSet<>();

  private int patience;

  /** The state after the first {@code entries} entries. */
  @SuppressWarnings("ArrayRecordComponent")
  record Compaction(int entries, byte[] state) {}

  public SimulatedLog(
      Timeline timeline,
      LatencyModel latencies,
      SeededRandom random,
      SimulatedNetwork network,
      List<NodeId> founders) {
    this.timeline = timeline;
    this.latencies = latencies;
    this.random = random;
    this.network = network;
    this.voters = founders;
    timeline.after(0, this::tick);
  }

  /** The part of one incarnation of a node, which takes none unless it is a coordinator. */
  public LogReplica join(NodeId node, SimulatedProcess process) {
    LogReplica replica = new LogReplica(this, node, process);
    latest.put(node, replica);
    return replica;
  }

  /** For a catalogue so large that its snapshots would take most of the simulator's time. */
  public void compactEvery(int entries) {
    entriesPerCompaction = entries;
  }

  /** The coordinators at present. */
  public List<NodeId> voters() {
    return voters;
  }

  /** The coordinators that would answer this one. */
  Set<NodeId> voting(LogReplica asking) {
    return replicas().stream()
        .filter(voter -> answers(voter, asking))
        .map(LogReplica::node)
        .collect(Collectors.toSet());
  }

  /** Swaps the two after a while, if the leader then has a majority both before and after. */
  boolean replace(LogReplica asking, long inTerm, NodeId lost, NodeId successor) {
    if (replacing) {
      return false;
    }
    if (lost.equals(asking.node())) {
      handOver(asking, inTerm, _ -> true);
      return true;
    }
    replacing = true;
    timeline.after(
        random.logUniform(TICK, 25 * TICK),
        () -> {
          replacing = false;
          LogReplica recruit = latest.get(successor);
          if (leads(asking, inTerm)
              && !voters.contains(successor)
              && recruit != null
              && answers(recruit, asking)) {
            voters = voters.stream().map(node -> node.equals(lost) ? successor : node).toList();
            timeline.log("the coordinators are now " + voters);
          }
        });
    return true;
  }

  /** A leader never replaces itself. */
  void handOver(LogReplica asking, long inTerm, Predicate<NodeId> successors) {
    timeline.after(
        TICK,
        () ->
            replicas().stream()
                .filter(other -> leads(asking, inTerm) && !other.equals(asking) && hasQuorum(other))
                .filter(other -> successors.test(other.node()))
                .findFirst()
                .ifPresent(this::elect));
  }

  private void elect(LogReplica winner) {
    leader = winner;
    timeline.log(winner.node() + " is elected in term " + ++term);
    winner.elect(term);
    believers.add(winner);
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
    return voters.contains(replica.node())
        && leader != null
        && hasQuorum(leader)
        && network.connects(leader.node(), replica.node());
  }

  void append(byte[] entry) {
    entries.add(entry);
    replicas().forEach(LogReplica::catchUpSoon);
  }

  /** To be read only. */
  public List<byte[]> entries() {
    return entries;
  }

  /** For coordinators that are all stopped, and are given other disks. */
  public void replaceEntries(List<byte[]> others) {
    entries.clear();
    entries.addAll(others);
    compaction = Optional.empty();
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
      List<LogReplica> candidates = replicas().stream().filter(this::hasQuorum).toList();
      if (!candidates.isEmpty()) {
        elect(random.pick(candidates));
      }
    }
    Set<LogReplica> ticking = new LinkedHashSet<>(replicas());
    ticking.addAll(believers);
    ticking.forEach(LogReplica::tick);
    believers.removeIf(replica -> !replica.believesItLeads());
    timeline.after(TICK, this::tick);
  }

  private boolean hasQuorum(LogReplica replica) {
    return replica.isRunning() && voting(replica).size() > voters.size() / 2;
  }

  private boolean answers(LogReplica voter, LogReplica asking) {
    return voter.isRunning() && network.connects(asking.node(), voter.node());
  }

  private List<LogReplica> replicas() {
    return voters.stream().flatMap(node -> Stream.ofNullable(latest.get(node))).toList();
  }
}
