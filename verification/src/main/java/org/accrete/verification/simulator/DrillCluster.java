package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.api.QueryResult;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.ReplicaSet;
import org.accrete.core.env.NodeId;
import org.accrete.core.query.QueryState;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.promises.FaultFreeRun;
import org.accrete.verification.simulator.promises.Observation;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.verification.simulator.world.Timeline;

/**
 * A cluster that does just what a drill says, one thing after another. Its intervals are the real
 * ones and only its sizes are shrunk, so a few thousand slow rows stand for minutes of real work.
 * Every promise is checked meanwhile.
 */
public final class DrillCluster {
  /** Longer than a silent node is ever waited for. */
  public static final long EVICTING_PAUSE = 12 * SECOND;

  private static final long PATIENCE = 600 * SECOND;

  private final Timeline timeline = new Timeline();
  private final PromiseMonitor monitor;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final FaultInjector injector;
  private final Map<Long, Submission> submissions = new HashMap<>();
  private int requests;

  private record Submission(Example example, Optional<String> dataset) {}

  private DrillCluster(long seed, DrillSettings settings, Consumer<DrillCluster> equip) {
    random = new SeededRandom(seed).fork();
    cluster =
        new SimulatedCluster(
            timeline, settings.shape(), settings.latencies(), settings.tuning(), random.fork());
    cluster.budgetBytes = settings.budgetBytes();
    monitor =
        new PromiseMonitor(
            timeline,
            example -> runFaultFree(settings, equip, twin -> twin.submit(example)),
            cluster.log::entries);
    client = new SimulatedClient(cluster, random.fork());
    injector = new FaultInjector(cluster, client, monitor, random.fork());
    equip.accept(this);
  }

  /** Forms the cluster, and plays the script on it. */
  public static ScenarioResult play(
      Scenario scenario, DrillSettings settings, Consumer<DrillCluster> script) {
    return play(scenario, settings, _ -> {}, script);
  }

  /** First, {@code equip} makes the machines differ, here and in any twin without faults. */
  static ScenarioResult play(
      Scenario scenario,
      DrillSettings settings,
      Consumer<DrillCluster> equip,
      Consumer<DrillCluster> script) {
    DrillCluster drill = new DrillCluster(scenario.seed(), settings, equip);
    return ScenarioResult.of(
        scenario,
        drill.cluster,
        drill.monitor,
        () -> {
          drill.cluster.machines.forEach(SimulatedMachine::start);
          drill.settle();
          script.accept(drill);
        });
  }

  /** Runs the query on a fresh cluster that suffers no fault. */
  static FaultFreeRun runFaultFree(DrillSettings settings, Example example) {
    return runFaultFree(
        settings, _ -> {}, twin -> twin.loadAndSubmit(example, DatasetLoader::load));
  }

  private static FaultFreeRun runFaultFree(
      DrillSettings settings, Consumer<DrillCluster> equip, ToLongFunction<DrillCluster> submit) {
    DrillCluster twin = new DrillCluster(0, settings, equip);
    try (SimulatedCluster cluster = twin.cluster) {
      cluster.machines.forEach(SimulatedMachine::start);
      twin.settle();
      long query = submit.applyAsLong(twin);
      long submittedAt = twin.timeline.now();
      return new FaultFreeRun(twin.awaitEnd(query) - submittedAt, twin.status(query));
    }
  }

  public SeededRandom random() {
    return random;
  }

  public Timeline timeline() {
    return timeline;
  }

  /** For good, so that they can time an outage of every node. */
  public void setClocksRight() {
    cluster.clocksAreRight = true;
  }

  public SimulatedNetwork network() {
    return cluster.network;
  }

  public List<NodeId> nodes() {
    return cluster.machines.stream().map(machine -> machine.id).toList();
  }

  public List<NodeId> coordinators() {
    return cluster.log.voters();
  }

  public CoordinatorDisks emptyCoordinatorDisks() {
    return CoordinatorDisks.empty(cluster);
  }

  public CoordinatorDisks copyCoordinatorDisks() {
    return CoordinatorDisks.copyOf(cluster);
  }

  /** Returns the disks that they had. */
  public CoordinatorDisks restartCoordinatorsOn(CoordinatorDisks disks) {
    timeline.log("the coordinators are restarted on other disks");
    return disks.swapInto(cluster);
  }

  /** The nodes that are not coordinators. */
  public List<NodeId> workers() {
    return nodes().stream().filter(node -> !cluster.log.voters().contains(node)).toList();
  }

  /** The holders of some partition, without whom the coordinators still have a majority. */
  public List<NodeId> twoHolders() {
    return state().view().placement().stream()
        .map(ReplicaSet::holders)
        .filter(both -> !Collections.disjoint(both, workers()))
        .findFirst()
        .orElseThrow();
  }

  /** What the coordinators have committed. */
  public Catalogue state() {
    return cluster.committedState();
  }

  /** Lets time pass until the log has grown, but no longer than this. Says whether it has. */
  public boolean awaitCommit(long nanos) {
    int length = cluster.log.entries().size();
    return timeline.runUntil(() -> cluster.log.entries().size() != length, nanos);
  }

  public TaskHistory taskHistory() {
    return TaskHistory.of(cluster.log.entries());
  }

  public int logEntries() {
    return cluster.log.entries().size();
  }

  /** Waits until every copy exists, and every node its partitions. */
  public void settle() {
    await(new SimulatedOperator(cluster, client, monitor).settle(PATIENCE / 2));
  }

  /** Loads any input as a data set of its own, and returns the number of a query over it. */
  public long submit(Example example) {
    return loadAndSubmit(example, DatasetLoader::loadForIndexing);
  }

  /** The same, with the input clustered by a column. */
  public long submitClustered(Example example, String column) {
    return loadAndSubmit(example, (loader, input) -> loader.loadClustered(input, column));
  }

  /** The same, by a client that cannot make its blocks again. */
  public long submitUnrepeatable(Example example, String column) {
    return loadAndSubmit(
        example, (loader, input) -> loader.unrepeatable().loadClustered(input, column));
  }

  private long loadAndSubmit(
      Example example,
      BiFunction<DatasetLoader, Map<Relation, List<List<Value>>>, CompletableFuture<?>> load) {
    String name = "drill" + ++requests;
    Map<Relation, List<List<Value>>> input = new LinkedHashMap<>();
    example
        .program()
        .inputs()
        .forEach(each -> input.put(each, example.inputs().getOrDefault(each.name(), List.of())));
    Optional<String> dataset = Optional.of(name).filter(_ -> !input.isEmpty());
    DatasetLoader loader =
        new DatasetLoader(
            client,
            random,
            Caller.OPERATOR,
            name,
            () -> cluster.shape.partitions() > 0 ? cluster.shape.partitions() : 100);
    // Clustering is a stage of slow rows too, and the blocks may all lie in one partition.
    long rows = input.values().stream().mapToLong(List::size).sum();
    dataset.ifPresent(
        _ -> await(load.apply(loader, input), Math.max(PATIENCE, rows * SECOND / 100)));
    return submit(name, new Submission(example, dataset));
  }

  /** Submits the same program over the same data set. */
  public long submitAgain(long query) {
    return submit("drill" + ++requests, Objects.requireNonNull(submissions.get(query)));
  }

  /** Submits a program over a data set or a tag that is stored already. */
  public long submitOver(String dataset, Example example) {
    return submit("drill" + ++requests, new Submission(example, Optional.of(dataset)));
  }

  /** Submits another program over the same data set. */
  public long submitOver(long query, Example example) {
    Optional<String> dataset = Objects.requireNonNull(submissions.get(query)).dataset();
    return submit("drill" + ++requests, new Submission(example, dataset));
  }

  private long submit(String requestId, Submission submission) {
    Example example = submission.example();
    QueryRequest request =
        new QueryRequest(
            requestId,
            Example.FILE,
            example.text(),
            submission.dataset(),
            Map.of(),
            Optional.empty(),
            0,
            0);
    long query = ask(service -> service.submit(Caller.OPERATOR, request)).id();
    monitor.observe(new Observation.Submitted(query, example));
    submissions.put(query, submission);
    return query;
  }

  /**
   * Appends rows to an input of the query. They must not change its answer, unless it has ended.
   */
  public void appendUnder(long query, String relation, List<List<Value>> rows) {
    Submission submission = Objects.requireNonNull(submissions.get(query));
    Relation input =
        submission.example().program().inputs().stream()
            .filter(each -> each.name().equals(relation))
            .findFirst()
            .orElseThrow();
    String dataset = submission.dataset().orElseThrow();
    await(
        new DatasetLoader(client, random, Caller.OPERATOR, dataset, () -> 1)
            .append(Map.of(input, rows)));
    monitor.count("appends beside a query", 1);
  }

  /** Begins a load in this way, and does not wait. */
  public CompletableFuture<Void> load(
      Function<ClusterService, CompletableFuture<Long>> begin,
      Map<Relation, List<List<Value>>> rows) {
    return new DatasetLoader(client, random, Caller.OPERATOR, "", () -> 3).load(begin, rows);
  }

  /** Drops what is cached for the query's data set. */
  public void dropViewsUnder(long query) {
    String dataset = Objects.requireNonNull(submissions.get(query)).dataset().orElseThrow();
    String requestId = "drill" + ++requests;
    ask(service -> service.dropViews(Caller.OPERATOR, requestId, dataset, Optional.empty()));
    monitor.count("drops of views", 1);
  }

  /** Drops everything, after which the nodes must hold no memory and no files. */
  public void deleteEverything() {
    settle();
    await(new SimulatedOperator(cluster, client, monitor).deleteEverything(PATIENCE / 2));
  }

  public QueryReport status(long query) {
    return ask(service -> service.status(query));
  }

  /** Waits for the query to end, and says when its client heard that it had. */
  public long awaitEnd(long query) {
    await(
        client.poll(
            "the end of query " + query,
            service -> service.await(query, Duration.ofSeconds(1)),
            status -> status.state().ended()));
    return timeline.now();
  }

  /** Waits for the query to end, and has its answer checked. */
  public QueryReport finish(long query) {
    QueryReport ended =
        await(new QuerySession(timeline, client, monitor, random, status(query)).follow());
    ended
        .stages()
        .forEach(stage -> timeline.log("  %s: %.1f s".formatted(stage.title(), stage.seconds())));
    ended.recoveries().forEach(recovery -> timeline.log("  " + recovery));
    return ended;
  }

  /** Takes a snapshot, reads it, and has it checked against the earlier ones. */
  public void takeSnapshot(long query) {
    await(new QuerySession(timeline, client, monitor, random, status(query)).takeSnapshot());
  }

  /** The same, but a query that has failed may refuse. */
  public void takeSnapshotUnlessFailed(long query) {
    CompletableFuture<Void> snapshot =
        new QuerySession(timeline, client, monitor, random, status(query)).takeSnapshot();
    await(snapshot.exceptionally(_ -> null));
    if (snapshot.isCompletedExceptionally() && status(query).state() != QueryState.FAILED) {
      await(snapshot);
    }
  }

  /** Has the list of queries checked. */
  public void listQueries() {
    await(new SimulatedOperator(cluster, client, monitor).listQueries());
  }

  /** Keeps a copy of every disk, for {@link #rollBackCheckpointsOf}. */
  public void backUpDisks() {
    injector.backUp();
  }

  /**
   * The node's backups and cold replicas are left with the checkpoints that they had at the last
   * copy.
   */
  public void rollBackCheckpointsOf(NodeId owner) {
    monitor.observe(new Observation.FaultInjected(Observation.FaultSeverity.LOST_CHECKPOINTS, 0));
    state().view().placement().stream()
        .filter(replicas -> replicas.owner().equals(owner))
        .flatMap(replicas -> replicas.allHolders().stream().skip(1))
        .forEach(backup -> injector.rollBackCheckpoints(cluster.machine(backup)));
  }

  /** Some partition's holders come back empty a second later, so no checkpoint of it is left. */
  public void emptyBothHolders() {
    monitor.observe(new Observation.FaultInjected(Observation.FaultSeverity.LOST_CHECKPOINTS, 0));
    twoHolders().forEach(holder -> inject(FaultType.EMPTY_DISK, holder, SECOND));
  }

  /** Repeats the request at random nodes until it is answered. */
  public <T> T ask(Function<ClusterService, CompletableFuture<T>> request) {
    return await(client.call("a request", request));
  }

  /** Makes the request once, at one node, and does not wait. */
  public <T> CompletableFuture<T> askAt(
      NodeId node, Function<ClusterService, CompletableFuture<T>> request) {
    return request.apply(cluster.machine(node).incarnation().orElseThrow().node().service());
  }

  /** Reads the rows of a snapshot by its number, as the readers of its pages do. */
  public void read(QueryResult snapshot) {
    QueryResult found = ask(service -> service.snapshot(snapshot.query(), snapshot.sequence()));
    await(QuerySession.read(client, found));
  }

  /** The fault begins now, and ends by itself. */
  public void inject(FaultType faultType, NodeId victim, long nanos) {
    timeline.log("%s at %s for %.2f s".formatted(faultType, victim, nanos / 1e9));
    monitor.count("faults: " + faultType, 1);
    monitor.observe(new Observation.FaultInjected(faultType.severity, nanos));
    timeline.after(nanos, injector.inject(faultType, cluster.machine(victim)));
  }

  /** The hosts go silent for good, all at once, with whatever checkpoints they alone had. */
  public void destroy(List<NodeId> victims) {
    monitor.observe(new Observation.FaultInjected(Observation.FaultSeverity.LOST_CHECKPOINTS, 0));
    victims.forEach(victim -> inject(FaultType.DESTRUCTION, victim, SECOND));
  }

  /** The nodes that are in this one's rack. */
  public List<NodeId> rackOf(NodeId node) {
    String rack = cluster.machine(node).rack;
    return nodes().stream().filter(other -> cluster.machine(other).rack.equals(rack)).toList();
  }

  public PartCopies copies() {
    return new PartCopies(cluster);
  }

  /** Restarts every node, with another number of copies. */
  public void restartWithCopies(int copies) {
    cluster.copies = copies;
    inject(FaultType.BLACKOUT, nodes().getFirst(), SECOND);
  }

  /** Until it restarts, the node's workers take so many times as long. */
  public void slowDown(NodeId node, int times) {
    cluster.machine(node).incarnation().ifPresent(each -> each.process().setSlowdown(times));
  }

  /** Gives every disk the same capacity. */
  public void limitDisks(long bytes) {
    cluster.machines.forEach(machine -> machine.disk.setCapacity(bytes));
  }

  /** Until it restarts, the node is short of memory. */
  public void shortenMemoryOf(NodeId node) {
    cluster.machine(node).incarnation().orElseThrow().memory().setBudget(1);
  }

  /** From now on the node spills what it holds beyond this. */
  public void spillAt(NodeId node, long budgetBytes) {
    cluster.machine(node).spillAt(budgetBytes);
  }

  /** From now on a query may fail for want of disk. */
  public void expectShortage() {
    monitor.observe(new Observation.DisksLimited());
  }

  /** All that has been written to all disks. */
  public long writtenBytes() {
    return cluster.machines.stream().mapToLong(each -> each.disk.writtenBytes()).sum();
  }

  /** What the fullest disk holds. */
  public long mostBytesUsed() {
    return cluster.machines.stream().mapToLong(each -> each.disk.usedBytes()).max().orElseThrow();
  }

  public void advance(long nanos) {
    timeline.runUntil(() -> false, nanos);
  }

  public <T> T await(CompletableFuture<T> work) {
    return await(work, PATIENCE);
  }

  private <T> T await(CompletableFuture<T> work, long mostNanos) {
    if (!timeline.runUntil(work::isDone, mostNanos)) {
      throw new AssertionError("still waiting for " + client.waiting());
    }
    // A broken promise throws from the next event.
    advance(0);
    if (work.isCompletedExceptionally()) {
      throw new AssertionError("a request was refused: " + work.exceptionNow().getMessage());
    }
    return work.resultNow();
  }

  /** Fails the drill if the figure is too high. The trace has it in any case. */
  public void assertAtMost(String what, Number figure, double most) {
    String line =
        String.format(Locale.ROOT, "%s: %.1f, of at most %.1f", what, figure.doubleValue(), most);
    timeline.log(line);
    if (figure.doubleValue() > most) {
      throw new AssertionError(line);
    }
  }
}
