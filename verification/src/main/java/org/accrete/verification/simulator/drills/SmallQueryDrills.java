package org.accrete.verification.simulator.drills;

import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.accrete.control.api.Caller;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.state.ClusterView;
import org.accrete.control.state.DatasetEntry;
import org.accrete.control.state.QueryOutcome;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.table.Part;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.Graphs;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.DrillCluster;
import org.accrete.verification.simulator.DrillSettings;
import org.accrete.verification.simulator.FaultType;
import org.accrete.verification.simulator.world.SimulatedNetwork.BlockedFrames;
import org.accrete.verification.simulator.world.SimulatedNetwork.LinkOutage;

/** Lookups in a forest, which need no stage. */
final class SmallQueryDrills {
  private static final int TREES = 24;
  private static final int VERTICES = 30;
  private static final DrillSettings SETTINGS = DrillSettings.of(6).withSmallQueryRows(400);

  static final List<Drill> ALL =
      List.of(
          drill("SMALL_QUERIES_SHARE_THEIR_WRITES", SmallQueryDrills::shareTheirWrites),
          drill("SMALL_QUERIES_UNDER_FAULTS", SmallQueryDrills::underFaults),
          drill("SMALL_QUERIES_LOSE_FRAMES", SmallQueryDrills::loseFrames),
          drill("SMALL_QUERIES_MEET_ROT", SmallQueryDrills::meetRot),
          drill("SMALL_ANSWERS_OUTLIVE_A_HOLDER", SmallQueryDrills::outliveAHolder),
          new Drill(
              "SMALL_ANSWER_OUTLIVES_TWO_HOLDERS",
              SETTINGS.withCoordinators(5),
              cluster -> new SmallQueryDrills(cluster).outliveTwoHolders()),
          drill("SMALL_QUERY_AFTER_CHANGES", SmallQueryDrills::afterChanges),
          drill("SMALL_QUERY_CHECKS_ALL_OF_ITS_INPUT", SmallQueryDrills::checksAllOfItsInput),
          drill("SMALL_QUERY_LEFT_TO_STAGES", SmallQueryDrills::leftToStages));

  /** The negation and the count go wrong if they run before their rows have come. */
  private static final String RULES =
      """
      .decl root(vertex: number)
      .decl depth(vertex: number, min length: number)
      .decl leaf(vertex: number)
      .decl size(vertices: number)
      .output depth, leaf, size
      depth(r, 0) :- root(r).
      depth(y, d + w) :- depth(x, d), edge(x, y, w).
      leaf(x) :- depth(x, _), !edge(x, _, _).
      size(n) :- n = count : { depth(_, _) }.
      """;

  private final DrillCluster cluster;
  private final List<List<Value>> edges = new ArrayList<>();
  private final long first;

  private SmallQueryDrills(DrillCluster cluster) {
    this.cluster = cluster;
    for (int tree = 0; tree < TREES; tree++) {
      List<Value> vertices =
          IntStream.range(tree * VERTICES, (tree + 1) * VERTICES).mapToObj(Value::of).toList();
      edges.addAll(Graphs.tree(cluster.random(), vertices, 3));
    }
    first = cluster.submitClustered(question(0, ""), "from");
    cluster.finish(first);
    cluster.settle();
  }

  private static Drill drill(String name, Consumer<SmallQueryDrills> script) {
    return new Drill(name, SETTINGS, cluster -> script.accept(new SmallQueryDrills(cluster)));
  }

  private void shareTheirWrites() {
    requireSmall(ask(1));
    Set<Traffic> seen = new HashSet<>();
    cluster.network().watch(frame -> seen.add(frame.traffic()));
    int entries = cluster.logEntries();
    List<CompletableFuture<QueryReport>> submitted = new ArrayList<>();
    for (int tree = 0; tree < TREES; tree++) {
      QueryRequest request =
          QueryRequest.of(
              "together" + tree,
              question(tree, "").text(),
              cluster.state().all(DatasetEntry.class).getFirst().name());
      submitted.add(cluster.askAt(anyNode(), service -> service.submit(Caller.OPERATOR, request)));
    }
    List<Long> queries = submitted.stream().map(each -> cluster.await(each).id()).toList();
    queries.forEach(cluster::awaitEnd);
    List<Part> files = queries.stream().map(this::fileOf).distinct().toList();
    seen.retainAll(List.of(Traffic.FACTS, Traffic.WAVES, Traffic.CHECKPOINTS));
    cluster.assertAtMost("kinds of traffic that stages make", seen.size(), 0);
    cluster.assertAtMost("files", files.size(), TREES * 0.75);
    cluster.assertAtMost("tables", files.stream().map(Part::table).distinct().count(), 1);
    cluster.assertAtMost("log entries", cluster.logEntries() - entries, TREES);
    cluster.deleteEverything();
  }

  /** Each fault strikes while some queries are being evaluated, and others' answers written. */
  private void underFaults() {
    List<Long> queries = new ArrayList<>();
    List<FaultType> faults =
        List.of(
            FaultType.KILL,
            FaultType.POWER_CUT,
            FaultType.EMPTY_DISK,
            FaultType.PAUSE,
            FaultType.PARTITION,
            FaultType.ELECTION,
            FaultType.BLACKOUT);
    for (FaultType fault : cluster.random().shuffled(faults)) {
      List<Long> asked = askSeveral();
      NodeId victim = cluster.random().chance(0.3) ? cluster.state().epoch().leader() : anyNode();
      cluster.inject(fault, victim, cluster.random().logUniform(MILLISECOND, 5 * SECOND));
      asked.forEach(cluster::finish);
      queries.addAll(asked);
      cluster.advance(5 * SECOND);
      cluster.settle();
    }
    queries.forEach(cluster::finish);
    requireSmall(ask(0));
    cluster.deleteEverything();
  }

  /**
   * One node after another hears nothing of small queries, and nobody is told. If it leads, only
   * stages can answer.
   */
  private void loseFrames() {
    NodeId leader = cluster.state().epoch().leader();
    List<NodeId> others = cluster.nodes().stream().filter(node -> !node.equals(leader)).toList();
    askWhileDeaf(cluster.random().pick(others), this::requireSmall);
    askWhileDeaf(leader, cluster::finish);
  }

  private void askWhileDeaf(NodeId deaf, Consumer<Long> check) {
    LinkOutage outage =
        cluster
            .network()
            .outage(
                (from, to) -> to.equals(deaf) && !from.equals(deaf),
                Set.of(Traffic.SMALL_QUERIES),
                BlockedFrames.VANISHED);
    askSeveral().forEach(check);
    outage.heal();
  }

  private void meetRot() {
    requireSmall(ask(0));
    cluster.inject(FaultType.ROT_IN_EVERY_FILE, anyNode(), SECOND);
    IntStream.range(0, TREES).mapToObj(this::ask).toList().forEach(cluster::finish);
  }

  /** Answers are written for some seconds, so that the nodes sweep their files meanwhile. */
  private void outliveAHolder() {
    List<Long> queries = new ArrayList<>();
    for (long until = cluster.timeline().now() + 2 * SECOND; cluster.timeline().now() < until; ) {
      queries.addAll(askSeveral());
    }
    cluster.awaitEnd(queries.getLast());
    ClusterView view = cluster.state().view();
    List<NodeId> holders =
        view.placement().get(view.partitionOf(fileOf(queries.getLast()))).holders();
    cluster.inject(FaultType.EMPTY_DISK, cluster.random().shuffled(holders).getFirst(), SECOND);
    cluster.advance(10 * SECOND);
    queries.forEach(cluster::finish);
  }

  /** They are destroyed as the answer is committed, and its cold replica has been a little slow. */
  private void outliveTwoHolders() {
    requireSmall(ask(1));
    NodeId slow = cluster.random().pick(cluster.state().view().placement()).cold().getFirst();
    for (int asked = 0; ; asked++) {
      cluster.assertAtMost("answers that have another cold replica", asked, 100);
      LinkOutage outage =
          cluster
              .network()
              .outage(
                  (from, to) -> to.equals(slow) && !from.equals(slow),
                  Set.of(Traffic.PARTS),
                  BlockedFrames.HELD);
      cluster.timeline().after(150 * MILLISECOND, outage::heal);
      long query = ask(1);
      while (cluster.state().find(QueryOutcome.class, query).isEmpty()) {
        cluster.awaitCommit(SECOND);
      }
      ClusterView view = cluster.state().view();
      ReplicaSet replicas = view.placement().get(view.partitionOf(fileOf(query)));
      if (replicas.cold().contains(slow)) {
        cluster.destroy(replicas.holders());
        requireSmall(query);
        return;
      }
      cluster.advance(SECOND);
    }
  }

  /** A plan that was cached must not outlive the tables that it was made for. */
  private void afterChanges() {
    requireSmall(ask(1));
    List<List<Value>> more =
        List.of(
            List.of(Value.of(VERTICES), Value.of(2 * VERTICES), Value.of(1)), edges.get(VERTICES));
    cluster.appendUnder(first, "edge", more);
    edges.add(more.getFirst());
    cluster.finish(ask(1));
    requireSmall(ask(1));

    // Stages scan for the parents of so many vertices, so only a second asking builds their index.
    String upwards =
        ".decl parent(vertex: number) .output parent parent(p) :- depth(x, _), edge(p, x, _).";
    for (int round = 0; round < 2; round++) {
      cluster.finish(cluster.submitOver(first, question(3, upwards)));
      requireSmall(cluster.submitOver(first, question(4, upwards)));
      cluster.dropViewsUnder(first);
    }
  }

  /** The check looks far outside the tree. It is made once for each version of the edges. */
  private void checksAllOfItsInput() {
    String check = ".error \"{x} is on a cycle\" :- leaf(_), edge(x, y, _), edge(y, x, _).";
    cluster.finish(cluster.submitOver(first, question(1, check)));
    requireSmall(cluster.submitOver(first, question(2, check)));
    cluster.assertAtMost(
        "stages", cluster.finish(cluster.submitOver(first, question(3, check))).stages().size(), 1);

    edges.add(List.of(Value.of(-5), Value.of(-5), Value.of(1)));
    cluster.appendUnder(first, "edge", List.of(edges.getLast()));
    IntStream.range(0, 3)
        .forEach(tree -> cluster.finish(cluster.submitOver(first, question(tree, check))));
  }

  private void leftToStages() {
    for (String more :
        List.of(
            "root(r + %d) :- root(r), r < %d.".formatted(VERTICES, TREES * VERTICES),
            ".decl ratio(value: number) .output ratio ratio(1 / d) :- depth(_, d).",
            ".error \"{x} is a leaf\" :- leaf(x).")) {
      QueryReport ended = cluster.finish(cluster.submitOver(first, question(0, more)));
      cluster.assertAtMost("small queries", isSmall(ended) ? 1 : 0, 0);
    }
  }

  private List<Long> askSeveral() {
    List<Long> queries = new ArrayList<>();
    while (queries.size() < 6) {
      queries.add(ask(cluster.random().between(0, TREES - 1)));
      cluster.advance(cluster.random().logUniform(MILLISECOND / 10, 10 * MILLISECOND));
    }
    return queries;
  }

  private long ask(int tree) {
    return cluster.submitOver(first, question(tree, ""));
  }

  private Example question(int tree, String more) {
    return DrillPrograms.over(
        List.copyOf(edges), RULES + "root(" + tree * VERTICES + ").\n" + more);
  }

  private void requireSmall(long query) {
    cluster.assertAtMost("queries that ended in stages", isSmall(cluster.finish(query)) ? 0 : 1, 0);
  }

  private static boolean isSmall(QueryReport ended) {
    return ended.stages().getLast().title().endsWith(FusedPlan.TITLE_ENDING);
  }

  private Part fileOf(long query) {
    return cluster.state().get(QueryOutcome.class, query).slices().findFirst().orElseThrow().part();
  }

  private NodeId anyNode() {
    return cluster.random().shuffled(cluster.nodes()).getFirst();
  }
}
