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
import org.accrete.base.world.Network.Traffic;
import org.accrete.base.world.NodeId;
import org.accrete.control.api.Caller;
import org.accrete.control.api.Refusal;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.simulator.world.SimulatedNetwork.Fate;

/** Carries out each {@link Mishap}. */
final class Damage {
  private final Cluster cluster;
  private final Client operator;
  private final Witness witness;
  private final Dice dice;
  private final Map<NodeId, List<NavigableMap<String, byte[]>>> backups = new HashMap<>();

  Damage(Cluster cluster, Client operator, Witness witness, Dice dice) {
    this.cluster = cluster;
    this.operator = operator;
    this.witness = witness;
    this.dice = dice;
  }

  /** Copies every disk, so that a node can later come back with an old one. */
  void backUp() {
    cluster.machines.forEach(machine -> backupsOf(machine).add(machine.disk.image()));
  }

  /** Returns what ends the mishap. */
  Runnable inflict(Mishap mishap, Machine victim) {
    List<Machine> host = cluster.onHost(victim.host);
    return switch (mishap) {
      case KILL -> {
        victim.stop();
        yield victim::start;
      }
      case KILL_WITH_STALE_CHECKPOINTS -> {
        cluster.machines.forEach(machine -> machine.disk.truncateSome(Machine.CHECKPOINTS, dice));
        yield inflict(Mishap.KILL, victim);
      }
      case POWER_CUT -> powerOff(host, _ -> {});
      case EMPTY_DISK -> powerOff(host, machine -> machine.disk.restore(new TreeMap<>()));
      case OLD_DISK ->
          powerOff(host, machine -> machine.disk.restore(dice.pick(backupsOf(machine))));
      case CORRUPT_DISK -> powerOff(host, machine -> machine.disk.corrupt(dice));
      case DESTRUCTION -> {
        host.forEach(Machine::losePower);
        yield () -> {};
      }
      case BLACKOUT -> powerOff(cluster.machines, _ -> {});
      case PAUSE -> {
        victim.life().ifPresent(life -> life.process().pause());
        yield victim.life().<Runnable>map(life -> life.process()::resume).orElse(() -> {});
      }
      case PARTITION -> {
        Set<NodeId> side = someOf(cluster.machines, dice.oneOf(0.0, 0.3));
        host.forEach(machine -> side.add(machine.id));
        yield cut(
            (from, to) -> side.contains(from) != side.contains(to), EnumSet.allOf(Traffic.class));
      }
      case ONE_WAY_PARTITION -> {
        boolean deaf = dice.chance(0.5);
        yield cut((from, to) -> victim.id.equals(deaf ? to : from), EnumSet.allOf(Traffic.class));
      }
      case PARTIAL_PARTITION -> cut(linksOf(victim), EnumSet.allOf(Traffic.class));
      case BAD_LINK ->
          cut(
              linksOf(victim),
              EnumSet.of(
                  dice.oneOf(
                      Traffic.FACTS,
                      Traffic.RELAYED,
                      Traffic.CHECKPOINTS,
                      Traffic.CHECKPOINTS,
                      Traffic.PARTS,
                      Traffic.WAVES)));
      case FLAKY_LINKS -> {
        cluster.network.setLoss(1.0 / dice.magnitude(20, 500));
        yield () -> cluster.network.setLoss(0);
      }
      case ELECTION -> {
        cluster.log.depose();
        yield () -> {};
      }
      case DRAIN -> drain(victim);
      case NEW_HOST -> {
        cluster.add("new" + cluster.machines.size(), dice).start();
        yield () -> {};
      }
      case FULL_DISK -> {
        victim.disk.setFull(true);
        yield () -> victim.disk.setFull(false);
      }
      case FULL_MEMORY -> {
        victim.life().ifPresent(life -> life.memory().refuse(dice.oneOf(1, 1, 1000)));
        yield () -> victim.life().ifPresent(life -> life.memory().refuse(0));
      }
    };
  }

  private Runnable powerOff(List<Machine> machines, Consumer<Machine> meanwhile) {
    machines.forEach(Machine::losePower);
    machines.forEach(meanwhile);
    return () ->
        machines.forEach(
            machine -> cluster.timeline.after(dice.magnitude(1, SECOND), machine::start));
  }

  private Runnable cut(BiPredicate<NodeId, NodeId> links, Set<Traffic> kinds) {
    return cluster.network.cut(
            links, kinds, dice.oneOf(Fate.HELD, Fate.HELD, Fate.RESET, Fate.RESET, Fate.VANISHED))
        ::heal;
  }

  private BiPredicate<NodeId, NodeId> linksOf(Machine victim) {
    Set<NodeId> peers = someOf(cluster.machines, 0.3);
    peers.add(dice.pick(cluster.machines).id);
    return (from, to) ->
        (victim.id.equals(from) && peers.contains(to))
            || (victim.id.equals(to) && peers.contains(from));
  }

  private Runnable drain(Machine victim) {
    // A refusal is in order: the cluster may be too small to spare the node.
    var drained =
        operator
            .call("a drain", service -> service.drain(Caller.OPERATOR, victim.id, true))
            .handle((_, _) -> true);
    return () -> {
      var _ = witness.follow("the end of a drain", drained.thenCompose(_ -> takeBack(victim)));
    };
  }

  /**
   * A drained node that is then lost has left the cluster, and is no longer draining if it returns.
   */
  private CompletableFuture<Void> takeBack(Machine drained) {
    List<byte[]> log = cluster.log.entries();
    int asked = log.size();
    return operator
        .call("the end of a drain", service -> service.drain(Caller.OPERATOR, drained.id, false))
        .exceptionallyCompose(failure ->
            Refusal.of(failure).kind() == Refusal.Kind.NOT_FOUND
                    && Departures.wasRightlyAbsent(drained.id, log, asked)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(failure));
  }

  private Set<NodeId> someOf(List<Machine> machines, double share) {
    Set<NodeId> some = new HashSet<>();
    machines.stream().filter(_ -> dice.chance(share)).forEach(machine -> some.add(machine.id));
    return some;
  }

  private List<NavigableMap<String, byte[]>> backupsOf(Machine machine) {
    return backups.computeIfAbsent(machine.id, _ -> new ArrayList<>(List.of(new TreeMap<>())));
  }
}
