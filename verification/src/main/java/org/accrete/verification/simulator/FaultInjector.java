package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.world.SimulatedNetwork.BlockedFrames;
import org.accrete.verification.simulator.world.SimulatedProcess;

/** Carries out each {@link FaultType}. */
final class FaultInjector {
  private static final int SLOWDOWN = 10;

  /** Simulated data is a few thousand times smaller than real data. */
  private static final long SLOW_BYTES_PER_SECOND = 200;

  private final SimulatedCluster cluster;
  private final SimulatedClient operator;
  private final PromiseMonitor monitor;
  private final SeededRandom random;
  private final Map<NodeId, List<NavigableMap<String, byte[]>>> backups = new HashMap<>();

  FaultInjector(
      SimulatedCluster cluster,
      SimulatedClient operator,
      PromiseMonitor monitor,
      SeededRandom random) {
    this.cluster = cluster;
    this.operator = operator;
    this.monitor = monitor;
    this.random = random;
  }

  /** Copies every disk, so that a node can later come back with an old one. */
  void backUp() {
    cluster.machines.forEach(machine -> backupsOf(machine).add(machine.disk.image()));
  }

  /** Cuts the machine's checkpoint files back to what they held at the last {@link #backUp}. */
  void rollBackCheckpoints(SimulatedMachine machine) {
    machine.disk.rollBack(SimulatedMachine.CHECKPOINTS, backupsOf(machine).getLast());
  }

  /** Returns what ends the fault. */
  Runnable inject(FaultType faultType, SimulatedMachine victim) {
    List<SimulatedMachine> host = cluster.onHost(victim.host);
    return switch (faultType) {
      case KILL -> {
        victim.stop();
        yield victim::start;
      }
      case KILL_WITH_STALE_CHECKPOINTS -> {
        cluster.machines.forEach(
            machine -> machine.disk.truncateSome(SimulatedMachine.CHECKPOINTS, random));
        yield inject(FaultType.KILL, victim);
      }
      case POWER_CUT -> powerOff(host, _ -> {});
      case EMPTY_DISK -> powerOff(host, machine -> machine.disk.restore(new TreeMap<>()));
      case OLD_DISK ->
          powerOff(host, machine -> machine.disk.restore(random.pick(backupsOf(machine))));
      case CORRUPT_DISK -> powerOff(host, machine -> machine.disk.corrupt(random));
      case ROT -> {
        victim.disk.rot(random.oneOf(0.2, 1.0), random);
        yield () -> {};
      }
      case ROT_IN_EVERY_FILE -> {
        victim.disk.rot(1, random);
        yield () -> {};
      }
      case DAMAGED_SPILLS -> {
        victim
            .incarnation()
            .ifPresent(it -> it.memory().damageSpills(random.oneOf(0.1, 1.0), random));
        yield () -> {};
      }
      case DESTRUCTION -> {
        host.forEach(SimulatedMachine::losePower);
        yield () -> {};
      }
      case BLACKOUT -> powerOff(cluster.machines, _ -> {});
      case PAUSE -> {
        victim.incarnation().ifPresent(incarnation -> incarnation.process().pause());
        yield victim
            .incarnation()
            .<Runnable>map(incarnation -> incarnation.process()::resume)
            .orElse(() -> {});
      }
      case PARTITION -> {
        Set<NodeId> side = someOf(cluster.machines, random.oneOf(0.0, 0.3));
        host.forEach(machine -> side.add(machine.id));
        yield cut(
            (from, to) -> side.contains(from) != side.contains(to), EnumSet.allOf(Traffic.class));
      }
      case ONE_WAY_PARTITION -> {
        boolean deaf = random.chance(0.5);
        yield cut((from, to) -> victim.id.equals(deaf ? to : from), EnumSet.allOf(Traffic.class));
      }
      case PARTIAL_PARTITION -> cut(linksOf(victim), EnumSet.allOf(Traffic.class));
      case BAD_LINK ->
          cut(
              linksOf(victim),
              random.oneOf(
                  EnumSet.of(Traffic.FACTS, Traffic.RANGES),
                  EnumSet.of(Traffic.RELAYED),
                  EnumSet.of(Traffic.CHECKPOINTS),
                  EnumSet.of(Traffic.CHECKPOINTS),
                  EnumSet.of(Traffic.PARTS),
                  EnumSet.of(Traffic.WAVES)));
      case FLAKY_LINKS -> {
        cluster.network.setLoss(1.0 / random.logUniform(20, 500));
        yield () -> cluster.network.setLoss(0);
      }
      case ELECTION -> {
        cluster.log.depose();
        yield () -> {};
      }
      case DRAIN -> drain(victim);
      case NEW_HOST -> {
        cluster.add("new" + cluster.machines.size(), random).start();
        yield () -> {};
      }
      case FULL_DISK -> {
        victim.disk.setFull(true);
        yield () -> victim.disk.setFull(false);
      }
      case SLOW_PROCESSORS -> {
        victim.incarnation().ifPresent(it -> it.process().setSlowdown(SLOWDOWN));
        yield () -> victim.incarnation().ifPresent(it -> it.process().setSlowdown(1));
      }
      case REPEATED_PAUSES -> {
        CompletableFuture<Void> healed = new CompletableFuture<>();
        long pauseNanos = random.logUniform(SECOND / 100, 10 * SECOND);
        victim.incarnation().ifPresent(it -> keepPausing(it.process(), pauseNanos, healed));
        yield () -> healed.complete(null);
      }
      case SLOW_DISK -> victim.diskQueue.limit(SLOW_BYTES_PER_SECOND);
      case HUNG_DISK -> victim.diskQueue.limit(0);
      case SLOW_LINK -> throttleLink(victim.id);
      case FULL_MEMORY -> {
        victim
            .incarnation()
            .ifPresent(incarnation -> incarnation.memory().refuse(random.oneOf(1, 1, 1000)));
        yield () -> victim.incarnation().ifPresent(incarnation -> incarnation.memory().refuse(0));
      }
    };
  }

  private void keepPausing(SimulatedProcess process, long nanos, CompletableFuture<Void> healed) {
    if (!healed.isDone()) {
      process.pause();
      CompletableFuture<Void> over = new CompletableFuture<>();
      var _ = over.runAfterEither(healed, process::resume);
      cluster.timeline.after(nanos, () -> over.complete(null));
      cluster.timeline.after(
          nanos * SLOWDOWN / (SLOWDOWN - 1), () -> keepPausing(process, nanos, healed));
    }
  }

  private Runnable throttleLink(NodeId node) {
    boolean inward = random.chance(0.7);
    boolean outward = !inward || random.chance(0.5);
    return cluster.network.throttle(
        frame ->
            !frame.traffic().urgent()
                && !frame.from().equals(frame.to())
                && ((inward && frame.to().equals(node)) || (outward && frame.from().equals(node))),
        SLOW_BYTES_PER_SECOND);
  }

  private Runnable powerOff(List<SimulatedMachine> machines, Consumer<SimulatedMachine> meanwhile) {
    machines.forEach(SimulatedMachine::losePower);
    machines.forEach(meanwhile);
    return () ->
        machines.forEach(
            machine -> cluster.timeline.after(random.logUniform(1, SECOND), machine::start));
  }

  private Runnable cut(BiPredicate<NodeId, NodeId> links, Set<Traffic> kinds) {
    return cluster.network.outage(
            links,
            kinds,
            random.oneOf(
                BlockedFrames.HELD,
                BlockedFrames.RESUMED,
                BlockedFrames.RESET,
                BlockedFrames.RESET,
                BlockedFrames.VANISHED))
        ::heal;
  }

  private BiPredicate<NodeId, NodeId> linksOf(SimulatedMachine victim) {
    Set<NodeId> peers = someOf(cluster.machines, 0.3);
    peers.add(random.pick(cluster.machines).id);
    return (from, to) ->
        (victim.id.equals(from) && peers.contains(to))
            || (victim.id.equals(to) && peers.contains(from));
  }

  private Runnable drain(SimulatedMachine victim) {
    // A refusal is in order: the cluster may be too small to spare the node.
    var drained =
        operator
            .call("a drain", service -> service.drain(Caller.OPERATOR, victim.id, true))
            .handle((_, _) -> true);
    return () -> {
      var _ = monitor.follow("the end of a drain", drained.thenCompose(_ -> takeBack(victim)));
    };
  }

  /** Only a node that has never joined is unknown: one that left stays drained. */
  private CompletableFuture<Void> takeBack(SimulatedMachine drained) {
    List<byte[]> log = cluster.log.entries();
    int asked = log.size();
    return operator
        .call("the end of a drain", service -> service.drain(Caller.OPERATOR, drained.id, false))
        .exceptionallyCompose(failure ->
            Refusal.of(failure).kind() == Refusal.Kind.NOT_FOUND
                    && MembershipLog.wasRightlyAbsent(drained.id, log, asked)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure));
  }

  private Set<NodeId> someOf(List<SimulatedMachine> machines, double fraction) {
    Set<NodeId> some = new HashSet<>();
    machines.stream().filter(_ -> random.chance(fraction)).forEach(machine -> some.add(machine.id));
    return some;
  }

  private List<NavigableMap<String, byte[]>> backupsOf(SimulatedMachine machine) {
    return backups.computeIfAbsent(machine.id, _ -> new ArrayList<>(List.of(new TreeMap<>())));
  }
}
