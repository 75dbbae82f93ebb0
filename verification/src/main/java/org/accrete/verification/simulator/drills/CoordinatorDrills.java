package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.function.Consumer;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.Refusal;
import org.accrete.core.env.NodeId;
import org.accrete.core.rows.RelationSchema;
import org.accrete.verification.simulator.CoordinatorDisks;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Coordinators that never come back, or come back on the wrong disks. */
final class CoordinatorDrills {
  static final List<Drill> ALL =
      List.of(
          new Drill(
              "COORDINATORS_DESTROYED",
              DrillSettings.slow(8),
              CoordinatorDrills::allOfTheFirstAreDestroyed),
          new Drill(
              "START_ON_EMPTY_DISKS", DrillSettings.of(6), CoordinatorDrills::startOnEmptyDisks),
          new Drill(
              "REQUEST_AFTER_WRONG_START",
              DrillSettings.of(6),
              CoordinatorDrills::askAWorkerAfterAWrongStart),
          new Drill(
              "REQUEST_AFTER_START_ON_OLD_DISKS",
              DrillSettings.of(6),
              CoordinatorDrills::askAWorkerAfterAStartOnOldDisks),
          new Drill("START_ON_OLD_DISKS", DrillSettings.of(6), CoordinatorDrills::startOnOldDisks));

  private CoordinatorDrills() {}

  /** Afterwards, a worker with an empty disk knows no address but theirs. */
  static void allOfTheFirstAreDestroyed(DrillCluster cluster) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 200));
    for (NodeId founder : cluster.coordinators()) {
      cluster.inject(FaultType.DESTRUCTION, founder, SECOND);
      cluster.advance(3 * SECOND);
      cluster.assertAtMost("coordinators said to vote", voting(cluster), 2);
      cluster.advance(20 * SECOND);
      cluster.assertAtMost("coordinators that are missing", 3 - voting(cluster), 0);
      for (int waited = 0; cluster.ask(ClusterService::cluster).degraded(); waited++) {
        cluster.assertAtMost("seconds more until everything has two copies", waited, 60);
        cluster.advance(SECOND);
      }
    }
    cluster.finish(query);
    cluster.inject(FaultType.EMPTY_DISK, cluster.workers().getLast(), 5 * SECOND);
    cluster.advance(10 * SECOND);
    cluster.settle();
    cluster.finish(cluster.submitAgain(query));
  }

  static void startOnEmptyDisks(DrillCluster cluster) {
    wrongStart(cluster, cluster.emptyCoordinatorDisks(), CoordinatorDrills::waiveConflicts);
  }

  /** A worker must not pass on what another cluster says of its clients' queries. */
  static void askAWorkerAfterAWrongStart(DrillCluster cluster) {
    askAWorker(cluster, cluster.emptyCoordinatorDisks(), CoordinatorDrills::waiveConflicts);
  }

  static void askAWorkerAfterAStartOnOldDisks(DrillCluster cluster) {
    askAWorker(cluster, cluster.copyCoordinatorDisks(), _ -> {});
  }

  private static void askAWorker(
      DrillCluster cluster, CoordinatorDisks wrong, Consumer<DrillCluster> insist) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 300, 50), 1));
    cluster.finish(query);
    NodeId worker = cluster.workers().getFirst();
    cluster.restartCoordinatorsOn(wrong);
    // They start after a second, so this request is waiting when the first of them leads.
    cluster.advance(SECOND + SECOND / 100);
    assertNotServedAt(cluster, cluster.coordinators().getFirst());
    cluster.advance(15 * SECOND);
    insist.accept(cluster);
    Refusal.Kind kind =
        cluster.await(
            cluster
                .askAt(worker, service -> service.status(query))
                .handle((_, failure) -> Refusal.of(failure).kind()));
    cluster.assertAtMost(
        "final answers from the wrong cluster", kind.isWorthRepeating() ? 0 : 1, 0);
  }

  private static void assertNotServedAt(DrillCluster cluster, NodeId node) {
    boolean served =
        cluster.await(
            cluster
                .askAt(node, service -> service.status(1))
                .handle((_, failure) ->
                    failure == null || !Refusal.of(failure).kind().isWorthRepeating()));
    cluster.assertAtMost("final answers while the workers object", served ? 1 : 0, 0);
  }

  /**
   * A worker's objection to old disks cannot be waived. So the coordinators start on those disks
   * again while every worker is away, and the operator goes on without them until they return.
   */
  private static void serveWithoutWorkers(DrillCluster cluster, CoordinatorDisks old) {
    List<NodeId> workers = cluster.workers();
    workers.forEach(worker -> cluster.inject(FaultType.KILL, worker, 30 * SECOND));
    cluster.restartCoordinatorsOn(old);
    cluster.advance(15 * SECOND);
    NodeId coordinator = cluster.coordinators().getFirst();
    assertNotServedAt(cluster, coordinator);
    cluster.await(
        cluster.askAt(
            coordinator, service -> service.drain(Caller.OPERATOR, workers.getFirst(), true)));
  }

  private static void waiveConflicts(DrillCluster cluster) {
    NodeId coordinator = cluster.coordinators().getFirst();
    for (NodeId worker : cluster.workers()) {
      cluster.await(
          cluster.askAt(coordinator, service -> service.drain(Caller.OPERATOR, worker, true)));
    }
  }

  static void startOnOldDisks(DrillCluster cluster) {
    CoordinatorDisks old = cluster.copyCoordinatorDisks();
    wrongStart(cluster, old, _ -> serveWithoutWorkers(cluster, old));
  }

  /**
   * The wrong coordinators serve nobody. When the operator insists, they issue table ids beyond
   * those of the workers' files.
   */
  private static void wrongStart(
      DrillCluster cluster, CoordinatorDisks wrong, Consumer<DrillCluster> insist) {
    long query =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 300, 50), 1));
    cluster.finish(query);
    cluster.settle();
    CoordinatorDisks right = cluster.restartCoordinatorsOn(wrong);
    cluster.inject(FaultType.KILL, cluster.workers().getFirst(), SECOND);
    cluster.advance(15 * SECOND);
    NodeId coordinator = cluster.coordinators().getFirst();
    assertNotServedAt(cluster, coordinator);
    insist.accept(cluster);
    for (int i = 0; i < 50; i++) {
      LoadRequest load =
          new LoadRequest("load" + i, "d" + i, List.of(RelationSchema.ofNumbers("e", "x")), false);
      long id =
          cluster.await(
              cluster.askAt(coordinator, service -> service.beginLoad(Caller.OPERATOR, load)));
      cluster.await(
          cluster.askAt(coordinator, service -> service.commitLoad(Caller.OPERATOR, id, 0)));
    }
    cluster.advance(60 * SECOND);
    ClusterReport status = cluster.await(cluster.askAt(coordinator, ClusterService::cluster));

    cluster.restartCoordinatorsOn(right);
    cluster.settle();
    cluster.finish(cluster.submitAgain(query));
    cluster.assertAtMost(
        "workers that were not reported as kept out",
        cluster.workers().size() - status.coordination().warnings().size(),
        0);
  }

  private static int voting(DrillCluster cluster) {
    return cluster.ask(ClusterService::cluster).coordination().voting();
  }
}
