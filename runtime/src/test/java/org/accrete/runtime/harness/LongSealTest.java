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

  private final EngineCluster cluster = cluster();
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
        new PlannedQuery(cluster()).run(program, PlannerThresholds.DEFAULT, _ -> {}),
        new PlannedQuery(cluster).run(program, PlannerThresholds.DEFAULT, _ -> trouble.run()));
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
