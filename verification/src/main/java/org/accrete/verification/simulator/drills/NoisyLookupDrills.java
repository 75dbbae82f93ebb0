package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.DatasetEntry;
import org.accrete.core.env.NodeId;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.Graphs;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;

/** Forty analysts' lookups beside a heavy query, while nodes are slow or silent. */
final class NoisyLookupDrills {
  static final List<Drill> ALL =
      List.of(
          new Drill(
              "LOOKUPS_GO_ROUND_SILENT_NODES",
              DrillSettings.slow(8).withSmallQueryRows(400),
              cluster -> new NoisyLookupDrills(cluster).run()));

  private static final int ANALYSTS = 40;
  private static final int TREES = 8;
  private static final int VERTICES = 5;
  private static final long GAP_NANOS = 100 * MILLISECOND;
  private static final String RULES =
      """
      .decl root(vertex: number)
      .decl depth(vertex: number, min length: number)
      .output depth
      depth(r, 0) :- root(r).
      depth(y, d + w) :- depth(x, d), edge(x, y, w).
      """;

  private record Timed(int tree, long nanos, QueryReport ended) {}

  private final DrillCluster cluster;
  private final List<List<Value>> edges = new ArrayList<>();
  private final List<CompletableFuture<Timed>> asked = new ArrayList<>();
  private final List<QueryReport> checked;
  private final String dataset;

  private NoisyLookupDrills(DrillCluster cluster) {
    this.cluster = cluster;
    for (int tree = 0; tree < TREES; tree++) {
      List<Value> vertices =
          IntStream.range(tree * VERTICES, (tree + 1) * VERTICES).mapToObj(Value::of).toList();
      edges.addAll(Graphs.tree(cluster.random(), vertices, 3));
    }
    long first = cluster.submitClustered(question(0), "from");
    cluster.finish(first);
    cluster.settle();
    dataset = cluster.state().all(DatasetEntry.class).getFirst().name();
    checked =
        IntStream.range(0, TREES)
            .mapToObj(tree -> cluster.finish(cluster.submitOver(first, question(tree))))
            .toList();
  }

  /**
   * The first worker is the one that lookups favour. The heavy query keeps all from being evicted.
   */
  private void run() {
    long heavy =
        cluster.submit(DrillPrograms.paths(DrillPrograms.tree(cluster.random(), 3_000, 3_000), 20));
    cluster.advance(12 * SECOND);

    List<NodeId> others =
        cluster.random().shuffled(cluster.workers().subList(1, cluster.workers().size()));
    for (NodeId victim : List.of(cluster.workers().getFirst(), others.get(0), others.get(1))) {
      cluster.inject(FaultType.SLOW_PROCESSORS, cluster.random().pick(others), 2 * SECOND);
      askFor(SECOND);
      cluster.inject(FaultType.PAUSE, victim, 5 * SECOND);
      askFor(5 * SECOND);
      cluster.assertAtMost("nodes evicted", cluster.state().view().isLive(victim) ? 0 : 1, 0);
      askFor(SECOND);
    }
    List<Timed> answers = asked.stream().map(cluster::await).toList();

    cluster.assertAtMost(
        "wrong answers",
        answers.stream()
            .filter(each -> !each.ended().outputs().equals(checked.get(each.tree()).outputs()))
            .count(),
        0);
    long[] nanos = answers.stream().mapToLong(Timed::nanos).sorted().toArray();
    cluster.assertAtMost("ms of the median answer", nanos[nanos.length / 2] / MILLISECOND, 250);
    cluster.assertAtMost(
        "ms at the 99th percentile", nanos[nanos.length * 99 / 100] / MILLISECOND, 1_000);
    cluster.assertAtMost(
        "answers that took over half a second",
        answers.stream().filter(each -> each.nanos() > SECOND / 2).count(),
        answers.size() / 20.0);
    cluster.finish(heavy);
  }

  private void askFor(long nanos) {
    for (long spent = 0; spent < nanos; spent += GAP_NANOS) {
      int tree = cluster.random().between(0, TREES - 1);
      QueryRequest request =
          QueryRequest.of("lookup" + asked.size(), question(tree).text(), dataset);
      Caller analyst = new Caller("analyst" + asked.size() % ANALYSTS, false);
      long start = cluster.timeline().now();
      asked.add(
          cluster
              .askAt(
                  cluster.state().epoch().leader(),
                  service ->
                      service
                          .submit(analyst, request)
                          .thenCompose(
                              submitted -> service.await(submitted.id(), Duration.ofSeconds(10))))
              .thenApply(ended -> new Timed(tree, cluster.timeline().now() - start, ended)));
      cluster.advance(GAP_NANOS);
    }
  }

  private Example question(int tree) {
    return DrillPrograms.over(List.copyOf(edges), RULES + "root(" + tree * VERTICES + ").");
  }
}
