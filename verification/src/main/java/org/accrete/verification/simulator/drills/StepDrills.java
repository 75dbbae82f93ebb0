package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.control.state.RunningStage;
import org.accrete.control.state.SealedWork;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;

/** Faults in recursions by steps. A term that is lost or added twice changes every later step. */
final class StepDrills {
  private static final int MODULUS = 1_000_003;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "CRASHES_IN_STEPS",
              DrillSettings.slow(4).withVectorsOf(16),
              cluster -> strike(cluster, walks(cluster.random(), 150, 6))),
          new Drill(
              "STEPS_SHORT_OF_MEMORY",
              DrillSettings.slow(4).shortOfMemory(),
              cluster -> {
                cluster.spillAt(cluster.random().pick(cluster.workers()), 1);
                strike(cluster, walks(cluster.random(), 300, 4));
              }),
          new Drill("LATE_CRASH_IN_STEPS", DrillSettings.slow(3), StepDrills::crashLate),
          new Drill(
              "CRASHES_IN_RANDOM_STEPS",
              DrillSettings.slow(4).withVectorsOf(4),
              cluster ->
                  strike(
                      cluster, Example.draw(cluster.random(), Dialect.WHOLE, ExampleSize.STEPS))));

  private StepDrills() {}

  private static void strike(DrillCluster cluster, Example job) {
    SeededRandom random = cluster.random();
    long query = cluster.submit(job);
    if (!cluster.timeline().runUntil(() -> isInAStep(cluster), 60 * SECOND)) {
      throw new AssertionError("no step began");
    }
    for (int faults = 0; faults < 3 && !cluster.state().all(SealedWork.class).isEmpty(); faults++) {
      cluster.advance(random.between(1, 300) * SECOND / 100);
      cluster.takeSnapshotUnlessFailed(query);
      DrillFaults.injectAny(cluster);
    }
    cluster.finish(query);
  }

  /** The earlier steps have been freed by then, so a loss of the last would cost them all. */
  private static void crashLate(DrillCluster cluster) {
    long first = cluster.submitClustered(walks(cluster.random(), 300, 24), "from");
    DrillFaults.crashLate(cluster, first, 100, 70, 95);
  }

  private static boolean isInAStep(DrillCluster cluster) {
    return cluster.state().all(RunningStage.class).stream()
        .anyMatch(stage -> stage.plan().title().contains(" at step "));
  }

  /** Each vertex has up to three edges, and a fifth of them lead to vertex 0. */
  private static Example walks(SeededRandom random, int vertices, int steps) {
    Set<List<Integer>> edges = new HashSet<>();
    for (int edge = 0; edge < 3 * vertices; edge++) {
      edges.add(List.of(edge / 3, random.chance(0.2) ? 0 : random.below(vertices)));
    }
    long[] walks = IntStream.range(0, vertices).mapToLong(_ -> 1).toArray();
    for (int step = 0; step < steps; step++) {
      long[] sums = new long[vertices];
      edges.forEach(edge -> sums[edge.getLast()] += walks[edge.getFirst()]);
      for (int vertex = 0; vertex < vertices; vertex++) {
        walks[vertex] = (sums[vertex] + 1) % MODULUS;
      }
    }
    String text =
        """
        .decl edge(from: number, to: number) .input edge
        .decl walks(step: number, vertex: number, n: number)
        walks(0, v, 1) :- edge(v, _).
        walks(i + 1, v, (s + 1) %% %d) :- walks(i, v, _), i < %d, s = sum n : { edge(u, v), walks(i, u, n) }.
        .decl last(vertex: number, n: number) .output last
        last(v, n) :- walks(%2$d, v, n).
        """
            .formatted(MODULUS, steps);
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of(
            "edge",
            edges.stream()
                .map(edge -> List.of(Value.of(edge.getFirst()), Value.of(edge.getLast())))
                .toList()),
        new Outcome.Fixpoint(
            Map.of(
                "last",
                IntStream.range(0, vertices)
                    .mapToObj(vertex -> List.of(Value.of(vertex), Value.of(walks[vertex])))
                    .collect(Collectors.toSet()))));
  }
}
