package org.accrete.runtime.harness;

import static java.util.stream.Collectors.joining;
import static org.accrete.runtime.harness.PlannedQuery.PARTITIONS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Hub;
import org.accrete.runtime.harness.FakeCoordinators.Rewound;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageProgress.NodeLoad;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on slices, which no checkpoint saves. Times are the fake cluster's. */
final class UnsavedWorkTest {
  private static final long SECOND = 1_000_000_000L;
  private static final PlannerThresholds IN_SLICES =
      new PlannerThresholds(
          0, 100_000, 0, 0, 100_000, PlannerThresholds.DEFAULT.maxRequiredRatio());

  private EngineCluster cluster = cluster(3, 64);
  private boolean wasTroubled;

  @Test
  void aKeyOfFewButSlowRowsIsAHub() {
    countPairs(1, 200, () -> assertTrue(runUntil(UnsavedWorkTest::hasHub, SECOND / 4)));
  }

  /** Giving the stage up wastes what it has done, so the first rows should tell. */
  @Test
  void aLargeKeyIsFoundToBeAHubLongBeforeItsLimit() {
    countPairs(
        1,
        600,
        () -> {
          long begun = cluster.nanos();
          assertTrue(runUntil(UnsavedWorkTest::hasHub, SECOND / 20));
          assertTrue(secondsSince(begun) < 8, secondsSince(begun) + " s");
        });
  }

  @Test
  void aLargeKeyThatWillEndInTimeIsNoHub() {
    cluster = cluster(3, 256);
    countPairs(
        1,
        1_100,
        () -> {
          long begun = cluster.nanos();
          assertFalse(runUntil(UnsavedWorkTest::hasHub, SECOND / 200));
          assertTrue(secondsSince(begun) > 8, secondsSince(begun) + " s");
        });
  }

  @Test
  void aPauseMakesNoHub() {
    countPairs(
        1,
        200,
        () -> {
          cluster.delay(100 * SECOND);
          assertFalse(runUntil(UnsavedWorkTest::hasHub, SECOND / 100));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyIsAHubIfItsMemoryIsRefused(boolean isShort) {
    cluster = cluster(1, 1024);
    countPairs(
        1,
        800,
        () -> {
          cluster.nodes().forEach(node -> node.memory.isShort = isShort);
          assertEquals(isShort, runUntil(UnsavedWorkTest::hasHub, SECOND / 100));
        });
  }

  @Test
  void aSliceWhoseLastKeysAreSlowIsCutSmaller() {
    cluster = cluster(1, 64);
    countPairs(
        4_000,
        8,
        () -> {
          assertTrue(runUntil(seen -> seen.joined() > 4_000 * 64 * 9 / 10, SECOND / 200));
          long rows = 4_000 * 8 + 50;
          assertEquals(rows, progress().pending());
          long slowFrom = cluster.nanos();
          runUntil(seen -> seen.pending() < rows, SECOND);
          // Thirty seconds until it is given up, and fifteen for the next slice.
          assertTrue(secondsSince(slowFrom) <= 50, secondsSince(slowFrom) + " s");
        });
  }

  @Test
  void aLostSliceCountsAsRedoing() {
    double seconds = secondsOfRedoingAfter(cluster::crash);
    assertTrue(seconds >= 14, seconds + " s");
  }

  /** A worker that hands any partition over drops its slice, wherever that lies. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aSliceThatAHandoverDropsCountsAsRedoing(int ofItsPartitions) {
    double seconds =
        secondsOfRedoingAfter(busiest ->
            cluster.coordinators.handOver(
                IntStream.range(0, PARTITIONS)
                    .filter(each -> Names.node(each % 3).equals(busiest))
                    .toArray()[ofItsPartitions]));
    assertTrue(seconds >= 14, seconds + " s");
  }

  /** The event begins an epoch, and is told which node is 15 seconds into a slice. */
  private double secondsOfRedoingAfter(Consumer<NodeId> event) {
    double[] seconds = {0};
    countPairs(
        1,
        250,
        () -> {
          long begun = cluster.nanos();
          assertTrue(runUntil(_ -> secondsSince(begun) >= 15, SECOND / 10));
          event.accept(
              Collections.max(progress().nodes(), Comparator.comparingLong(NodeLoad::joined))
                  .node());
          long happened = cluster.nanos();
          assertTrue(runUntil(seen -> seen.epoch() == 2 && !seen.redoing(), SECOND / 10));
          seconds[0] = secondsSince(happened);
        });
    return seconds[0];
  }

  @Test
  void aggregatesOfOneStageTakeTurnsOnTheHeap() {
    cluster = cluster(1, 1024);
    cluster.heapBytes = 12 << 20;
    cluster.reboot(Names.node(0));
    String text =
        """
        .pragma "disable-passes" "inline-relations"
        .decl row(a: number, b: number, c: number, d: number, e: number, x: float)
        row(a, a % 3, a % 5, a % 7, a % 11, to_float(a)) :- a = range(0, 1001).
        """
            + repeated(
                24,
                ".decl m#(m: float) .output m# m#(m) :- m = mean x + #.0 : { row(_, _, _, _, _, x)"
                    + " }.");
    String answer =
        new PlannedQuery(cluster).run(Compiler.compile("means.dl", text), IN_SLICES, _ -> {});
    assertEquals(
        IntStream.range(0, 24)
            .mapToObj(i -> "m" + i + "(" + (500 + i) + ")\n")
            .sorted()
            .collect(joining()),
        answer.replace(".0)", ")"));
  }

  /** The trouble begins with the join. Fifty further haloes have no pair that counts. */
  private void countPairs(int haloes, int members, Runnable trouble) {
    String text =
        """
        .pragma "disable-passes" "inline-relations"
        .decl member(halo: number, id: number)
        .decl pairs(n: number) .output pairs
        member(h + 3, a) :- h = range(0, %d), a = range(0, %d).
        member(h, 1) :- h = range(-50, 0).
        pairs(n) :- n = count : { member(h, a), member(h, b), a * b != 1 }.
        """
            .formatted(haloes, members);
    String answer =
        new PlannedQuery(cluster)
            .run(
                Compiler.compile("pairs.dl", text),
                IN_SLICES,
                _ -> {
                  if (!wasTroubled && runUntil(seen -> seen.joined() > 0, SECOND / 10)) {
                    wasTroubled = true;
                    trouble.run();
                  }
                });
    assertTrue(wasTroubled);
    assertEquals("pairs(" + haloes * (members * members - 1) + ")\n", answer);
  }

  /** Each step takes so much longer. Says false if the stage ends first. */
  private boolean runUntil(Predicate<StageProgress> condition, long stepNanos) {
    while (cluster.coordinators.events.stream().allMatch(Rewound.class::isInstance)) {
      if (cluster.progress().filter(condition).isPresent()) {
        return true;
      }
      cluster.delay(stepNanos);
      cluster.tick();
    }
    return false;
  }

  private StageProgress progress() {
    return cluster.progress().orElseThrow();
  }

  private double secondsSince(long nanos) {
    return (double) (cluster.nanos() - nanos) / SECOND;
  }

  private static String repeated(int times, String line) {
    return IntStream.range(0, times)
        .mapToObj(i -> line.replace("#", Integer.toString(i)))
        .collect(joining("\n"));
  }

  static EngineCluster cluster(int nodes, int vectorRows) {
    RuntimeLimits limits =
        new RuntimeLimits(
            vectorRows, 4 * vectorRows, 1 << 20, 4, 1024, 1 << 18, SECOND / 10, SECOND, 1L << 30);
    return new EngineCluster(nodes, 1, PARTITIONS, limits, (_, _, _, _) -> List.of());
  }

  private static boolean hasHub(StageProgress seen) {
    return seen.hubs().stream().anyMatch(Hub::isTooSlow);
  }
}
