package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.ScenarioBatch;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A load whose clustering takes minutes. */
class LongLoadTest {
  @ParameterizedTest
  @Execution(ExecutionMode.CONCURRENT)
  @CsvSource({"KILL, 30", "KILL, 90", "EMPTY_DISK, 60", "PAUSE, 60", "BLACKOUT, 60"})
  void itsFirstFaultCostsAtMostAMinute(FaultType fault, int percentDone) {
    ScenarioBatch.silenceNodes();
    long lostNanos =
        timeOfALoad(Optional.of(fault), percentDone) - timeOfALoad(Optional.empty(), percentDone);
    assertTrue(lostNanos != 0, "the fault never came");
    assertTrue(lostNanos <= 60 * SECOND, "the fault cost " + lostNanos / 1e9 + " seconds");
  }

  /** A load's time depends on where its blocks fall, so its twin is played from the same seed. */
  private static long timeOfALoad(Optional<FaultType> fault, int percentDone) {
    AtomicLong nanos = new AtomicLong();
    new Drill(
            "LONG_LOAD",
            DrillSettings.slow(6),
            cluster -> nanos.set(play(cluster, fault, percentDone)))
        .seeded(percentDone)
        .run()
        .failure()
        .ifPresent(failure -> {
          throw new AssertionError(failure);
        });
    return nanos.get();
  }

  private static long play(DrillCluster cluster, Optional<FaultType> fault, int percentDone) {
    Example job =
        DrillPrograms.over(
            DrillPrograms.tree(cluster.random(), 120_000, 20),
            """
            .decl total(ids: number) .output total
            total(s) :- s = sum y : { edge(_, y, _) }.
            """);
    AtomicLong rowBytes = new AtomicLong();
    AtomicLong faultAtBytes = new AtomicLong(Long.MAX_VALUE);
    NodeId victim = cluster.random().pick(cluster.workers());
    cluster
        .network()
        .watch(frame -> {
          if (frame.traffic() == Traffic.RANGES
              && rowBytes.addAndGet(frame.bytes().length) > faultAtBytes.get()) {
            faultAtBytes.set(Long.MAX_VALUE);
            fault.ifPresent(type ->
                cluster.timeline().after(0, () -> cluster.inject(type, victim, 20 * SECOND)));
          }
        });
    long startNanos = cluster.timeline().now();
    long undisturbed = cluster.submitClustered(job, "from");
    long undisturbedNanos = cluster.timeline().now() - startNanos;
    assertTrue(undisturbedNanos > 60 * SECOND, "the load is too short to tell");
    long bytesOfALoad = rowBytes.get();
    assertTrue(bytesOfALoad > 0, "the load pulled no rows");
    cluster.finish(undisturbed);
    cluster.settle();

    faultAtBytes.set(rowBytes.get() + bytesOfALoad * percentDone / 100);
    startNanos = cluster.timeline().now();
    long disturbed = cluster.submitClustered(job, "from");
    long nanos = cluster.timeline().now() - startNanos;

    cluster.finish(disturbed);
    return nanos;
  }
}
