package org.accrete.runtime.harness;

import static org.accrete.runtime.harness.PlannedQuery.AS_IF_LARGE;
import static org.accrete.runtime.harness.PlannedQuery.NODES;
import static org.accrete.runtime.harness.PlannedQuery.PARTITIONS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntConsumer;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.core.env.NodeId;
import org.accrete.runtime.harness.FakeCoordinators.Event;
import org.accrete.runtime.harness.FakeCoordinators.Failed;
import org.accrete.runtime.harness.FakeCoordinators.Rewound;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Marks every firing after nearly every step, and interrupts each stage again and again. The answer
 * must be that of a run in which no firing is ever marked. In the programs in {@code
 * src/test/resources/interrupted}, a row that is skipped or counted twice shows.
 */
final class InterruptedQueriesTest {
  private static final int SEEDS = Integer.getInteger("accrete.seeds", 12);
  private static final int FAULTS_PER_STAGE = 12;
  private static final long GENERATION_NANOS = 2_000_000;
  private static final long NEVER = Long.MAX_VALUE / 8;

  static List<String> names() throws IOException {
    return TestFiles.names("interrupted", ".dl");
  }

  @ParameterizedTest
  @MethodSource("names")
  void noInterruptionChangesTheAnswer(String name) throws IOException {
    Program program = Compiler.compile(name + ".dl", TestFiles.read("interrupted/" + name + ".dl"));
    String expected =
        new PlannedQuery(cluster(64, 4096, NEVER)).run(program, PlannerThresholds.DEFAULT, _ -> {});
    assertTrue(expected.lines().count() > 10, expected);
    for (int seed = 0; seed < SEEDS; seed++) {
      Random random = new Random(31L * seed + name.hashCode());
      EngineCluster cluster = cluster(random.nextInt(2, 8), random.nextInt(2, 12), 0);
      cluster.nodes().forEach(node -> node.memory.isShort = random.nextInt(4) == 0);
      PlannerThresholds thresholds = seed % 2 == 0 ? AS_IF_LARGE : PlannerThresholds.DEFAULT;
      String answer =
          new PlannedQuery(cluster).run(program, thresholds, _ -> interrupt(cluster, random));
      assertEquals(expected, answer, "seed " + seed);
      cluster.requireNoMemoryInUse();
    }
  }

  /** Each of 120 starts meets 120 links, and every pair leads further. */
  @Test
  void aLongJoinWithImprovingValuesKeepsNoneOfItsRows() {
    String text =
        """
        .pragma "disable-passes" "remove-constant-columns"
        .decl link(from: number, to: number, min length: number)
        .decl start(id: number, limit: number)
        .decl found(id: number) .output found
        link(0, y, y) :- y = range(0, 120).
        start(0, t) :- link(0, 119, _), t = range(0, 120).
        found(k % 2) :- start(x, t), link(x, y, w), w < t + 100, k = range(y * 120 + t, 0, -20000).
        link(x, x, 0), start(x, x) :- found(x), x < 0.
        """;
    PlannedQuery query = new PlannedQuery(cluster(4, 8, 0));
    query.quotaBytes = 120 * 120 * Long.BYTES;
    Program program = Compiler.compile("pairs.dl", text);
    assertEquals("found(0)\nfound(1)\n", query.run(program, PlannerThresholds.DEFAULT, _ -> {}));
  }

  /** The symbols fit three heaps, and crashes leave them all to one, where some are damaged. */
  @Test
  void noInterruptionFailsAQueryWhoseSymbolsFillTheHeaps() {
    String text =
        """
        .pragma "disable-passes" "inline-relations"
        .decl name(id: number, text: symbol)
        .decl found(id: number, length: number) .output found
        name(0, "0").
        name(i + 1, cat(to_string(i), "%s")) :- name(i, _), i < 100.
        found(i, strlen(s)) :- name(i, s).
        name(i, "") :- found(i, _), i < 0.
        """
            .formatted("x".repeat(20_000));
    Program program = Compiler.compile("names.dl", text);
    String expected = null;
    for (int seed = 0; seed <= SEEDS; seed++) {
      Random random = new Random(seed);
      EngineCluster cluster = cluster(2, 8, 0);
      cluster.heapBytes = 4 << 20;
      for (int node = 0; node < NODES; node++) {
        cluster.reboot(Names.node(node));
        cluster.node(Names.node(node)).memory.isShort = seed % 2 == 1;
      }
      IntConsumer trouble =
          seed == 0
              ? _ -> {}
              : _ -> {
                crashAndDamage(cluster, random);
                interrupt(cluster, random);
              };
      String answer = new PlannedQuery(cluster).run(program, PlannerThresholds.DEFAULT, trouble);
      expected = Objects.requireNonNullElse(expected, answer);
      assertEquals(expected, answer, "seed " + seed);
      cluster.requireNoMemoryInUse();
    }
  }

  /** Only a page of symbols is so large a block. */
  private static void crashAndDamage(EngineCluster cluster, Random random) {
    cluster.restart(Names.node(1));
    cluster.restart(Names.node(2));
    FakeMemory heir = cluster.node(Names.node(0)).memory;
    while (heir.isShort && cluster.coordinators.isRunning() && !heir.hasSpilledBlockOf(256 << 10)) {
      cluster.tick();
    }
    for (int flip = 0; flip < 5; flip++) {
      heir.damageASpill(random);
    }
  }

  private static EngineCluster cluster(int vectorRows, int stepRows, long firingNanos) {
    // With odd vectors, inboxes have room for only a few batches on the heap.
    long heapBytes = vectorRows % 2 == 0 ? 1L << 30 : 1 << 13;
    RuntimeLimits limits =
        new RuntimeLimits(
            vectorRows, stepRows, 4096, 4, 1024, 512, GENERATION_NANOS, firingNanos, heapBytes);
    return new EngineCluster(NODES, 2, PARTITIONS, limits, (_, _, _, _) -> List.of());
  }

  /** Ends with the stage. Each damaged spill that is found costs one more epoch. */
  private static void interrupt(EngineCluster cluster, Random random) {
    List<Event> events = cluster.coordinators.events;
    int meanTicks = 4 << random.nextInt(5);
    for (int faults = 0; events.stream().allMatch(Rewound.class::isInstance); ) {
      cluster.tick();
      assertTrue(cluster.nanos() < 300_000_000_000L, "the query does not end");
      if (events.removeIf(
          event -> event instanceof Failed failed && failed.failure().endsWithEpoch())) {
        cluster.coordinators.newEpoch();
      } else if (cluster.coordinators.isRunning()
          && faults < FAULTS_PER_STAGE
          && random.nextInt(meanTicks) == 0) {
        faults++;
        strike(cluster, Names.node(random.nextInt(NODES)), random);
      }
    }
  }

  private static void strike(EngineCluster cluster, NodeId node, Random random) {
    switch (random.nextInt(5)) {
      case 0 -> cluster.coordinators.newEpoch();
      case 1 -> cluster.coordinators.takeOverFrom(node, true);
      case 2 -> cluster.node(node).memory.damageASpill(random);
      case 3 -> {
        cluster.node(node).disk.loseTheEnds(random);
        cluster.restart(node);
        cluster.restart(Names.node(random.nextInt(NODES)));
      }
      default -> cluster.restart(node);
    }
  }
}
