package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.accrete.control.api.QueryReport;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** The leader or a whole host is lost late in a long stage of each kind. */
final class StageKindDrills {
  private static final double MINUTE = 60;

  /** What a crash cost by the client's clock, and by the query's own report. */
  private record Cost(
      double seconds, double sinceItsStageBegan, double reported, double secondsIntoStage) {}

  static final List<Drill> ALL =
      List.of(
          new Drill(
              "HOST_LOST_IN_A_RECURSION",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inARecursion),
          new Drill(
              "HOST_LOST_IN_AN_EXCHANGE",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inAnExchange),
          new Drill(
              "HOST_LOST_IN_A_SINGLE_PASS",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inASinglePass),
          new Drill(
              "HOST_LOST_IN_AN_AGGREGATE",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inAnAggregate),
          new Drill(
              "HOST_LOST_IN_A_RECURSIVE_COUNT",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inARecursiveCount),
          new Drill(
              "HOST_LOST_IN_COMPONENTS",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inComponents),
          new Drill(
              "HOST_LOST_IN_COMPONENTS_AND_ALL_IS_REPORTED",
              DrillSettings.slow(8).withTwoNodesPerHost(),
              StageKindDrills::inComponentsAndAllIsReported));

  private StageKindDrills() {}

  static void inARecursion(DrillCluster cluster) {
    crashLate(cluster, DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 800, 60), 200));
  }

  static void inAnExchange(DrillCluster cluster) {
    crashLate(cluster, DrillPrograms.leaps(DrillPrograms.tree(cluster.random(), 4_000, 2_000), 40));
  }

  static void inASinglePass(DrillCluster cluster) {
    String rules =
        """
        .decl least(vertex: number, min weight: number) .output least
        least(y, w + k) :- edge(_, y, w), k = range(0, TRIES).
        """;
    crashLate(cluster, overATree(cluster.random(), rules, 200));
  }

  static void inAnAggregate(DrillCluster cluster) {
    String rules =
        """
        .decl least(vertex: number, weight: number) .output least
        least(x, m) :- edge(x, _, _), m = min w + k : { edge(x, _, w), k = range(0, TRIES) }.
        """;
    crashLate(cluster, overATree(cluster.random(), rules, 200));
  }

  static void inARecursiveCount(DrillCluster cluster) {
    String rules =
        """
        .decl reached(vertex: number) .output reached
        .decl parents(vertex: number, count parent: number)
        reached(0).
        parents(y, x + k / 1000) :- reached(x), edge(x, y, _), k = range(0, TRIES).
        reached(y) :- parents(y, n), n >= 1.
        """;
    crashLate(cluster, overATree(cluster.random(), rules, 200));
  }

  static void inComponents(DrillCluster cluster) {
    crashLate(cluster, DrillPrograms.component(cluster.random(), 70_000));
  }

  static void inComponentsAndAllIsReported(DrillCluster cluster) {
    Cost cost = crashLate(cluster, DrillPrograms.component(cluster.random(), 70_000));
    cluster.assertAtMost(
        "seconds by which the crash came before its stage", -cost.secondsIntoStage(), 0);
    cluster.assertAtMost("seconds lost and not reported", cost.seconds() - cost.reported(), 0);
    cluster.assertAtMost(
        "the same, from the start of its stage", cost.sinceItsStageBegan() - cost.reported(), 0);
  }

  private static Example overATree(SeededRandom random, String rules, int tries) {
    return DrillPrograms.withRepeatedWork(
        DrillPrograms.EDGES + rules, Map.of("edge", DrillPrograms.tree(random, 1_200, 400)), tries);
  }

  private static long repeats(QueryReport query) {
    return query.stages().size()
        - query.stages().stream()
            .filter(QueryReport.Stage::sealed)
            .map(QueryReport.Stage::title)
            .distinct()
            .count();
  }

  /** Both runs load their own input, so they begin with the same stages. */
  private static Cost crashLate(DrillCluster cluster, Example job) {
    QueryReport undisturbed = cluster.finish(cluster.submit(job));
    List<QueryReport.Stage> stages = undisturbed.stages();
    QueryReport.Stage longest =
        stages.stream().max(Comparator.comparingDouble(QueryReport.Stage::seconds)).orElseThrow();
    cluster.assertAtMost("seconds that the stage is too short", MINUTE - longest.seconds(), 0);

    double crashSeconds =
        stages.stream().limit(stages.indexOf(longest)).mapToDouble(QueryReport.Stage::seconds).sum()
            + longest.seconds() * cluster.random().between(60, 99) / 100;

    long query = cluster.submit(job);
    long startNanos = cluster.timeline().now();
    cluster.advance((long) (crashSeconds * SECOND));
    NodeId victim =
        cluster.random().oneOf(cluster.state().epoch().leader(), cluster.workers().getFirst());
    cluster.inject(FaultType.POWER_CUT, victim, 5 * SECOND);
    double waited = (double) (cluster.awaitEnd(query) - startNanos) / SECOND;

    QueryReport ended = cluster.finish(query);
    double cost = waited - undisturbed.seconds();
    cluster.assertAtMost("stages added", ended.stages().size() - stages.size(), 0);
    cluster.assertAtMost("stages run again", repeats(ended) - repeats(undisturbed), 0);
    cluster.assertAtMost("seconds that the crash cost", cost, MINUTE);
    // Earlier stages that happened to be quicker must not hide some of the cost.
    double laterStart =
        ended.stages().get(stages.indexOf(longest)).atSeconds() - longest.atSeconds();
    return new Cost(
        cost,
        cost - laterStart,
        ended.recoveries().stream().mapToDouble(QueryReport.Recovery::lostSeconds).sum(),
        crashSeconds - longest.atSeconds() - laterStart);
  }
}
