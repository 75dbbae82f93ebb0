package org.accrete.runtime.harness;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.runtime.partition.Generation;
import org.accrete.runtime.port.StageProgress;
import org.accrete.runtime.port.StageProgress.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partition 1 loses its owner in a seal that cannot end, since some parts are held back. */
final class LongSealTest {
  private static final long SECOND = 1_000_000_000L;
  private static final String TEN_OUTPUTS =
      IntStream.range(0, 10)
          .mapToObj(i ->
              ".decl r#(a: number) .output r# r#(a) :- a = range(#, 9000).".replace("#", "" + i))
          .collect(joining("\n"));
  private static final String DEVIATIONS =
      """
      .decl spread(group: symbol, s: float) .output spread
      .decl row(group: symbol, x: number)
      row(to_string(x / 2 + x / 7), x) :- x = range(0, 100000).
      spread(g, s) :- row(g, _), s = stddev x * x : { row(g, x) }.
      """;

  private static final String ORDERED =
      """
      .decl sorted(a: number, b: number) .output sorted(order="a desc")
      sorted(x * 7919 % 1000003, x) :- x = range(0, 60000).
      """;
  private static final String INDEXED =
      """
      .pragma "disable-passes" "inline-relations"
      .decl row(a: number, b: number)
      row(x * 7919 % 1000003, x) :- x = range(0, 100000).
      .decl back(x: number) .output back
      back(7919). back(a) :- back(b), row(a, b).
      """;
  private static final String COMPONENTS =
      """
      .decl edge(x: number, y: number)
      edge(x * 37 % 10007, (x + 1) * 37 % 10007) :- x = range(0, 9000), x % 70 != 69.
      .decl cc(x: number, min label: number) .output cc
      cc(x, x), cc(y, y) :- edge(x, y).
      cc(y, c) :- cc(x, c), (edge(x, y) ; edge(y, x)).
      """;
  private static final PlannerThresholds FLOODED = new PlannerThresholds(0, 40, 2, 0, 4, 0);

  private EngineCluster cluster = cluster();
  private PlannerThresholds thresholds = PlannerThresholds.DEFAULT;
  private boolean wasTroubled;
  private int filesBefore;
  private int filesAfter;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void crashesKeepThePartsThatWereSealed(int crashes) {
    run(
        TEN_OUTPUTS,
        () -> {
          cluster.inTransit.hold("parts " + Names.partition(0));
          runFor(20);
          for (int node = 1; node <= crashes; node++) {
            cluster.crash(Names.node(node));
            runFor(5);
          }
          cluster.inTransit.release("parts " + Names.partition(0));
        });
    assertEquals(10, cluster.tables.buildsOf(1));
  }

  @Test
  void aPartThatTheBackupHasLostIsBuiltAgain() {
    run(
        TEN_OUTPUTS,
        () -> {
          cluster.inTransit.hold("parts " + Names.partition(0));
          runFor(20);
          cluster.node(Names.node(2)).disk.runs.keySet().removeIf(part -> part.table() % 2 == 0);
          cluster.crash(Names.node(1));
          cluster.inTransit.release("parts " + Names.partition(0));
        });
    assertEquals(15, cluster.tables.buildsOf(1));
  }

  @Test
  void aCrashKeepsThePiecesOfOneSlowPart() {
    cluster.nanosPerLookInATask = 2 * SECOND;
    run(
        DEVIATIONS,
        () -> {
          int earlier = cluster.tables.buildsOf(1);
          cluster.inTransit.hold("parts");
          await(seen -> seen.phase() == Phase.SEALING);
          runFor(20);
          if (filesBefore == 0
              && cluster.coordinators.plan().stores().stream()
                  .anyMatch(store -> store.seal().flatMap(seal -> seal.reduction()).isPresent())) {
            filesBefore = cluster.tables.buildsOf(1) - earlier;
            cluster.crash(Names.node(1));
            await(seen -> seen.epoch() == 2 && seen.phase() == Phase.SEALING);
            runFor(20);
            filesAfter = cluster.tables.buildsOf(1) - earlier - filesBefore;
          }
          cluster.inTransit.release("parts");
        });
    assertTrue(filesBefore >= 5, filesBefore + " files");
    assertTrue(filesAfter <= 2, filesAfter + " files were built again");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void crashesKeepTheSealOfALongFlood(int crashes) {
    sealLongFlood(() -> {
      filesBefore = files();
      for (int node = 1; node <= crashes; node++) {
        crashAndSealAgain(node);
      }
      assertEquals(filesBefore, files());
    });
  }

  @Test
  void aFloodThatFindsAnotherFixpointTakesNoPartOfTheFirst() {
    sealLongFlood(() -> {
      FakeCheckpointStorage disk = cluster.node(Names.node(2)).disk;
      long stage = cluster.coordinators.stage().orElseThrow();
      disk.streams(stage, 1).forEach(disk::delete);
      filesBefore = cluster.tables.buildsOf(1);
      crashAndSealAgain(1);
      assertTrue(cluster.tables.buildsOf(1) > filesBefore);
    });
  }

  @Test
  void aCrashRestoresNoPartitionWhosePartsAreAllSaved() {
    sealLongFlood(() -> crashAndSealAgain(1));
    int chunks = cluster.node(Names.node(2)).disk.stateChunksRead;
    ExpectedFailure.of(
        "bugs/flood-restores-slowly.md",
        "chunks were restored",
        () -> assertEquals(0, chunks, "chunks were restored"));
  }

  @Test
  void aCrashThatUndoesNoSealingIsSoonOver() {
    long seconds = secondsRedone(TEN_OUTPUTS, 0);
    assertTrue(seconds <= 3, seconds + " s were reported");
  }

  /** The trouble comes when the first flood has been old, and its parts have long been built. */
  private void sealLongFlood(Runnable trouble) {
    thresholds = FLOODED;
    run(
        COMPONENTS,
        () -> {
          if (!wasTroubled && !cluster.coordinators.plan().hasUniqueFixpoint()) {
            wasTroubled = true;
            holdSealOfOldStage();
            await(seen -> seen.phase() == Phase.SEALING);
            runFor(15);
            trouble.run();
            cluster.inTransit.release("parts " + Names.partition(0));
          }
        });
    assertTrue(wasTroubled);
  }

  private void holdSealOfOldStage() {
    cluster.inTransit.hold("parts " + Names.partition(0));
    cluster.coordinators.setSuspended(true);
    runInSeconds(40);
    cluster.coordinators.setSuspended(false);
  }

  /** Each step takes a second. */
  private void runInSeconds(int steps) {
    for (int step = 0; step < steps; step++) {
      cluster.delay(SECOND);
      cluster.tick();
    }
  }

  private void crashAndSealAgain(int node) {
    cluster.crash(Names.node(node));
    // A partition takes no new rows until its parts are durable.
    cluster.inTransit.release("parts " + Names.partition(0));
    cluster.tick();
    cluster.inTransit.hold("parts " + Names.partition(0));
    await(seen -> seen.epoch() == node + 1 && seen.phase() == Phase.SEALING);
    runFor(15);
  }

  private int files() {
    return IntStream.range(0, PlannedQuery.PARTITIONS).map(cluster.tables::buildsOf).sum();
  }

  @Test
  void theLastCheckpointOfAnOrderingDoesNotWaitForItsSeal() {
    cluster = UnsavedWorkTest.cluster(3, 64);
    run(
        ORDERED,
        () -> {
          if (cluster.coordinators.plan().title().startsWith("order of")) {
            wasTroubled = true;
            holdSealOfOldStage();
            cluster.node(Names.node(1)).holdsSeals = true;
            await(seen -> seen.phase() == Phase.SEALING);
            runFor(10);
            cluster.crash(Names.node(1));
            runFor(1);
            var rewound = (FakeCoordinators.Rewound) cluster.coordinators.events.getFirst();
            assertEquals(Generation.EVERYTHING, rewound.rewind().point());
            cluster.inTransit.release("parts " + Names.partition(0));
          }
        });
    assertTrue(wasTroubled);
  }

  @Test
  void aCrashLateInALongSealDoesNotRepeatAShortPass() {
    crashLateAfterAShortPass(INDEXED, "row", "parts " + Names.partition(0));
  }

  @Test
  void norDoesItRepeatThatOfAnOrdering() {
    crashLateAfterAShortPass(ORDERED, "order of sorted", "parts");
  }

  /** The pass is too short for checkpoints, and the seal far too long to go without. */
  private void crashLateAfterAShortPass(String text, String stage, String held) {
    cluster = UnsavedWorkTest.cluster(3, 64);
    run(
        text,
        () -> {
          if (cluster.coordinators.plan().title().equals(stage)) {
            wasTroubled = true;
            cluster.inTransit.hold(held);
            runFor(60);
            cluster.crash(Names.node(1));
            runFor(1);
            var rewound = (FakeCoordinators.Rewound) cluster.coordinators.events.getFirst();
            assertEquals(Generation.EVERYTHING, rewound.rewind().point());
            cluster.inTransit.release(held);
          }
        });
    assertTrue(wasTroubled);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPartitionIsHandedOverInASealOnlyWithTheFilesThatItHasFinished(boolean areCopied) {
    run(
        TEN_OUTPUTS,
        () -> {
          if (!areCopied) {
            cluster.inTransit.hold("runs");
          }
          holdSealOfOldStage();
          cluster.coordinators.announceHandover(1, true);
          runFor(20);
          assertEquals(
              areCopied, cluster.node(Names.node(2)).engine.oldestUncheckpointed(1).isEmpty());
          if (!areCopied) {
            cluster.inTransit.release("runs");
            runFor(5);
          }
          cluster.coordinators.handOver(1);
          cluster.inTransit.release("parts " + Names.partition(0));
        });
    assertEquals(10, cluster.tables.buildsOf(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupsMergeTheirOwnPartsOnlyUntilAFault(boolean crashes) {
    cluster = UnsavedWorkTest.cluster(3, 64);
    run(
        INDEXED,
        () -> {
          if (!wasTroubled) {
            wasTroubled = true;
            await(seen -> seen.rowsByStore().stream().anyMatch(rows -> rows > 20_000));
            // The rows so far reach the backups as runs.
            holdSealOfOldStage();
            if (crashes) {
              cluster.crash(Names.node(1));
            }
            cluster.inTransit.release("parts " + Names.partition(0));
          }
        });
    assertTrue(wasTroubled);
    assertEquals(crashes, cluster.tables.partsOfferedAsRuns == 0);
  }

  @Test
  void sealingThatWasNotSavedCountsAsRedoing() {
    // Each of the node's three partitions has built ten parts.
    assertTrue(secondsRedone(TEN_OUTPUTS, 2) >= 60);
  }

  @Test
  void aCrashKeepsMostOfOneSlowSort() {
    long seconds = secondsRedone(TEN_OUTPUTS.lines().findFirst().orElseThrow(), 70);
    ExpectedFailure.of(
        "bugs/crash-repeats-a-seal.md",
        "s were redone",
        () -> assertTrue(seconds <= 60, seconds + " s were redone"));
  }

  /** The crash comes when the parts have been built, and none is durable. */
  private long secondsRedone(String text, int secondsForAPart) {
    AtomicLong nanos = new AtomicLong();
    cluster.nanosPerLookInATask = secondsForAPart * SECOND;
    run(
        text,
        () -> {
          cluster.inTransit.hold("parts");
          runFor(20);
          cluster.nanosPerLookInATask = 0;
          cluster.crash(Names.node(1));
          long crashed = cluster.nanos();
          await(seen -> seen.epoch() == 2 && !seen.redoing());
          nanos.set(cluster.nanos() - crashed);
          cluster.inTransit.release("parts");
        });
    return nanos.get() / SECOND;
  }

  /** The trouble comes as each stage begins, and must not change the answer. */
  private void run(String text, Runnable trouble) {
    var program = Compiler.compile("seal.dl", text);
    assertEquals(
        new PlannedQuery(cluster()).run(program, thresholds, _ -> {}),
        new PlannedQuery(cluster).run(program, thresholds, _ -> trouble.run()));
  }

  /** Tasks may take further time. */
  private void runFor(int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      cluster.delay(SECOND / 100);
      cluster.tick();
    }
  }

  private void await(Predicate<StageProgress> condition) {
    for (int seconds = 0; cluster.progress().filter(condition).isEmpty(); seconds++) {
      assertTrue(seconds < 300, cluster.coordinators.events::toString);
      runFor(1);
    }
  }

  private static EngineCluster cluster() {
    return UnsavedWorkTest.cluster(3, 1024);
  }
}
