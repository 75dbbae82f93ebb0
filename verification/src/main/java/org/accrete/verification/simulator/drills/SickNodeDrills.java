package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.accrete.control.api.Sickness.Resource;
import org.accrete.control.state.Member;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.SimulatedNetwork;

/** Nodes that answer heartbeats, but are slow or hung. */
final class SickNodeDrills {
  private static final long SICK_NANOS = 80 * SECOND;

  static final List<Drill> ALL =
      List.of(
          sickInMidQuery("SLOW_PROCESSORS", FaultType.SLOW_PROCESSORS, Resource.PROCESSOR),
          sickInMidQuery("REPEATED_PAUSES", FaultType.REPEATED_PAUSES, Resource.PROCESSOR),
          sickInMidQuery("SLOW_DISK", FaultType.SLOW_DISK, Resource.DISK),
          sickInMidQuery("HUNG_DISK", FaultType.HUNG_DISK, Resource.DISK),
          sickInMidQuery("SLOW_LINK", FaultType.SLOW_LINK, Resource.LINK),
          new Drill("SLOW_LINK_OF_TWO", DrillSettings.slow(8), SickNodeDrills::slowLinkOfTwo),
          new Drill("SICK_LEADER_OF_THREE", DrillSettings.slow(3), SickNodeDrills::sickLeader),
          new Drill("HUNG_DISK_IN_A_LOAD", DrillSettings.of(4), SickNodeDrills::hungDiskInALoad),
          new Drill("GROWING_PAUSES", DrillSettings.of(5), SickNodeDrills::growingPauses),
          new Drill("MANY_SICK_NODES", DrillSettings.slow(11), SickNodeDrills::manySick),
          new Drill("MANY_HUNG_DISKS", DrillSettings.slow(11), SickNodeDrills::manyHung),
          new Drill("NOBODY_IS_SICK", DrillSettings.slow(5), SickNodeDrills::nobodyIsSick),
          new Drill(
              "BUSY_LEADER_ON_STARVED_PROCESSORS",
              DrillSettings.of(6).at(LatencyModel.STARVED),
              SickNodeDrills::busyLeader),
          new Drill(
              "LAST_COPY_ON_A_SICK_NODE",
              DrillSettings.of(5).withCopies(2),
              SickNodeDrills::lastCopyOnASickNode));

  private SickNodeDrills() {}

  /** The node is named, the query hardly waits for it, and it has work again once it is well. */
  private static Drill sickInMidQuery(String name, FaultType fault, Resource resource) {
    return new Drill(
        name,
        DrillSettings.slow(8),
        cluster -> {
          long first = cluster.submit(paths(cluster));
          cluster.finish(first);
          long faultFreeNanos = timeToEnd(cluster, cluster.submitAgain(first));
          NodeId victim = cluster.random().pick(cluster.nodes());
          long query = cluster.submitAgain(first);
          cluster.advance(faultFreeNanos / 4);
          cluster.inject(fault, victim, SICK_NANOS);
          long curedAt = cluster.timeline().now() + SICK_NANOS;
          long nanos = faultFreeNanos / 4 + timeToEnd(cluster, query);
          cluster.finish(query);
          cluster.assertAtMost(
              "seconds with a sick node", nanos / 1e9, 1.4 * faultFreeNanos / 1e9 + 10);
          await(
              cluster,
              "it alone is named",
              30,
              () -> sick(cluster).equals(Map.of(victim, resource)));
          cluster.advance(Math.max(0, curedAt - cluster.timeline().now()));
          await(
              cluster,
              "it has work again",
              60,
              () -> sick(cluster).isEmpty() && owns(cluster, victim));
        });
  }

  /** Each of the two reaches every other node at full speed. One of them gives up its work. */
  private static void slowLinkOfTwo(DrillCluster cluster) {
    long query = cluster.submit(paths(cluster));
    cluster.advance(15 * SECOND);
    List<NodeId> two = cluster.twoHolders();
    Runnable mend =
        cluster
            .network()
            .throttle(
                frame ->
                    !frame.traffic().urgent()
                        && !frame.from().equals(frame.to())
                        && two.containsAll(List.of(frame.from(), frame.to())),
                200);
    await(
        cluster,
        "one end has no work",
        40,
        () -> !two.stream().allMatch(node -> owns(cluster, node)));
    cluster.finish(query);
    await(
        cluster,
        "it alone is still named",
        0,
        () -> sick(cluster).size() == 1 && two.containsAll(sick(cluster).keySet()));
    mend.run();
    await(
        cluster,
        "both have work again",
        60,
        () -> sick(cluster).isEmpty() && two.stream().allMatch(node -> owns(cluster, node)));
  }

  private static void sickLeader(DrillCluster cluster) {
    long query = cluster.submit(paths(cluster));
    cluster.advance(5 * SECOND);
    NodeId leader = cluster.state().epoch().leader();
    cluster.inject(FaultType.SLOW_PROCESSORS, leader, SICK_NANOS);
    await(
        cluster,
        "it has neither the lead nor work",
        8,
        () -> !cluster.state().epoch().leader().equals(leader) && !owns(cluster, leader));
    await(cluster, "it keeps its vote", 0, () -> cluster.coordinators().contains(leader));
    cluster.finish(query);
  }

  /** Neither the load nor the seals wait for it as a backup. */
  private static void hungDiskInALoad(DrillCluster cluster) {
    long start = cluster.timeline().now();
    cluster.inject(FaultType.HUNG_DISK, cluster.random().pick(cluster.nodes()), SICK_NANOS);
    long query = cluster.submit(paths(cluster));
    cluster.assertAtMost("seconds to load and query", (cluster.awaitEnd(query) - start) / 1e9, 10);
    cluster.finish(query);
  }

  /** Each pause is shorter than the failure timeout, which the earlier ones have raised. */
  private static void growingPauses(DrillCluster cluster) {
    cluster.finish(cluster.submit(paths(cluster)));
    NodeId victim = cluster.workers().getFirst();
    for (int pause = 0; pause < 8 && sick(cluster).isEmpty(); pause++) {
      long nanos = Math.min(4 * SECOND, SECOND + pause * SECOND / 2);
      cluster.inject(FaultType.PAUSE, victim, nanos);
      cluster.advance(nanos + nanos / 4);
    }
    await(cluster, "it is relieved", 0, () -> !sick(cluster).isEmpty() && !owns(cluster, victim));
  }

  private static void manySick(DrillCluster cluster) {
    long query = cluster.submit(paths(cluster));
    cluster
        .workers()
        .subList(0, 4)
        .forEach(node -> cluster.inject(FaultType.SLOW_PROCESSORS, node, SICK_NANOS));
    await(cluster, "all four are named", 60, () -> sick(cluster).size() == 4);
    cluster.advance(5 * SECOND);
    await(
        cluster,
        "a quarter have no work",
        0,
        () -> cluster.nodes().stream().filter(node -> !owns(cluster, node)).count() == 2);
    cluster.finish(query);
  }

  /** Nothing is gained by leaving work with a hung disk, however many there are. */
  private static void manyHung(DrillCluster cluster) {
    long query = cluster.submit(paths(cluster));
    List<NodeId> hung = cluster.workers().subList(0, 4);
    hung.forEach(node -> cluster.inject(FaultType.HUNG_DISK, node, SICK_NANOS));
    await(cluster, "none has work", 60, () -> hung.stream().noneMatch(node -> owns(cluster, node)));
    cluster.finish(query);
  }

  /**
   * A hub, a brief pause, a brief stall of a disk, and then processors that are slow everywhere.
   */
  private static void nobodyIsSick(DrillCluster cluster) {
    long hub = cluster.submit(DrillPrograms.paths(DrillPrograms.star(2_000), 5));
    long epoch = cluster.state().epoch().number();
    cluster.finish(hub);
    long query = cluster.submit(paths(cluster));
    cluster.inject(FaultType.PAUSE, cluster.workers().getFirst(), SECOND);
    cluster.advance(5 * SECOND);
    cluster.inject(FaultType.HUNG_DISK, cluster.workers().getFirst(), 3 * SECOND);
    cluster.inject(FaultType.SLOW_PROCESSORS, cluster.workers().getLast(), 3 * SECOND);
    cluster.advance(5 * SECOND);
    cluster.nodes().forEach(node -> cluster.inject(FaultType.SLOW_PROCESSORS, node, 60 * SECOND));
    cluster.finish(cluster.submitAgain(hub));
    cluster.finish(query);
    cluster.assertAtMost("new epochs", cluster.state().epoch().number() - epoch, 0);
  }

  /** The leader's steps take seconds, and nobody else's do. */
  private static void busyLeader(DrillCluster cluster) {
    long first =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 150, 150), 1));
    List<Long> others = IntStream.range(0, 5).mapToObj(_ -> cluster.submitAgain(first)).toList();
    cluster.finish(first);
    others.forEach(cluster::finish);
    cluster.assertAtMost(
        "verdicts",
        cluster.timeline().trace().stream().filter(line -> line.contains(" is sick")).count(),
        0);
  }

  /** The other holder is destroyed just as a node is relieved, before any new copy is made. */
  private static void lastCopyOnASickNode(DrillCluster cluster) {
    long first = cluster.submit(paths(cluster));
    cluster.finish(first);
    cluster.settle();
    List<NodeId> holders = cluster.twoHolders();
    var noRepair =
        cluster
            .network()
            .outage(
                (_, _) -> true,
                Set.of(Network.Traffic.PARTS),
                SimulatedNetwork.BlockedFrames.VANISHED);
    for (int pause = 0; pause < 30; pause++) {
      cluster.inject(FaultType.PAUSE, holders.getFirst(), 9 * SECOND / 10);
      cluster.advance(SECOND);
    }
    await(cluster, "it is relieved", 0, () -> !owns(cluster, holders.getFirst()));
    cluster.inject(FaultType.SLOW_PROCESSORS, holders.getFirst(), SICK_NANOS);
    cluster.destroy(List.of(holders.getLast()));
    noRepair.heal();
    long query = cluster.submitAgain(first);
    cluster.assertAtMost("seconds from the last copy", timeToEnd(cluster, query) / 1e9, 30);
    cluster.finish(query);
  }

  private static Example paths(DrillCluster cluster) {
    return DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 15);
  }

  private static long timeToEnd(DrillCluster cluster, long query) {
    long start = cluster.timeline().now();
    return cluster.awaitEnd(query) - start;
  }

  private static Map<NodeId, Resource> sick(DrillCluster cluster) {
    Map<NodeId, Resource> sick = new TreeMap<>();
    for (Member member : cluster.state().members()) {
      member.sickness().ifPresent(sickness -> sick.put(member.id(), sickness.resource()));
    }
    return sick;
  }

  private static boolean owns(DrillCluster cluster, NodeId node) {
    return cluster.state().view().placement().stream().anyMatch(each -> each.owner().equals(node));
  }

  private static void await(
      DrillCluster cluster, String what, int mostSeconds, BooleanSupplier holds) {
    int seconds = 0;
    for (; seconds <= mostSeconds && !holds.getAsBoolean(); seconds++) {
      cluster.advance(SECOND);
    }
    cluster.assertAtMost("seconds until " + what, seconds, mostSeconds);
  }
}
