package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.control.api.QueryReport;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Promise 4, where the firing of a few facts lasts minutes. */
final class FiringDrills {
  private static final double MINUTE = 60;

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "CRASH_IN_A_RANGE_OF_FLOATS", DrillSettings.slow(5), FiringDrills::inARangeOfFloats),
          new Drill("LONG_FIRING_OF_MANY_RULES", DrillSettings.slow(3), FiringDrills::ofManyRules),
          new Drill(
              "CRASH_IN_THE_RANGE_OF_A_LONG_SYMBOL",
              DrillSettings.slow(5),
              FiringDrills::inTheRangeOfALongSymbol),
          new Drill(
              "CRASH_IN_A_JOIN_WITH_A_HUB", DrillSettings.slow(5), FiringDrills::inAJoinWithAHub),
          new Drill(
              "CRASH_IN_ONE_GROUPS_AGGREGATE",
              DrillSettings.slow(5),
              FiringDrills::inOneGroupsAggregate),
          new Drill(
              "CRASH_IN_A_VECTOR_OF_SLOW_FACTS",
              DrillSettings.slow(5).withVectorsOf(32),
              FiringDrills::inAVectorOfSlowFacts),
          new Drill(
              "CRASH_IN_A_JOIN_WITH_A_SET",
              DrillSettings.slow(5),
              FiringDrills::inOneFactsJoinWithASet),
          new Drill(
              "CRASH_IN_A_JOIN_WITH_A_MINIMUM",
              DrillSettings.slow(5),
              FiringDrills::inOneFactsJoinWithAMinimum),
          new Drill("RESUMED_FIRINGS", DrillSettings.slow(5), FiringDrills::resumedAgainAndAgain),
          new Drill("LONG_JOIN_WITH_A_SET", DrillSettings.slow(5), FiringDrills::inAJoinWithASet),
          new Drill(
              "LONG_JOIN_WITH_A_MINIMUM", DrillSettings.slow(5), FiringDrills::inAJoinWithAMinimum),
          new Drill(
              "RESUMED_JOIN_WITH_IMPROVING_VALUES",
              DrillSettings.slow(5),
              FiringDrills::resumedInAJoinWithImprovingValues));

  private FiringDrills() {}

  /** {@code LONG_RANGE}, with floats. */
  static void inARangeOfFloats(DrillCluster cluster) {
    String text =
        """
        .decl seed(limit: float)
        .decl found(id: number) .output found
        seed(50000.0).
        found(1) :- seed(n), x = range(0.0, n), x * x = 4.0.
        """;
    crashOfTheBusiest(cluster, withAnswer(text, Map.of(), "found", 1));
  }

  /** The fact is too long to be repeated in every mark. */
  static void inTheRangeOfALongSymbol(DrillCluster cluster) {
    String text =
        """
        .decl seed(text: symbol, limit: number)
        .decl found(id: number) .output found
        seed("%s", 50000).
        seed(to_string(n), n) :- found(n), n < 0.
        found(1) :- seed(s, n), x = range(0, n), x = strlen(s) - x.
        """
            .formatted("x".repeat(5_000));
    crashOfTheBusiest(cluster, withAnswer(text, Map.of(), "found", 1));
  }

  /** One fact meets all the rows of one key, which is large enough to be sliced. */
  static void inAJoinWithAHub(DrillCluster cluster) {
    crashHalfWay(cluster, DrillPrograms.paths(DrillPrograms.star(3_000), 80));
  }

  /** One fact needs one group's aggregate. */
  static void inOneGroupsAggregate(DrillCluster cluster) {
    String text =
        DrillPrograms.EDGES
            + """
            .decl found(id: number) .output found
            .decl step(id: number, limit: number)
            step(0, 0).
            step(x, n) :- step(x, t), n = count : { edge(x, y, _), edge(x, z, _), y + z < t }.
            found(n) :- step(_, n).
            """;
    crashOfTheBusiest(
        cluster, withAnswer(text, Map.of("edge", DrillPrograms.star(230)), "found", 0));
  }

  /** After many quick facts, a whole vector of slow ones is taken at once. */
  static void inAVectorOfSlowFacts(DrillCluster cluster) {
    String text =
        """
        .pragma "disable-passes" "inline-relations"
        .decl job(id: number, size: number)
        job(i, i / 600 * 15000) :- i = range(0, 660).
        .decl found(id: number) .output found
        found(i / 600) :- job(i, n), k = range(0, n), k * k = i.
        """;
    QueryReport crashed =
        crashAfter(
            cluster,
            withAnswer(text, Map.of(), "found", 1),
            cluster.random().between(20, 45) / 100.0);
    cluster.assertAtMost(
        "crashes that needed no recovery", crashed.recoveries().isEmpty() ? 1 : 0, 0);
    // A slow vector that is not given up costs twice as much or more, but seldom a whole minute.
    cluster.assertAtMost("seconds lost", CrashDrills.mostLost(crashed), 20);
  }

  /**
   * Each row of these sums, ranges and joins changes the answer if it is skipped or added twice.
   */
  static void resumedAgainAndAgain(DrillCluster cluster) {
    String link = " .decl link(from: number, to: number) link(x, y) :- edge(x, y, _).";
    String rules =
        cluster
            .random()
            .oneOf(
                "found(0, n) :- step(x, t), n = sum y * z + 1 : { link(x, y), link(x, z), y + z > t"
                    + " }."
                    + link,
                "found(y, n) :- step(x, t), edge(x, y, _), n = sum z * y : { edge(x, z, _), z + t >"
                    + " y }.",
                "found(0, to_number(s)) :- step(x, t), s = max to_string(y * z % 1009) : { edge(x,"
                    + " y, _), edge(x, z, _), y + z > t }.",
                "found(0, to_number(m * 1000.0)) :- step(x, t), m = mean to_float(y * z) / 7.0 : {"
                    + " link(x, y), link(x, z), y + z > t }."
                    + link,
                "found(y, z) :- step(x, t), edge(x, y, w), edge(x, z, w), (y + z + t) % 3 = 0.",
                "found(t, to_number(f * 10.0)) :- step(_, t), f = range(0.0, 200.0, 0.1).");
    crashUntilTheEnd(
        cluster,
        DrillPrograms.over(
            DrillPrograms.star(64),
            """
            .decl step(id: number, limit: number)
            .decl found(id: number, value: number) .output found
            step(0, 0).
            step(x, n) :- found(x, n), n < 0.
            """
                + rules));
  }

  /** The join with the set has a cursor, and the range has another under it. */
  static void inAJoinWithASet(DrillCluster cluster) {
    inAJoinWithAStore(cluster, "length");
  }

  /** The same with values that improve, which the cursor must then hold. */
  static void inAJoinWithAMinimum(DrillCluster cluster) {
    inAJoinWithAStore(cluster, "min length");
  }

  /** The links have all fired before the start exists, so only its firing derives the answer. */
  private static void inAJoinWithAStore(DrillCluster cluster, String lastColumn) {
    String text =
        """
        .pragma "disable-passes" "remove-constant-columns"
        .decl link(from: number, to: number, %s: number)
        .decl start(id: number, limit: number)
        .decl found(id: number, value: number) .output found
        link(0, y, y) :- y = range(0, 100).
        start(0, y + 1) :- link(0, y, _), y > 98.
        found(y, k) :- start(x, t), link(x, y, w), w < t, k = range(0, y + t), k %% 9 = 0.
        link(x, y, 0), start(x, y) :- found(x, y), y < 0.
        """
            .formatted(lastColumn);
    crashUntilTheEnd(cluster, Example.of(text, Map.of(), ExampleSize.COMPONENTS));
  }

  /** One fact meets a set of its own recursion, in which one key has very many rows. */
  static void inOneFactsJoinWithASet(DrillCluster cluster) {
    inOneFactsJoinWithAStore(cluster, "length");
  }

  static void inOneFactsJoinWithAMinimum(DrillCluster cluster) {
    inOneFactsJoinWithAStore(cluster, "min length");
  }

  private static void inOneFactsJoinWithAStore(DrillCluster cluster, String lastColumn) {
    String text =
        """
        .pragma "disable-passes" "remove-constant-columns"
        .decl link(from: number, to: number, %s: number)
        .decl start(id: number, limit: number)
        .decl found(id: number) .output found
        link(0, y, y) :- y = range(0, 3000).
        start(0, y) :- link(0, y, _), y > 2998.
        found(1) :- start(x, t), link(x, y, w), w < t, %s.
        link(x, x, 0), start(x, x) :- found(x), x < 0.
        """
            .formatted(lastColumn, slowTests());
    crashOfTheBusiest(cluster, withAnswer(text, Map.of(), "found", 1));
  }

  /** Every rule reads the same long symbol, which a mark must not repeat for each of them. */
  static void ofManyRules(DrillCluster cluster) {
    String rules =
        IntStream.range(0, 40)
            .mapToObj("found(1) :- seed(s, n), x = range(%d, n), x * x = strlen(s).\n"::formatted)
            .collect(Collectors.joining());
    String text =
        """
        .decl seed(text: symbol, limit: number)
        .decl found(id: number) .output found
        seed("%s", 400).
        seed(to_string(n), n) :- found(n), n < 0.
        """
            .formatted("s".repeat(3_600));
    LongSummaryStatistics bytes = new LongSummaryStatistics();
    cluster
        .network()
        .watch(
            frame -> CheckpointFrames.in(frame).ifPresent(_ -> bytes.accept(frame.bytes().length)));
    cluster.finish(cluster.submit(withAnswer(text + rules, Map.of(), "found", 1)));
    cluster.assertAtMost("KiB in a checkpoint's frame", bytes.getMax() >> 10, 256);
  }

  /** Every link is in the answer, and only the start's firing joins those that do not improve. */
  static void resumedInAJoinWithImprovingValues(DrillCluster cluster) {
    String merge = cluster.random().oneOf("min", "max", "count");
    boolean falls = merge.equals("min");
    String text =
        """
        .pragma "disable-passes" "remove-constant-columns"
        .decl link(from: number, to: number, %s length: number)
        .decl start(id: number, limit: number)
        .decl found(id: number, %s length: number) .output found
        link(0, y * 7 %% 800, y) :- y = range(0, 800).
        start(0, y + 7) :- link(0, y, _), y = 799 * 7 %% 800.
        found(y, w) :- start(x, t), link(x, y, w), %s, %s.
        link(0, y + 1, %d) :- found(y, _), y %% 50 = 0.
        start(y, y) :- found(y, _), y < 0.
        """
            .formatted(
                merge,
                falls ? "min" : "max",
                falls ? "w < t" : "w > -t",
                slowTests(),
                falls ? 0 : 999);
    long query = cluster.submit(Example.of(text, Map.of(), ExampleSize.COMPONENTS));
    for (int crash = 0; crash < 5; crash++) {
      cluster.advance(cluster.random().between(12, 20) * SECOND);
      cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), 3 * SECOND);
    }
    cluster.finish(query);
  }

  private static String slowTests() {
    return IntStream.rangeClosed(1, 16)
        .mapToObj(test -> "y + t != -" + test)
        .collect(Collectors.joining(", "));
  }

  private static void crashUntilTheEnd(DrillCluster cluster, Example job) {
    long query = cluster.submit(job);
    int crashes = 0;
    for (cluster.advance(8 * SECOND);
        !cluster.status(query).state().ended();
        cluster.advance(12 * SECOND)) {
      cluster.assertAtMost("crashes before the query ends", ++crashes, 20);
      cluster.inject(FaultType.KILL, cluster.random().pick(cluster.nodes()), 3 * SECOND);
    }
    cluster.finish(query);
  }

  static void crashHalfWay(DrillCluster cluster, Example job) {
    crashAfter(cluster, job, 0.45);
  }

  private static QueryReport crashAfter(DrillCluster cluster, Example job, double fraction) {
    double undisturbed = cluster.finish(cluster.submit(job)).seconds();
    long query = cluster.submit(job);
    cluster.advance((long) (fraction * undisturbed * SECOND));
    cluster.inject(FaultType.KILL, cluster.random().pick(cluster.workers()), 5 * SECOND);
    QueryReport crashed = cluster.finish(query);
    cluster.assertAtMost("seconds that the crash cost", crashed.seconds() - undisturbed, MINUTE);
    return crashed;
  }

  /** Each node in turn is killed late in a run of its own, until one's crash costs too much. */
  private static void crashOfTheBusiest(DrillCluster cluster, Example job) {
    long first = cluster.submit(job);
    cluster.finish(first);
    double undisturbed = cluster.finish(cluster.submitAgain(first)).seconds();
    for (NodeId victim : cluster.random().shuffled(cluster.nodes())) {
      cluster.settle();
      long query = cluster.submitAgain(first);
      cluster.advance((long) (0.85 * undisturbed * SECOND));
      cluster.inject(FaultType.KILL, victim, 5 * SECOND);
      cluster.assertAtMost(
          "seconds that the crash cost", cluster.finish(query).seconds() - undisturbed, MINUTE);
      cluster.advance(10 * SECOND);
    }
  }

  static Example withAnswer(
      String text, Map<String, List<List<Value>>> inputs, String relation, long value) {
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        inputs,
        new Outcome.Fixpoint(Map.of(relation, Set.of(List.of(Value.of(value))))));
  }
}
