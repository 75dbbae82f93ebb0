package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.Network;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Store;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.GraphShape;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.SealDetector;

/** Faults in the floods that find components, on every {@link GraphShape}. */
final class FloodDrills {

  static final List<Drill> ALL =
      List.of(
          new Drill("FLOOD_SEALS", DrillSettings.of(5).withHubRows(20), FloodDrills::asItSeals),
          new Drill(
              "FAULTS_IN_FLOODS",
              DrillSettings.slow(5).withGenerationsOf(10 * MILLISECOND).withHubRows(20),
              FloodDrills::atAnyTime),
          new Drill(
              "FAULTS_IN_FLOODS_THAT_SPILL",
              DrillSettings.slow(5).shortOfMemory(),
              FloodDrills::atAnyTime),
          new Drill(
              "FAULTS_IN_FLOODS_WITH_UNCOPIED_TABLES",
              DrillSettings.slow(5).withLargeRows(100).withGroupedCells(),
              FloodDrills::afterTheFirstFlood),
          new Drill(
              "FAULTS_AS_VERTICES_ARE_GROUPED",
              DrillSettings.slow(5).withGroupedCells(),
              FloodDrills::inTheLaterStages),
          new Drill(
              "FAULTS_AS_CELLS_ARE_BROADCAST",
              DrillSettings.slow(5).withLargeRows(100),
              FloodDrills::inTheLaterStages),
          new Drill(
              "FAULTS_AS_CONTACTS_ARE_FILTERED",
              DrillSettings.slow(5).withLargeRows(100),
              FloodDrills::asContactsAreFiltered),
          new Drill("CRASH_AS_CELLS_ARE_UNITED", DrillSettings.of(5), FloodDrills::asOneNodeUnites),
          new Drill("FLOOD_ALONG_SEVERAL_RUNS", DrillSettings.of(5), FloodDrills::alongSeveralRuns),
          new Drill("FLOOD_AFTER_A_CRASH", DrillSettings.slow(5), FloodDrills::stillContracts));

  private FloodDrills() {}

  /** The partitions that are lost may then grow other cells, which reach the sealed ones. */
  static void asItSeals(DrillCluster cluster) {
    cluster
        .network()
        .delay(frame ->
            switch (frame.traffic()) {
              case FACTS -> cluster.random().logUniform(MICROSECOND, 5 * MILLISECOND);
              case PARTS -> 10 * MILLISECOND;
              default -> 0;
            });
    for (GraphShape shape : GraphShape.values()) {
      SealDetector sealDetector = new SealDetector();
      RaceDrills.killAfter(
          cluster,
          frame -> sealDetector.announcesNewSeal(frame) && floods(cluster),
          2 * MILLISECOND,
          _ -> cluster.random().pick(cluster.workers()));
      cluster.finish(cluster.submit(shape.components(cluster.random(), 1_000)));
      cluster.advance(SECOND);
      cluster.settle();
    }
  }

  /** The later faults meet checkpoints, and the stages that follow the first flood. */
  static void atAnyTime(DrillCluster cluster) {
    GraphShape shape = cluster.random().oneOf(GraphShape.values());
    long query = cluster.submit(shape.components(cluster.random(), 3_000));
    awaitState(cluster, () -> floods(cluster));
    for (int faults = 0; faults < 6 && !cluster.status(query).state().ended(); faults++) {
      cluster.advance(cluster.random().logUniform(10 * MILLISECOND, 5 * SECOND));
      cluster.takeSnapshot(query);
      FaultType fault =
          cluster.random().oneOf(FaultType.KILL, FaultType.POWER_CUT, FaultType.PAUSE);
      long nanos = fault == FaultType.PAUSE ? DrillCluster.EVICTING_PAUSE : 2 * SECOND;
      cluster.inject(fault, cluster.random().pick(cluster.nodes()), nanos);
      cluster.advance(nanos + SECOND);
    }
    cluster.finish(query);
  }

  /**
   * The cells' members and the next flood's index are rebuilt together, but not dropped together.
   */
  static void afterTheFirstFlood(DrillCluster cluster) {
    long query = cluster.submit(GraphShape.PATHS.components(cluster.random(), 3_000));
    awaitState(cluster, () -> floods(cluster));
    awaitState(cluster, () -> !floods(cluster));
    awaitState(cluster, () -> floods(cluster));
    cluster.advance(cluster.random().between(0, 4_000) * MILLISECOND);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 600 * SECOND);
    cluster.finish(query);
  }

  /** Each stage after the first flood meets a fault. */
  static void inTheLaterStages(DrillCluster cluster) {
    GraphShape shape = cluster.random().oneOf(GraphShape.values());
    var _ = withFaultsAfterTheFlood(cluster, shape.components(cluster.random(), 3_000));
  }

  /** Cells that meet many others have their contacts sampled and filtered first. */
  static void asContactsAreFiltered(DrillCluster cluster) {
    Example tangles = GraphShape.PATHS.components(cluster.random(), 3_000, 6);
    QueryReport report = withFaultsAfterTheFlood(cluster, tangles);
    if (report.stages().stream().noneMatch(stage -> stage.title().contains("contacts_left"))) {
      throw new AssertionError("no stage filtered contacts");
    }
  }

  private static QueryReport withFaultsAfterTheFlood(DrillCluster cluster, Example graph) {
    cluster
        .network()
        .delay(frame -> frame.traffic() == Network.Traffic.PARTS ? 10 * MILLISECOND : 0);
    long query = cluster.submit(graph);
    awaitState(cluster, () -> floods(cluster));
    for (int faults = 0; faults < 6 && !cluster.status(query).state().ended(); faults++) {
      List<Long> running = runningStages(cluster);
      // Promises go by the client's clock, so the script must not sit out its wait beside an
      // answer.
      awaitState(
          cluster,
          () ->
              !running.containsAll(runningStages(cluster))
                  || cluster.state().find(QueryOutcome.class, query).isPresent());
      cluster.advance(cluster.random().logUniform(MILLISECOND, 500 * MILLISECOND));
      FaultType fault =
          cluster.random().oneOf(FaultType.KILL, FaultType.POWER_CUT, FaultType.PAUSE);
      cluster.inject(fault, cluster.random().pick(cluster.nodes()), 2 * SECOND);
    }
    return cluster.finish(query);
  }

  /** One node gets the contacts late. A crash meanwhile is not charged with the wait for it. */
  static void asOneNodeUnites(DrillCluster cluster) {
    List<NodeId> workers = cluster.random().shuffled(cluster.workers());
    long[] lateUntilNanos = {0};
    cluster
        .network()
        .delay(frame -> {
          if (frame.traffic() != Network.Traffic.PARTS || !frame.to().equals(workers.getFirst())) {
            return 0;
          } else if (lateUntilNanos[0] == 0 && readsContacts(cluster)) {
            lateUntilNanos[0] = cluster.timeline().now() + 40 * SECOND;
          }
          return Math.max(0, lateUntilNanos[0] - cluster.timeline().now());
        });
    long query = cluster.submit(GraphShape.PATHS.components(cluster.random(), 3_000));
    awaitState(cluster, () -> readsContacts(cluster));
    cluster.advance(SECOND);
    cluster.inject(FaultType.KILL, workers.getLast(), 600 * SECOND);
    QueryReport report = cluster.finish(query);
    if (report.recoveries().isEmpty() || cluster.timeline().now() < lateUntilNanos[0]) {
      throw new AssertionError("the crash did not meet the wait");
    }
    cluster.assertAtMost(
        "seconds reported as lost",
        report.recoveries().stream().mapToDouble(QueryReport.Recovery::lostSeconds).sum(),
        15);
  }

  private static boolean readsContacts(DrillCluster cluster) {
    return cluster.state().all(RunningStage.class).stream()
        .anyMatch(stage -> !stage.plan().relabellings().isEmpty());
  }

  /** A key that is in two runs has two ordinals, and only one of them has a cell. */
  static void alongSeveralRuns(DrillCluster cluster) {
    Example trees = GraphShape.TREES_FROM_THE_ROOT.components(cluster.random(), 2_000);
    long first = cluster.submit(trees);
    cluster.finish(first);
    cluster.appendUnder(
        first, "edge", Objects.requireNonNull(trees.inputs().get("edge")).subList(0, 50));
    cluster.finish(cluster.submitAgain(first));
  }

  /** Centres wait while the survivors sweep, or most lost vertices would become centres. */
  static void stillContracts(DrillCluster cluster) {
    int vertices = 20_000;
    Example paths = GraphShape.PATHS.components(cluster.random(), vertices);
    long query = cluster.submit(paths);
    awaitState(cluster, () -> floods(cluster));
    cluster.advance(cluster.random().logUniform(SECOND, 15 * SECOND));
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 5 * SECOND);
    long contacts =
        cluster.finish(query).stages().stream()
            .flatMap(stage -> stage.rowsByRelation().stream())
            .filter(rows -> rows.name().equals("least.contacts"))
            .mapToLong(QueryReport.Count::count)
            .max()
            .orElseThrow();
    cluster.assertAtMost("contacts for each vertex", (double) contacts / vertices, 0.25);
  }

  /**
   * Waits for at most a minute. Reading the state replays the log, so it looks only after a commit.
   */
  private static void awaitState(DrillCluster cluster, BooleanSupplier condition) {
    long endNanos = cluster.timeline().now() + 60 * SECOND;
    for (boolean changed = true; changed && !condition.getAsBoolean(); ) {
      changed = cluster.awaitCommit(endNanos - cluster.timeline().now());
    }
  }

  private static List<Long> runningStages(DrillCluster cluster) {
    return cluster.state().all(RunningStage.class).stream().map(RunningStage::id).toList();
  }

  private static boolean floods(DrillCluster cluster) {
    return RaceDrills.runsAStore(cluster, Store.Merge.FIRST);
  }
}
