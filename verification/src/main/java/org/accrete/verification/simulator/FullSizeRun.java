package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Relation;
import org.accrete.control.api.Caller;
import org.accrete.control.api.ClusterReport;
import org.accrete.control.api.ClusterService;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.routing.RoutingPolicy;
import org.accrete.core.rows.RowSource;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.server.library.RuleLibrary;
import org.accrete.storage.StorageTuning;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.RowBlocks;
import org.accrete.verification.reference.Value;
import org.accrete.verification.simulator.costs.CostModel;
import org.accrete.verification.simulator.costs.CostedProcess;
import org.accrete.verification.simulator.costs.SharedProcessors;
import org.accrete.verification.simulator.costs.SpeedModel;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.Timeline;
import org.accrete.workloads.ConstructedAnswers;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;

/** The main job on a simulated cluster of rented machines. */
final class FullSizeRun implements AutoCloseable {
  private static final int BLOCKS_PER_NODE = 18;
  private static final long PATIENCE = 7200 * SECOND;
  private static final long BETWEEN_REPORTS = 60 * SECOND;
  private static final LatencyModel WIRES =
      new LatencyModel(
          20 * MICROSECOND,
          0,
          MILLISECOND,
          300 * MICROSECOND,
          300 * MICROSECOND,
          300 * MICROSECOND,
          5 * MILLISECOND,
          0);

  /** A query, and the data that it reads. */
  enum Job {
    PATHS("shortest-paths", DirectSolver.SHORTEST_PATHS, "deep-forest"),
    COMPONENTS("components", DirectSolver.COMPONENTS, "deep-forest"),
    LINEAGE("lineage", DirectSolver.LINEAGE, "realistic-universe");

    final String program;
    final DirectSolver solver;
    final String kind;

    Job(String program, DirectSolver solver, String kind) {
      this.program = program;
      this.solver = solver;
      this.kind = kind;
    }

    String text() {
      String text = RuleLibrary.find(program).orElseThrow().text();
      return Linker.include(program + ".dl", text, IncludedFiles.NONE);
    }
  }

  /** When no machine slows or pauses. */
  enum Steady {
    NEVER,
    LOADS,
    ALWAYS
  }

  /**
   * The size of a run.
   *
   * @param scale how many of those rows each simulated row stands for
   */
  record Settings(long seed, int nodes, long rowsPerNode, int scale, Steady steady) {}

  private final Timeline timeline = new Timeline();
  private final CostModel costs = new CostModel();
  private final Settings settings;
  private final SeededRandom random;
  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final FullSizeMeter meter;
  private final SpeedModel speeds;
  private String loaded = "";
  private int turn;
  private int lost;
  private double speedOfLast = 1;

  FullSizeRun(Settings settings) {
    this.settings = settings;
    random = new SeededRandom(settings.seed());
    ClusterShape shape = new ClusterShape(settings.nodes(), 1, 3, SharedProcessors.CORES, 0);
    cluster = new SimulatedCluster(timeline, shape, WIRES, tuning(), random.fork());
    cluster.log.compactEvery(1 << 12);
    client =
        new SimulatedClient(
            cluster,
            random.fork(),
            () -> cluster.machines.get(turn++ % settings.nodes()),
            settings.nodes());
    meter = new FullSizeMeter(cluster, settings.rowsPerNode());
    speeds = new SpeedModel(random.bits());
    speeds.setSteady(settings.steady() != Steady.NEVER);
    for (SimulatedMachine machine : cluster.machines) {
      DoubleSupplier speed = speeds.nextMachine();
      boolean isLast = machine.id.equals(cluster.machines.getLast().id);
      SharedProcessors processors =
          new SharedProcessors(
              timeline, () -> speed.getAsDouble() * (isLast ? speedOfLast : 1), random.bits());
      machine.payCosts((process, network) -> {
        speeds.keepPausing(timeline, process);
        CostedProcess costed =
            new CostedProcess(
                machine.id, process, processors, costs, network, machine.disk::writtenBytes);
        meter.watch(processors, costed);
        return costed;
      });
      machine.start();
    }
    awaitCluster(status ->
        status.nodes().stream().filter(node -> node.state() == ClusterReport.State.UP).count()
            == settings.nodes());
  }

  /** The real intervals, and the real sizes divided by the scale, as far as they can shrink. */
  private NodeTuning tuning() {
    RuntimeLimits real = RuntimeLimits.standard();
    // A batch of one row takes four times the bytes that a row of a full batch does.
    int creditBytes = (int) (4.0 * real.creditBytes() / settings.scale());
    int chunkBytes = 192;
    return new NodeTuning(
            HeartbeatSettings.DEFAULT,
            new PlannerThresholds(
                1 << 8, PlannerThresholds.DEFAULT.hubRows(), 1 << 8, 1 << 5, 1 << 11, 0),
            StorageTuning.withChunksOf(chunkBytes),
            RoutingPolicy.DEFAULT,
            new RuntimeLimits(
                64,
                32,
                creditBytes,
                64,
                8 << 10,
                chunkBytes,
                real.generationNanos(),
                real.firingNanos(),
                1 << 30))
        .forCluster(settings.nodes(), HeartbeatSettings.DEFAULT.silenceNanos());
  }

  Timeline timeline() {
    return timeline;
  }

  /** It lasts until the last copy exists. Empty if the data is there already. */
  Optional<FullSizeMeter.Step> load(Job job) {
    if (loaded.equals(job.kind)) {
      return Optional.empty();
    } else if (!loaded.isEmpty()) {
      ask(service -> service.drop(Caller.OPERATOR, "drop " + timeline.now(), loaded));
    }
    loaded = job.kind;
    Map<Relation, List<List<Value>>> relations = new LinkedHashMap<>();
    List<RowSource> sources = data(job).sources();
    for (RowSource source : sources) {
      List<List<Value>> rows = new ArrayList<>();
      source.readAll(block -> rows.addAll(RowBlocks.rows(block)));
      Compiler.compile(job.program, job.text()).inputs().stream()
          .filter(input -> input.name().equals(source.schema().relation()))
          .forEach(input -> relations.put(input, rows));
    }
    // Only the first relation is large.
    int[] cut = {0};
    DatasetLoader loader =
        new DatasetLoader(
            client,
            random,
            Caller.OPERATOR,
            loaded,
            () -> cut[0]++ == 0 ? BLOCKS_PER_NODE * settings.nodes() : 1);
    costs.setScale(1);
    speeds.setSteady(settings.steady() != Steady.NEVER);
    meter.begin();
    int lastBlock = turn + BLOCKS_PER_NODE * settings.nodes();
    CompletableFuture<?> load =
        loader.loadClustered(relations, sources.getFirst().schema().columns().getFirst());
    // Each block stands for eight real ones, and to send it at once would swamp its machine.
    timeline.runUntil(() -> turn >= lastBlock || load.isDone(), PATIENCE);
    costs.setScale(settings.scale());
    await(load);
    awaitCluster(status -> status.copies().incomplete() == 0);
    return Optional.of(meter.end("loading " + loaded));
  }

  /** A first run, which must be exact. */
  FullSizeMeter.Step query(Job job) {
    return query(job, 1, List.of());
  }

  /** The same while the last machine is slow, and a node is killed at each of these seconds. */
  FullSizeMeter.Step query(Job job, double slow, List<Integer> losses) {
    speedOfLast = slow;
    losses.forEach(seconds -> timeline.after(seconds * SECOND, this::loseANode));
    String id = job.program + timeline.now();
    QueryRequest request =
        new QueryRequest(
            id,
            job.program + ".dl",
            job.text(),
            Optional.of(loaded),
            Map.of(),
            Optional.empty(),
            0,
            0);
    speeds.setSteady(settings.steady() == Steady.ALWAYS);
    meter.begin();
    long query = ask(service -> service.submit(Caller.OPERATOR, request)).id();
    QueryReport report =
        await(
            client.poll(
                job.program, service -> service.status(query), status -> status.state().ended()));
    FullSizeMeter.Step step = meter.end(job.program);
    speedOfLast = 1;
    report.recoveries().forEach(recovery -> timeline.log("  " + recovery));
    report
        .stages()
        .forEach(stage ->
            timeline.log("  %s: %d s".formatted(stage.title(), Math.round(stage.seconds()))));
    Map<String, OutputDigest> answer =
        report.outputs().stream()
            .collect(
                Collectors.toMap(
                    QueryReport.Output::relation,
                    output -> new OutputDigest(output.rows(), output.digest())));
    if (!answer.equals(ConstructedAnswers.of(job.solver, data(job)).orElseThrow())) {
      throw new AssertionError(
          job.program
              + " is "
              + report.state()
              + " with the wrong answer "
              + answer
              + " "
              + report.reason());
    }
    ask(service -> service.forget(Caller.OPERATOR, query));
    ask(service -> service.dropViews(Caller.OPERATOR, "after " + id, loaded, Optional.empty()));
    return step;
  }

  private void loseANode() {
    SimulatedMachine victim = cluster.machines.get(cluster.shape.coordinators() + lost++);
    timeline.log(victim.id + " is killed");
    victim.stop();
  }

  private GeneratorSpec data(Job job) {
    long rows = settings.rowsPerNode() * settings.nodes() / settings.scale();
    return new GeneratorSpec(job.kind, settings.seed(), rows, Map.of());
  }

  private void awaitCluster(Predicate<ClusterReport> condition) {
    await(client.poll("the cluster", ClusterService::cluster, condition));
  }

  private <T> T ask(Function<ClusterService, CompletableFuture<T>> request) {
    return await(client.call("a request", request));
  }

  private <T> T await(CompletableFuture<T> work) {
    long deadline = timeline.now() + PATIENCE;
    while (!timeline.runUntil(work::isDone, BETWEEN_REPORTS)) {
      timeline.log(meter.end("so far").toString());
      if (timeline.now() > deadline) {
        throw new AssertionError("still waiting for " + client.waiting());
      }
    }
    return work.join();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
