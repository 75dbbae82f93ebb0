package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.Compiler;
import org.accrete.core.env.NodeId;
import org.accrete.core.storage.TemporaryRuns;
import org.accrete.verification.programs.Example;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Faults while sets and stores of best values flush their facts as runs. */
final class SpillDrills {
  private static final DrillSettings SHORT = DrillSettings.slow(4).shortOfMemory();

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "CRASHES_WHILE_STORES_FLUSH",
              SHORT,
              cluster ->
                  strike(
                      cluster,
                      FaultType.KILL,
                      FaultType.POWER_CUT,
                      FaultType.BLACKOUT,
                      FaultType.EMPTY_DISK)),
          new Drill(
              "ROT_WHILE_STORES_FLUSH",
              SHORT,
              cluster -> strike(cluster, FaultType.ROT_IN_EVERY_FILE, FaultType.DAMAGED_SPILLS)),
          new Drill(
              "FULL_DISK_WHILE_STORES_FLUSH",
              SHORT,
              cluster -> strike(cluster, FaultType.FULL_DISK)),
          new Drill("LATE_CRASH_WITH_FLUSHED_STORES", SHORT, SpillDrills::crashLate));

  private SpillDrills() {}

  /** One node meets such faults until the query ends, and snapshots are taken between them. */
  private static void strike(DrillCluster cluster, FaultType... faults) {
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster.spillAt(victim, 1);
    long query = cluster.submit(tree(cluster.random().chance(0.5), 10_000));
    long deadline = cluster.timeline().now() + 60 * SECOND;
    while (!cluster.copies().anyMatch(TemporaryRuns::contains)
        && cluster.timeline().now() <= deadline) {
      cluster.advance(SECOND / 4);
    }
    cluster.assertAtMost("time of the first flush", cluster.timeline().now(), (double) deadline);
    for (int fault = 0; fault < 5 && !cluster.status(query).state().ended(); fault++) {
      cluster.inject(
          cluster.random().pick(List.of(faults)), victim, cluster.random().between(1, 5) * SECOND);
      cluster.advance(cluster.random().between(6, 25) * SECOND);
      cluster.takeSnapshot(query);
    }
    cluster.finish(query);
    cluster.deleteEverything();
  }

  /** A restore opens runs, so its cost does not grow with the state. It is timed from outside. */
  private static void crashLate(DrillCluster cluster) {
    long first = cluster.submit(tree(true, 26_000));
    double undisturbed = cluster.finish(first).seconds();
    long query = cluster.submitAgain(first);
    cluster.advance((long) (0.6 * undisturbed * SECOND));
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, 60);
  }

  /**
   * The vertices of a tree, or their depths, and then the last vertex of each class. Each vertex
   * also offers its parent a fact again, so a store that forgot any would never end.
   */
  private static Example tree(boolean asSet, int vertices) {
    String recursion =
        asSet
            ? """
            .decl met(id: number, depth: number) .output met
            met(i / 4, d - 1) :- met(i, d), i > 0.
            """
            : """
            .decl met(id: number, min depth: number) .output met
            met(i / 4, d + 1) :- met(i, d).
            """;
    String text =
        recursion
            + """
            met(0, 0).
            met(j, d + 1) :- met(i, d), j = i * 4 + range(0, 4), j > 0, j < %d.
            .decl last(class: number, max id: number) .output last
            last(i %% %d, i) :- met(i, _).
            """
                .formatted(vertices, vertices / 2);
    Set<List<Value>> met = new HashSet<>();
    Set<List<Value>> last = new HashSet<>();
    for (int id = 0; id < vertices; id++) {
      int depth = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(id), 2);
      met.add(List.of(Value.of(id), Value.of(depth)));
      if (id >= vertices / 2) {
        last.add(List.of(Value.of(id - vertices / 2), Value.of(id)));
      }
    }
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of(),
        new Outcome.Fixpoint(Map.of("met", met, "last", last)));
  }
}
