package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import org.accrete.control.api.Caller;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.DatasetRecord;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.table.Part;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Losses that take two copies of loaded data at once. */
final class ThirdCopyDrills {
  private static final int RACKS = 3;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "ONE_COPY_OVERWRITTEN_AND_ANOTHER_DESTROYED",
              DrillSettings.of(5).withLateScrubbing(),
              ThirdCopyDrills::oneCopyOverwrittenAndAnotherDestroyed),
          new Drill(
              "TWO_HOSTS_OF_FIVE_DESTROYED",
              DrillSettings.slow(5).withCoordinators(5),
              ThirdCopyDrills::twoHostsDestroyed),
          new Drill(
              "RACK_DESTROYED",
              DrillSettings.slow(9).withRacks(RACKS),
              ThirdCopyDrills::rackDestroyed),
          new Drill(
              "RACK_DESTROYED_BEFORE_THE_THIRD_COPY",
              DrillSettings.of(9).withPartitionsFollowingSize().withRacks(RACKS).withCopies(2),
              ThirdCopyDrills::rackDestroyedAfterALoad),
          new Drill(
              "THIRD_COPY_IS_ADDED_LATER",
              DrillSettings.of(5).withCopies(2),
              ThirdCopyDrills::thirdCopyIsAddedLater),
          new Drill(
              "THREE_COPIES_THROUGH_A_DRAIN",
              DrillSettings.of(6),
              ThirdCopyDrills::threeCopiesThroughADrain),
          new Drill(
              "COLD_REPLICA_DRAINED_IN_A_LONG_STAGE",
              DrillSettings.slow(6).withRacks(RACKS),
              ThirdCopyDrills::drainedInALongStage),
          new Drill(
              "THREE_COPIES_THROUGH_REPARTITIONING",
              DrillSettings.of(3).withPartitionsFollowingSize().withRacks(RACKS),
              ThirdCopyDrills::threeCopiesThroughRepartitioning));

  private ThirdCopyDrills() {}

  /** The two are the owner and the backup of some part, so only its cold replica is left. */
  static void oneCopyOverwrittenAndAnotherDestroyed(DrillCluster cluster) {
    long first = loadAndSettle(cluster, 1);
    Catalogue state = cluster.state();
    Part part = cluster.random().pick(cluster.copies().stored());
    List<NodeId> holders = state.view().placement().get(state.view().partitionOf(part)).holders();
    int destroyed = cluster.random().between(0, 1);
    cluster.copies().overwrite(holders.get(1 - destroyed));
    cluster.destroy(List.of(holders.get(destroyed)));
    cluster.dropViewsUnder(first);
    cluster.finish(cluster.submitAgain(first));
    requireCopies(cluster, 3);
  }

  static void twoHostsDestroyed(DrillCluster cluster) {
    List<NodeId> victims = new ArrayList<>(cluster.nodes());
    while (victims.size() > 2) {
      victims.remove(cluster.random().pick(victims));
    }
    destroyUnderAQuery(cluster, victims);
    requireCopies(cluster, 3);
  }

  static void rackDestroyed(DrillCluster cluster) {
    destroyUnderAQuery(cluster, someRack(cluster));
    requireCopies(cluster, 3);
    requireTwoRacks(cluster);
  }

  private static void requireTwoRacks(DrillCluster cluster) {
    cluster.assertAtMost(
        "parts in one rack",
        cluster.copies().stored().stream().filter(part -> cluster.copies().racks(part) < 2).count(),
        0);
  }

  /** The two copies at which a load is acknowledged are in different racks. */
  static void rackDestroyedAfterALoad(DrillCluster cluster) {
    long query = cluster.submit(paths(cluster, 1));
    requireTwoRacks(cluster);
    cluster.destroy(someRack(cluster));
    cluster.finish(query);
    cluster.dropViewsUnder(query);
    cluster.finish(cluster.submitAgain(query));
  }

  /** As after an upgrade from a release that kept two copies. */
  static void thirdCopyIsAddedLater(DrillCluster cluster) {
    long first = loadAndSettle(cluster, 1);
    requireCopies(cluster, 2);
    cluster.restartWithCopies(3);
    requireCopies(cluster, 3);
    cluster.finish(cluster.submitAgain(first));
  }

  static void threeCopiesThroughADrain(DrillCluster cluster) {
    loadAndSettle(cluster, 1);
    cluster.inject(FaultType.DRAIN, cluster.random().pick(cluster.workers()), 30 * SECOND);
    requireThreeCopiesForAMinute(cluster);
  }

  /** Some moves change only backups, and the node stays their cold replica until they are made. */
  static void drainedInALongStage(DrillCluster cluster) {
    long query = cluster.submit(paths(cluster, 300));
    NodeId node = cluster.random().pick(cluster.nodes());
    cluster.advance(25 * SECOND);
    for (int host = 0; host < 3; host++) {
      cluster.inject(FaultType.NEW_HOST, node, 0);
    }
    cluster.advance(SECOND);
    cluster.ask(service -> service.drain(Caller.OPERATOR, node, true));
    for (int seconds = 0; cluster.state().view().holdsAnyPartition(node); seconds++) {
      cluster.assertAtMost("seconds that the drain takes", seconds, 100);
      cluster.advance(SECOND);
    }
    cluster.assertAtMost(
        "queries that ended first", cluster.status(query).state().ended() ? 1 : 0, 0);
    cluster.finish(query);
  }

  static void threeCopiesThroughRepartitioning(DrillCluster cluster) {
    loadAndSettle(cluster, 1);
    int before = cluster.state().view().placement().size();
    while (cluster.nodes().size() < 15) {
      cluster.inject(FaultType.NEW_HOST, cluster.nodes().getFirst(), 0);
    }
    requireThreeCopiesForAMinute(cluster);
    cluster.assertAtMost(
        "partitions too few", before + 1 - cluster.state().view().placement().size(), 0);
  }

  /** No part ever has fewer than three files, and in the end none has more. */
  private static void requireThreeCopiesForAMinute(DrillCluster cluster) {
    long fewest = Long.MAX_VALUE;
    for (int tenth = 0; tenth < 600; tenth++) {
      cluster.advance(SECOND / 10);
      fewest =
          cluster.copies().stored().stream()
              .mapToLong(cluster.copies()::hosts)
              .reduce(fewest, Math::min);
    }
    cluster.assertAtMost("copies lacking at some moment", 3 - fewest, 0);
    requireCopies(cluster, 3);
  }

  private static void destroyUnderAQuery(DrillCluster cluster, List<NodeId> victims) {
    long first = loadAndSettle(cluster, 30);
    double seconds = cluster.status(first).seconds();
    cluster.dropViewsUnder(first);
    long query = cluster.submitAgain(first);
    cluster.advance((long) (seconds * SECOND * cluster.random().between(5, 80) / 100));
    cluster.destroy(victims);
    cluster.finish(query);
    cluster.dropViewsUnder(first);
    cluster.finish(cluster.submitAgain(first));
    // That answer had only two copies, and the status would wait for them.
    cluster.ask(service -> service.forget(Caller.OPERATOR, first));
  }

  /** Loads a graph, clustered or not, and returns a finished query over it. */
  private static long loadAndSettle(DrillCluster cluster, int tries) {
    Example job = paths(cluster, tries);
    long query =
        cluster.random().chance(0.5) ? cluster.submit(job) : cluster.submitClustered(job, "from");
    cluster.finish(query);
    cluster.settle();
    return query;
  }

  private static Example paths(DrillCluster cluster, int tries) {
    return DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), tries);
  }

  private static List<NodeId> someRack(DrillCluster cluster) {
    return cluster.rackOf(cluster.random().pick(cluster.nodes()));
  }

  static void requireAtLeast(DrillCluster cluster, int copies) {
    cluster.assertAtMost(
        "parts that lack a copy",
        cluster.copies().stored().stream()
            .filter(part -> cluster.copies().hosts(part) < copies)
            .count(),
        0);
  }

  /**
   * Once spare files have gone, data sets and answers have so many copies, and nothing else more
   * than two.
   */
  private static void requireCopies(DrillCluster cluster, int copies) {
    cluster.settle();
    requireAtLeast(cluster, copies);
    List<Part> stored = new ArrayList<>(cluster.copies().stored());
    cluster.state().answerTables().forEach(table -> stored.addAll(cluster.state().parts(table)));
    cluster.assertAtMost(
        "parts that lack a copy, with those of answers",
        stored.stream().filter(part -> cluster.copies().hosts(part) < copies).count(),
        0);
    cluster.advance(30 * SECOND);
    cluster.state().all(DatasetRecord.class).forEach(each -> stored.add(each.file()));
    long surplus =
        cluster.state().all(TableParts.class).stream()
            .flatMap(table -> table.parts().stream())
            .filter(part -> cluster.copies().hosts(part) > (stored.contains(part) ? copies : 2))
            .count();
    cluster.assertAtMost("parts with a copy too many", surplus, 0);
  }
}
