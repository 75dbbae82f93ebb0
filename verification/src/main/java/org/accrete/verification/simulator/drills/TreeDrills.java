package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.Compiler;
import org.accrete.control.state.RunningStage;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;

/**
 * Faults while sums are taken along trees. A row that is lost or counted twice changes the root's.
 */
final class TreeDrills {
  private static final String TOTALS =
      """
      .decl halo(id: number, descendant: number, mass: number) .input halo
      .decl total(halo: number, mass: number) .output total
      total(h, m + t) :- halo(h, _, m), t = sum x : { halo(p, h, _m), total(p, x) }.
      """;

  /** The same rows by two rules, so that each key's rows are counted too. */
  private static final String TOTALS_BY_CASES =
      TOTALS.replace("}.", "}, t > 0.") + "total(h, m) :- halo(h, _, m), !halo(_, h, _).\n";

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "CRASHES_IN_SUMS_ALONG_TREES",
              DrillSettings.slow(5).withVectorsOf(16),
              cluster -> strike(cluster, false)),
          new Drill(
              "SUMS_ALONG_TREES_SHORT_OF_MEMORY",
              DrillSettings.slow(4).shortOfMemory(),
              cluster -> strike(cluster, true)),
          new Drill("LATE_CRASH_IN_SUMS_ALONG_TREES", DrillSettings.slow(3), TreeDrills::crashLate),
          new Drill(
              "CRASHES_IN_ORDERED_RECURSIONS",
              DrillSettings.slow(4).withVectorsOf(4),
              TreeDrills::strikeRandomProgram));

  private TreeDrills() {}

  private static void strike(DrillCluster cluster, boolean isShort) {
    SeededRandom random = cluster.random();
    if (isShort) {
      cluster.spillAt(random.pick(cluster.workers()), 1);
    }
    Example job =
        totals(random, random.oneOf(TOTALS, TOTALS, TOTALS_BY_CASES), 1_000, random.chance(0.25));
    long query = cluster.submitClustered(job, "id");
    if (!cluster.timeline().runUntil(() -> isCountingDown(cluster), 120 * SECOND)) {
      throw new AssertionError("no stage counted down");
    }
    for (int faults = 0; faults < 4 && isCountingDown(cluster); faults++) {
      cluster.advance(random.between(2, 8) * SECOND);
      cluster.takeSnapshot(query);
      DrillFaults.injectAny(cluster);
    }
    cluster.finish(query);
  }

  private static void strikeRandomProgram(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    Example job = Example.draw(random, Dialect.WHOLE, ExampleSize.TREES);
    long query = random.chance(0.5) ? cluster.submitClustered(job, "id") : cluster.submit(job);
    for (int faults = 0;
        faults < 3 && cluster.timeline().runUntil(() -> isCountingDown(cluster), 30 * SECOND);
        faults++) {
      cluster.advance(random.between(1, 100) * SECOND / 100);
      DrillFaults.injectAny(cluster);
    }
    cluster.finish(query);
  }

  private static void crashLate(DrillCluster cluster) {
    long first = cluster.submitClustered(totals(cluster.random(), TOTALS, 6_000, false), "id");
    DrillFaults.crashLate(cluster, first, 72, 60, 90);
  }

  private static boolean isCountingDown(DrillCluster cluster) {
    return cluster.state().all(RunningStage.class).stream()
        .flatMap(stage -> stage.plan().stores().stream())
        .anyMatch(store -> store.countdown().isPresent());
  }

  /**
   * A tree in which halo 1 has a tenth of the others as progenitors. Its root may lead back into
   * it.
   */
  private static Example totals(SeededRandom random, String text, int haloes, boolean hasCycle) {
    long[] totals = new long[haloes];
    List<List<Value>> rows = new ArrayList<>();
    Set<List<Value>> answer = new HashSet<>();
    for (int id = haloes - 1; id >= 0; id--) {
      int descendant =
          id == 0
              ? (hasCycle ? haloes / 2 : -1)
              : id > 1 && random.chance(0.1) ? 1 : Math.max(0, id - random.between(1, 200));
      int mass = random.between(1, 1000);
      totals[id] += mass;
      if (id > 0) {
        totals[descendant] += totals[id];
      }
      rows.add(List.of(Value.of(id), Value.of(descendant), Value.of(mass)));
      answer.add(List.of(Value.of(id), Value.of(totals[id])));
    }
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of("halo", random.shuffled(rows)),
        hasCycle
            ? new Outcome.EvaluationFails(Set.of(3))
            : new Outcome.Fixpoint(Map.of("total", answer)));
  }
}
