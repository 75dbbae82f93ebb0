package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.control.state.QueryOutcome;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.AwkwardGraph;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;

/**
 * What a {@link RandomScenario} is too small or too tidy to make: an {@link AwkwardGraph} that is
 * flooded or eliminated, in stages that are old enough for checkpoints, on nodes that differ in
 * memory. Several queries share its views, while those are dropped, edges are appended, spills are
 * damaged and nodes are killed.
 *
 * @param groupsCells whether floods always go on to the graph of cells, as on the largest clusters
 */
public record WideScenario(long seed, boolean groupsCells) implements Scenario {
  /** The planner is told of up to this much memory for each vertex. */
  private static final int BYTES_PER_VERTEX = 128;

  private static final int MOST_QUERIES = 3;

  private enum Event {
    QUERY,
    DROP_VIEWS,
    /** The views are dropped, and at once another query builds them again. */
    REBUILD_VIEWS,
    APPEND,
    KILL,
    DAMAGE_SPILLS
  }

  public WideScenario(long seed) {
    this(seed, false);
  }

  @Override
  public String arguments() {
    return (groupsCells ? "--wide --grouped" : "--wide") + " --seed " + seed;
  }

  @Override
  public ScenarioResult run() {
    SeededRandom random = new SeededRandom(~seed).fork();
    int nodes = random.between(4, 5);
    int vertices = isLong() ? random.between(4000, 6000) : random.between(300, 1200);
    int shortage = isLong() ? random.oneOf(1, 1, 2) : random.oneOf(1, 4, 6, 8, 12);
    DrillSettings settings =
        DrillSettings.slow(nodes)
            .withPartitionBytes((long) vertices * BYTES_PER_VERTEX / (2L * nodes) / shortage + 1);
    AwkwardGraph graph = new AwkwardGraph(random.fork(), vertices);
    List<Integer> small =
        random
            .shuffled(IntStream.range(0, nodes).boxed().toList())
            .subList(0, random.between(0, 2));
    long budgetBytes = random.logUniform(1, 10_000);
    return DrillCluster.play(
        this,
        groupsCells
            ? settings.withGroupedCells()
            : seed % 6 == 0 ? settings.withoutFloods() : settings,
        cluster -> small.forEach(node -> cluster.spillAt(cluster.nodes().get(node), budgetBytes)),
        cluster -> new Script(cluster, graph, small).play(isLong()));
  }

  /** Every third seed has one long query and mostly kills. The others mostly share views. */
  private boolean isLong() {
    return seed % 3 == 0;
  }

  private static final class Script {
    private final DrillCluster cluster;
    private final AwkwardGraph graph;
    private final List<NodeId> small;
    private final SeededRandom random;
    private final List<Long> queries = new ArrayList<>();
    private final SealDetector sealDetector = new SealDetector();
    private int seals;
    private int seenToEnd;

    Script(DrillCluster cluster, AwkwardGraph graph, List<Integer> smallNodes) {
      this.cluster = cluster;
      this.graph = graph;
      small = smallNodes.stream().map(cluster.nodes()::get).toList();
      random = cluster.random();
    }

    void play(boolean isLong) {
      cluster.network().watch(frame -> seals += sealDetector.announcesNewSeal(frame) ? 1 : 0);
      Example first = isLong ? graph.components() : graph.componentsOfAView();
      queries.add(
          random.chance(0.25) ? cluster.submitClustered(first, "from") : cluster.submit(first));
      List<Event> mix =
          isLong
              ? List.of(Event.KILL, Event.KILL, Event.KILL, Event.APPEND, Event.DAMAGE_SPILLS)
              : List.of(
                  Event.QUERY,
                  Event.REBUILD_VIEWS,
                  random.oneOf(Event.values()),
                  random.oneOf(Event.values()));
      for (int quiet = random.between(0, 4); quiet > 0 && !isLong; quiet--) {
        awaitAMoment();
      }
      for (int events = random.between(4, 12); events > 0; events--) {
        awaitAMoment();
        happen(random.pick(mix));
      }
      queries.forEach(cluster::finish);
      cluster.deleteEverything();
    }

    /**
     * Most wait for a stage to seal, when its checkpoints are oldest and its tables change hands.
     */
    private void awaitAMoment() {
      int before = seals;
      if (random.chance(0.7)) {
        for (int seconds = 0; seconds < 60 && seals == before && !hasUnseenEnd(); seconds += 5) {
          cluster.timeline().runUntil(() -> seals > before, 5 * SECOND);
        }
        if (hasUnseenEnd()) {
          queries.forEach(cluster::finish);
          seenToEnd = queries.size();
        }
      } else {
        cluster.advance(random.logUniform(10 * MILLISECOND, 10 * SECOND));
      }
    }

    /**
     * Promises go by the client's clock, so the script must not sit out its wait beside an answer.
     */
    private boolean hasUnseenEnd() {
      return seenToEnd < queries.size()
          && queries.stream()
              .allMatch(id -> cluster.state().find(QueryOutcome.class, id).isPresent());
    }

    private void submit(Example example) {
      if (queries.size() < MOST_QUERIES) {
        queries.add(cluster.submitOver(queries.getFirst(), example));
      }
    }

    private void happen(Event event) {
      long first = queries.getFirst();
      switch (event) {
        case QUERY -> submit(graph.anyProgram());
        case REBUILD_VIEWS -> {
          cluster.dropViewsUnder(first);
          submit(graph.componentsOfAView());
        }
        case DROP_VIEWS -> cluster.dropViewsUnder(first);
        case APPEND -> cluster.appendUnder(first, "edge", graph.someEdgesAgain());
        case KILL -> cluster.inject(FaultType.KILL, random.pick(cluster.workers()), 2 * SECOND);
        case DAMAGE_SPILLS ->
            small.stream()
                .limit(1)
                .forEach(node -> cluster.inject(FaultType.DAMAGED_SPILLS, node, SECOND));
      }
    }
  }
}
