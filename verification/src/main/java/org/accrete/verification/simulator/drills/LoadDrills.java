package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.MadePart;
import org.accrete.control.state.PassEntry;
import org.accrete.control.state.TableParts;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Route;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Faults while the tasks of a load run. Each query returns every row that was loaded. */
final class LoadDrills {
  private static final List<FaultType> FAULTS =
      List.of(
          FaultType.KILL,
          FaultType.POWER_CUT,
          FaultType.EMPTY_DISK,
          FaultType.OLD_DISK,
          FaultType.ROT,
          FaultType.BLACKOUT,
          FaultType.PAUSE,
          FaultType.PARTITION,
          FaultType.ONE_WAY_PARTITION,
          FaultType.FLAKY_LINKS,
          FaultType.ELECTION,
          FaultType.DRAIN,
          FaultType.HUNG_DISK);

  private static final int FAULTS_IN_A_DRILL = 4;
  private static final long POLL_NANOS = SECOND / 50;

  /** For twelve partitions, these many rows take three slices each. */
  private static final int SLICED_ROWS = 14_000;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "FAULTS_IN_A_PASS",
              DrillSettings.slow(5),
              cluster -> throughFaults(cluster, copying(cluster, 2_000, 0), true)),
          new Drill(
              "FAULTS_IN_A_PASS_WITH_A_HUB",
              DrillSettings.slow(5).withHubRows(50),
              cluster -> throughFaults(cluster, copying(cluster, 1_000, 1_000), true)),
          new Drill(
              "FAULTS_IN_A_PASS_OF_KEPT_BLOCKS",
              DrillSettings.slow(5),
              cluster -> throughFaults(cluster, copying(cluster, 2_000, 0), false)),
          new Drill("FAULTS_AMONG_SLICES", DrillSettings.slow(6), LoadDrills::amongSlices),
          new Drill(
              "MADE_PART_LOST",
              DrillSettings.slow(6).withCopies(2),
              LoadDrills::ofBothCopiesOfAPart),
          new Drill(
              "BRIEF_SILENCE_IN_A_PASS", DrillSettings.slow(6), LoadDrills::throughABriefSilence),
          new Drill("SLOW_NODE_IN_A_PASS", DrillSettings.slow(8), LoadDrills::besideASlowNode));

  private LoadDrills() {}

  /** A tenth of the rows come twice. {@code hubRows} more have one key. */
  private static Example copying(DrillCluster cluster, int rows, int hubRows) {
    List<List<Value>> edges = new ArrayList<>();
    for (int row = 0; row < rows + hubRows; row++) {
      edges.add(
          List.of(Value.of(row < rows ? row / 2 : -1), Value.of(row), Value.of("s" + row % 97)));
    }
    edges.addAll(List.copyOf(edges.subList(0, rows / 10)));
    return Example.of(
        """
        .decl edge(from: number, to: number, kind: symbol) .input edge
        .decl copy(from: number, to: number, kind: symbol) .output copy
        copy(x, y, k) :- edge(x, y, k).
        """,
        Map.of("edge", cluster.random().shuffled(edges)),
        ExampleSize.COMPONENTS);
  }

  private static void throughFaults(DrillCluster cluster, Example job, boolean staged) {
    long startNanos = cluster.timeline().now();
    boolean[] sawHubs = {false};
    when(cluster, () -> isRunning(cluster), () -> sawHubs[0] = hasHubs(cluster));
    long undisturbed = submit(cluster, job, staged);
    long loadNanos = cluster.timeline().now() - startNanos;
    cluster.assertAtMost("rows that are stored twice", mostRowsOfATable(cluster) - job.rows(), 0);
    cluster.finish(undisturbed);
    boolean hasAHub =
        job.inputs().values().stream()
            .flatMap(List::stream)
            .anyMatch(row -> row.getFirst().equals(Value.of(-1)));
    cluster.assertAtMost("passes that missed the hub", hasAHub && !sawHubs[0] ? 1 : 0, 0);

    for (FaultType fault : cluster.random().shuffled(FAULTS).subList(0, FAULTS_IN_A_DRILL)) {
      NodeId victim =
          cluster
              .random()
              .pick(
                  fault == FaultType.EMPTY_DISK || fault == FaultType.OLD_DISK
                      ? cluster.workers()
                      : cluster.nodes());
      long delayNanos = loadNanos * cluster.random().between(0, 90) / 100;
      when(
          cluster,
          () -> isRunning(cluster),
          () -> {
            cluster.backUpDisks();
            cluster.timeline().after(delayNanos, () -> cluster.inject(fault, victim, 10 * SECOND));
          });
      long query = submit(cluster, job, staged);
      cluster.advance(loadNanos + 10 * SECOND);
      cluster.finish(query);
      cluster.settle();
    }
  }

  /** Blocks are staged if the client can repeat them. If not, each is kept on two nodes. */
  private static long submit(DrillCluster cluster, Example job, boolean staged) {
    return staged ? cluster.submitClustered(job, "from") : cluster.submitUnrepeatable(job, "from");
  }

  /** One fault comes when a first slice is durable, and one when a first merge is due. */
  private static void amongSlices(DrillCluster cluster) {
    List<Integer> struck = new ArrayList<>();
    for (int tasks : List.of(1, 3)) {
      FaultType fault =
          cluster
              .random()
              .oneOf(FaultType.KILL, FaultType.EMPTY_DISK, FaultType.BLACKOUT, FaultType.ELECTION);
      when(
          cluster,
          () -> made(cluster).stream().anyMatch(part -> part.tasks() == tasks),
          () -> {
            struck.add(tasks);
            cluster.inject(fault, cluster.random().pick(cluster.workers()), 5 * SECOND);
          });
    }
    long query = cluster.submitClustered(copying(cluster, SLICED_ROWS, 0), "from");
    cluster.assertAtMost("faults that never came", 2 - struck.size(), 0);
    cluster.assertAtMost("partitions of more than one run", partitionsOfSeveralRuns(cluster), 0);
    cluster.finish(query);
  }

  /** The silence is twice the failure timeout, and begins once the load is worth waiting for. */
  private static void throughABriefSilence(DrillCluster cluster) {
    long[] epochs = {0};
    when(
        cluster,
        () -> isRunning(cluster) && !made(cluster).isEmpty(),
        () -> {
          epochs[0] = cluster.state().epoch().number();
          cluster.inject(FaultType.PAUSE, cluster.random().pick(cluster.workers()), 3 * SECOND);
        });
    long query = cluster.submitClustered(copying(cluster, SLICED_ROWS, 0), "from");
    cluster.assertAtMost("faults that never came", epochs[0] == 0 ? 1 : 0, 0);
    cluster.assertAtMost("epochs", cluster.state().epoch().number() - epochs[0], 0);
    cluster.finish(query);
  }

  private static long mostRowsOfATable(DrillCluster cluster) {
    return cluster.state().all(DatasetEntry.class).stream()
        .flatMap(dataset -> dataset.relations().stream())
        .mapToLong(cluster.state()::rows)
        .max()
        .orElseThrow();
  }

  private static long partitionsOfSeveralRuns(DrillCluster cluster) {
    return cluster.state().all(TableParts.class).stream()
        .flatMap(table -> table.parts().stream())
        .filter(part ->
            part.ordinal() > 0
                && cluster.state().hasTable(part.table())
                && cluster.state().table(part.table()).isClustered())
        .count();
  }

  /** The load has not been acknowledged, and its client can still repeat every block. */
  private static void ofBothCopiesOfAPart(DrillCluster cluster) {
    boolean[] struck = {false};
    when(
        cluster,
        () -> isRunning(cluster) && holdersOfAMadePart(cluster).isPresent(),
        () ->
            holdersOfAMadePart(cluster)
                .ifPresent(victims -> {
                  struck[0] = true;
                  cluster.destroy(victims);
                }));
    long query = cluster.submitClustered(copying(cluster, SLICED_ROWS, 0), "from");
    cluster.assertAtMost("faults that never came", struck[0] ? 0 : 1, 0);
    cluster.finish(query);
  }

  /** Without them the coordinators still have a majority. */
  private static Optional<List<NodeId>> holdersOfAMadePart(DrillCluster cluster) {
    return made(cluster).stream()
        .map(part -> cluster.state().view().placement().get(part.partition()).holders())
        .filter(both -> !Collections.disjoint(both, cluster.workers()))
        .findFirst();
  }

  /** At a tenth of its speed, a node that kept its share would make the load ten times as long. */
  private static void besideASlowNode(DrillCluster cluster) {
    Example job = copying(cluster, 7_000, 0);
    long startNanos = cluster.timeline().now();
    long undisturbed = cluster.submitClustered(job, "from");
    long loadNanos = cluster.timeline().now() - startNanos;
    cluster.finish(undisturbed);
    cluster.settle();

    startNanos = cluster.timeline().now();
    cluster.inject(
        FaultType.SLOW_PROCESSORS, cluster.random().pick(cluster.workers()), 10 * loadNanos);
    long query = cluster.submitClustered(job, "from");
    cluster.assertAtMost(
        "times as long", (double) (cluster.timeline().now() - startNanos) / loadNanos, 4);
    cluster.finish(query);
  }

  private static boolean isRunning(DrillCluster cluster) {
    return cluster.state().all(PassEntry.class).stream().anyMatch(PassEntry::isRunning);
  }

  private static boolean hasHubs(DrillCluster cluster) {
    return cluster.state().all(PassEntry.class).stream()
        .anyMatch(pass -> pass.shape().route() instanceof Route.Sliced);
  }

  private static List<MadePart> made(DrillCluster cluster) {
    return cluster.state().all(MadePart.class);
  }

  private static void when(DrillCluster cluster, BooleanSupplier condition, Runnable action) {
    cluster
        .timeline()
        .after(
            POLL_NANOS, condition.getAsBoolean() ? action : () -> when(cluster, condition, action));
  }
}
