package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryReport;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.Step;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Faults while counts and sums are made in slices, where the rows lie. */
final class AggregateDrills {
  private static final double MINUTE = 60;

  private static final String DECLARATIONS =
      """
      .decl member(particle: number, snapshot: number, halo: number) .input member
      .output total
      """;

  /** In each, a slice that is left out or counted twice changes the answer. */
  private static final List<String> AGGREGATES =
      List.of(
          """
          .decl total(later: number, earlier: number, count particle: number)
          total(h, a, p) :- member(p, s, h), member(p, s - 1, a).
          total(h, a, p) :- member(p, s, h), !member(p, s - 1, _), member(p, s - 2, a).
          """,
          """
          .decl total(later: symbol, earlier: number, count particle: number)
          total(to_string(h % 3), a % 2, p) :- member(p, s, h), member(p, s + 1, a).
          total(to_string(h % 3), 0, p) :- member(p, _, h).
          """,
          """
          .decl total(snapshot: number, count particle: number)
          total(t, p) :- member(p, _, h), member(p, t, h + 100).
          """,
          """
          .decl total(halo: number, balance: number)
          .decl halo(id: number)
          halo(h) :- member(_, _, h).
          total(h, n) :- halo(h), n = sum p % 2 * 8589934592 - 4294967296 : { member(p, _, h) }.
          """,
          """
          .decl total(value: float)
          total(m) :- m = mean to_float(h - a) / to_float(p + 1) : { member(p, s, h), member(p, s - 1, a) }.
          """);

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "SLICES_CUT_AFRESH",
              DrillSettings.slow(5).withVectorsOf(16),
              AggregateDrills::slicesCutAfresh),
          new Drill(
              "SLICES_GIVEN_UP",
              DrillSettings.slow(5).withVectorsOf(16),
              AggregateDrills::slicesGivenUp),
          new Drill(
              "UNITED_PARTITIONS_PART",
              DrillSettings.slow(5).withVectorsOf(16),
              AggregateDrills::unitedPartitionsPart),
          new Drill(
              "SENT_SLICES_ARE_KEPT",
              DrillSettings.slow(8).withVectorsOf(16),
              AggregateDrills::sentSlicesAreKept),
          new Drill(
              "HOST_LOST_AMONG_SLICES",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              AggregateDrills::hostLostLate),
          new Drill(
              "CRASH_IN_THE_SLICE_OF_A_HUB",
              DrillSettings.slow(5),
              AggregateDrills::inTheSliceOfAHub),
          new Drill(
              "CRASH_IN_A_PROJECTION",
              DrillSettings.slow(5).withLargeRows(100),
              AggregateDrills::inAProjection));

  private AggregateDrills() {}

  /** Slices end by the clock, so those that are done again are seldom the same. */
  static void slicesCutAfresh(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    long query = submitAndAwaitSlices(cluster, job(random.pick(AGGREGATES), members(random, 700)));
    for (int crashes = 0; crashes < 3 && isAccumulating(cluster); crashes++) {
      cluster.advance(random.between(2, 9) * SECOND);
      FaultType fault = random.oneOf(FaultType.KILL, FaultType.PAUSE);
      long nanos = fault == FaultType.PAUSE ? DrillCluster.EVICTING_PAUSE : 2 * SECOND;
      cluster.inject(fault, random.pick(cluster.nodes()), nanos);
      cluster.advance(nanos - 2 * SECOND);
    }
    cluster.finish(query);
  }

  /** Memory is too short to keep the slices that were sent, so survivors aggregate them again. */
  static void slicesGivenUp(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    long query = submitAndAwaitSlices(cluster, job(random.pick(AGGREGATES), members(random, 400)));
    cluster.nodes().forEach(node -> cluster.spillAt(node, random.logUniform(4 << 10, 64 << 10)));
    cluster.advance(random.between(3, 8) * SECOND);
    for (NodeId victim : random.shuffled(cluster.nodes()).subList(0, 3)) {
      cluster.inject(FaultType.KILL, victim, SECOND);
      cluster.advance(random.between(10, 30) * SECOND / 10);
    }
    cluster.finish(query);
  }

  /** Each worker's partitions are one slice at first, and after the crash a slice each. */
  static void unitedPartitionsPart(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    crashEarly(cluster, job(random.pick(AGGREGATES), members(random, 80)));
  }

  /** Only the lost node's share of the rows is joined again. */
  static void sentSlicesAreKept(DrillCluster cluster) {
    SeededRandom random = cluster.random();
    long first = submitAndAwaitSlices(cluster, job(AGGREGATES.getFirst(), members(random, 700)));
    QueryReport calm = cluster.finish(first);
    cluster.dropViewsUnder(first);
    long query = cluster.submitAgain(first);
    cluster.advance(((long) (calm.seconds() * SECOND)) * random.between(60, 90) / 100);
    cluster.destroy(List.of(random.pick(cluster.workers())));
    QueryReport ended = cluster.finish(query);
    cluster.assertAtMost("recoveries too few", 1 - ended.recoveries().size(), 0);
    cluster.assertAtMost(
        "percent of the rows joined without a crash",
        100.0 * ended.tuplesJoined() / calm.tuplesJoined(),
        120);
  }

  /** An index without the particles is built from each slice's distinct rows. */
  static void inAProjection(DrillCluster cluster) {
    String rules =
        """
        .decl total(halo: number, snapshot: number)
        total(h, s + 1) :- member(_, s, h).
        """;
    crashEarly(cluster, job(rules, members(cluster.random(), 150)));
  }

  private static void crashEarly(DrillCluster cluster, Example job) {
    long query = submitAndAwaitSlices(cluster, job);
    cluster.advance(cluster.random().between(5, 30) * SECOND / 10);
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), 3 * SECOND);
    cluster.finish(query);
  }

  static void hostLostLate(DrillCluster cluster) {
    String rules =
        """
        .decl total(later: number, earlier: number, count particle: number)
        total(h, a, p) :- member(p, s, h), k = range(0, TRIES), member(p, s - 1 - 16 * k, a).
        """;
    Map<String, List<List<Value>>> input = Map.of("member", members(cluster.random(), 700));
    crashLate(cluster, DrillPrograms.withRepeatedWork(DECLARATIONS + rules, input, 16));
  }

  /** One particle is too small for the planner to see, but its pairs of rows take minutes. */
  static void inTheSliceOfAHub(DrillCluster cluster) {
    List<List<Value>> rows = members(cluster.random(), 50);
    for (int snapshot = 0; snapshot < 260; snapshot++) {
      rows.add(List.of(Value.of(-1), Value.of(snapshot), Value.of(snapshot % 7)));
    }
    String rules =
        """
        .decl total(halo: number, count particle: number)
        total(h, p) :- member(p, s, h), member(p, t, _), s * s + t * t = 25.
        """;
    crashLate(cluster, job(rules, rows));
  }

  private static void crashLate(DrillCluster cluster, Example job) {
    long first = submitAndAwaitSlices(cluster, job);
    double undisturbed = cluster.finish(first).seconds();
    cluster.assertAtMost("seconds that the query is too short", 1.2 * MINUTE - undisturbed, 0);
    long query = cluster.submitAgain(first);
    long undisturbedNanos = (long) (undisturbed * SECOND);
    cluster.advance(undisturbedNanos * cluster.random().between(60, 95) / 100);
    cluster.inject(FaultType.POWER_CUT, cluster.random().pick(cluster.nodes()), 5 * SECOND);
    cluster.assertAtMost(
        "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
  }

  private static long submitAndAwaitSlices(DrillCluster cluster, Example job) {
    long query = cluster.submitClustered(job, "particle");
    if (!cluster.timeline().runUntil(() -> isAccumulating(cluster), 60 * SECOND)) {
      throw new AssertionError("no stage aggregated in slices:\n" + job.text());
    }
    return query;
  }

  private static boolean isAccumulating(DrillCluster cluster) {
    return cluster.state().all(RunningStage.class).stream()
        .flatMap(stage -> stage.plan().pipelines().stream())
        .anyMatch(pipeline -> pipeline.steps().getLast() instanceof Step.Accumulate);
  }

  private static Example job(String rules, List<List<Value>> members) {
    return Example.of(DECLARATIONS + rules, Map.of("member", members), ExampleSize.COMPONENTS);
  }

  /** In each of sixteen snapshots a particle may be in no halo, or in two. */
  private static List<List<Value>> members(SeededRandom random, int particles) {
    List<List<Value>> rows = new ArrayList<>();
    for (int particle = 0; particle < particles; particle++) {
      for (int snapshot = 0; snapshot < 16; snapshot++) {
        for (int haloes = random.chance(0.1) ? random.oneOf(0, 0, 2) : 1; haloes > 0; haloes--) {
          int halo =
              snapshot * 100 + (random.chance(0.2) ? random.between(0, 3) : particle / 2 % 4);
          rows.add(List.of(Value.of(particle), Value.of(snapshot), Value.of(halo)));
        }
      }
    }
    return rows;
  }
}
