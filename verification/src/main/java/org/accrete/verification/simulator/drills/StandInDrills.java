package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.accrete.control.api.Caller;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.storage.message.StorageFrame;
import org.accrete.storage.message.StorageMessage;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.SimulatedNetwork.Frame;

/** One node takes its copies so slowly that it needs minutes for them, and is otherwise well. */
final class StandInDrills {
  private static final int CHUNK_BYTES = 32;
  private static final long LAGGING_BYTES_PER_SECOND = 30;
  private static final int MOST_SECONDS = 20;

  private static final DrillSettings NINE =
      DrillSettings.of(9).withLargeRows(100).withChunksOf(CHUNK_BYTES);

  static final List<Drill> ALL =
      List.of(
          new Drill("STAND_INS_FOR_AN_ANSWER", NINE.withRacks(3), StandInDrills::forAnAnswer),
          new Drill("STAND_INS_FOR_A_LOAD", NINE.withRacks(3), StandInDrills::forALoad),
          new Drill(
              "ONLY_A_STAND_IN_IS_LEFT", NINE.withCoordinators(5), StandInDrills::onlyOneIsLeft),
          new Drill("FAULT_OF_A_STAND_IN", NINE, StandInDrills::faultOfAStandIn),
          new Drill("STAND_IN_DRAINED", NINE, StandInDrills::standInDrained));

  private StandInDrills() {}

  static void forAnAnswer(DrillCluster cluster) {
    long first = warmUp(cluster);
    Laggard laggard = new Laggard(cluster);
    long query = cluster.submitAgain(first);
    cluster.awaitEnd(query);

    cluster.assertAtMost(
        "seconds that the laggard adds",
        cluster.status(query).seconds() - cluster.status(first).seconds(),
        MOST_SECONDS);
    requireCopiesUntilHome(cluster, laggard, answerOf(cluster, query));
    cluster.finish(query);
  }

  static void forALoad(DrillCluster cluster) {
    Laggard laggard = new Laggard(cluster);
    long query = cluster.submitClustered(paths(cluster), "from");

    requireCopiesUntilHome(cluster, laggard, cluster.copies().stored());
    cluster.finish(query);
  }

  /** A part's two other holders are destroyed as its answer is acknowledged. */
  static void onlyOneIsLeft(DrillCluster cluster) {
    long first = warmUp(cluster);
    Laggard laggard = new Laggard(cluster);
    long query = cluster.submitAgain(first);
    cluster.awaitEnd(query);
    Part part = cluster.random().pick(laggard.lacked(answerOf(cluster, query)));

    cluster.destroy(
        replicasOf(cluster, part).allHolders().stream()
            .filter(node -> !node.equals(laggard.node))
            .toList());
    laggard.heal.run();

    cluster.finish(query);
    cluster.settle();
    requireAtLeast("hosts", 3, answerOf(cluster, query), cluster.copies()::hosts, cluster);
  }

  /** The fault strikes while the stand-in fetches its first part, or soon after. */
  static void faultOfAStandIn(DrillCluster cluster) {
    long first = warmUp(cluster);
    Laggard laggard = new Laggard(cluster);
    List<NodeId> standIns = new ArrayList<>();
    cluster
        .network()
        .watch(frame -> {
          if (messageOf(frame).orElse(null) instanceof StorageMessage.Offer offer
              && offer.role() == StorageMessage.Role.STAND_IN) {
            standIns.add(frame.to());
          }
        });
    long query = cluster.submitAgain(first);
    cluster.timeline().runUntil(() -> !standIns.isEmpty(), 60 * SECOND);
    cluster.advance(cluster.random().logUniform(SECOND / 1000, 2 * SECOND));

    FaultType fault =
        cluster
            .random()
            .oneOf(FaultType.KILL, FaultType.EMPTY_DISK, FaultType.PAUSE, FaultType.DRAIN);
    cluster.inject(
        fault, standIns.getFirst(), cluster.random().logUniform(SECOND / 2, 20 * SECOND));
    cluster.timeline().after(30 * SECOND, laggard.heal);
    cluster.awaitEnd(query);

    List<Part> answer = answerOf(cluster, query);
    requireAtLeast("hosts", 2, answer, cluster.copies()::hosts, cluster);
    long homeBy = cluster.timeline().now() + 30 * SECOND;
    cluster.finish(query);
    cluster.advance(homeBy - cluster.timeline().now());
    cluster.finish(query);
    requireAllHome(cluster, answer);
  }

  /** When the status first says that the node may be stopped, no part needs it. */
  static void standInDrained(DrillCluster cluster) {
    long first = warmUp(cluster);
    Laggard laggard = new Laggard(cluster);
    long query = cluster.submitAgain(first);
    cluster.awaitEnd(query);
    List<Part> answer = answerOf(cluster, query);
    Part part = cluster.random().pick(laggard.lacked(answer));
    List<NodeId> standIns = new ArrayList<>(cluster.copies().nodes(part));
    standIns.removeAll(replicasOf(cluster, part).allHolders());
    NodeId drained = standIns.getFirst();

    cluster.ask(service -> service.drain(Caller.OPERATOR, drained, true));
    cluster.timeline().after(30 * SECOND, laggard.heal);
    for (int tenths = 0; !mayBeStopped(cluster, drained); tenths++) {
      cluster.assertAtMost("seconds that the drain takes", tenths / 10, 100);
      cluster.advance(SECOND / 10);
    }

    requireAtLeast(
        "other nodes",
        3,
        answer,
        each -> cluster.copies().nodes(each).stream().filter(node -> !node.equals(drained)).count(),
        cluster);
    cluster.finish(query);
  }

  private static boolean mayBeStopped(DrillCluster cluster, NodeId node) {
    return !cluster.state().view().holdsAnyPartition(node)
        && cluster.ask(service -> service.cluster()).underReplicated() == 0;
  }

  private static void requireCopiesUntilHome(
      DrillCluster cluster, Laggard laggard, List<Part> parts) {
    cluster.assertAtMost("drills with no stand-in", laggard.lacked(parts).isEmpty() ? 1 : 0, 0);
    for (int second = 0; second < 30; second++) {
      requireAtLeast("racks", 3, parts, cluster.copies()::racks, cluster);
      cluster.advance(SECOND);
    }
    laggard.heal.run();
    requireAllHome(cluster, parts);
  }

  private static void requireAllHome(DrillCluster cluster, List<Part> parts) {
    cluster.settle();
    cluster.advance(30 * SECOND);
    long astray =
        parts.stream()
            .filter(part ->
                !Set.copyOf(cluster.copies().nodes(part))
                    .equals(Set.copyOf(replicasOf(cluster, part).allHolders())))
            .count();
    cluster.assertAtMost("parts that are not with just their replicas", astray, 0);
  }

  private static void requireAtLeast(
      String what, int least, List<Part> parts, ToLongFunction<Part> count, DrillCluster cluster) {
    cluster.assertAtMost(
        "parts on too few " + what,
        parts.stream().filter(part -> count.applyAsLong(part) < least).count(),
        0);
  }

  /** Returns a finished query, whose input has all its copies. */
  private static long warmUp(DrillCluster cluster) {
    long query = cluster.submitClustered(paths(cluster), "from");
    cluster.finish(query);
    cluster.settle();
    return query;
  }

  private static Example paths(DrillCluster cluster) {
    return DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 20), 1);
  }

  private static List<Part> answerOf(DrillCluster cluster, long query) {
    Catalogue state = cluster.state();
    return state.get(QueryOutcome.class, query).answers().values().stream()
        .flatMap(table -> state.parts(table).stream())
        .toList();
  }

  private static ReplicaSet replicasOf(DrillCluster cluster, Part part) {
    return cluster.state().view().placement().get(cluster.state().view().partitionOf(part));
  }

  private static Optional<StorageMessage> messageOf(Frame frame) {
    return Optional.of(frame)
        .filter(each -> each.traffic() == Traffic.PARTS)
        .map(each -> StorageFrame.decode(each.bytes()).message());
  }

  /** A node to which the chunks of data sets and answers crawl unless it owns them. */
  private static final class Laggard {
    final NodeId node;
    final Runnable heal;
    private final DrillCluster cluster;

    Laggard(DrillCluster cluster) {
      this.cluster = cluster;
      node = cluster.random().pick(cluster.nodes());
      heal = cluster.network().throttle(this::crawls, LAGGING_BYTES_PER_SECOND);
    }

    List<Part> lacked(List<Part> parts) {
      return parts.stream()
          .filter(part -> replicasOf(cluster, part).allHolders().contains(node))
          .filter(part -> !cluster.copies().nodes(part).contains(node))
          .toList();
    }

    private boolean crawls(Frame frame) {
      return frame.to().equals(node)
          && messageOf(frame).orElse(null) instanceof StorageMessage.Chunk(Part part, _)
          && cluster.state().isIrreplaceable(part.table())
          && !replicasOf(cluster, part).owner().equals(node);
    }
  }
}
