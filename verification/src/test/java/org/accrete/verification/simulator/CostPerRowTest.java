package org.accrete.verification.simulator;

import static org.accrete.verification.simulator.world.Timeline.MICROSECOND;
import static org.accrete.verification.simulator.world.Timeline.MILLISECOND;
import static org.accrete.verification.simulator.world.Timeline.SECOND;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.control.api.Caller;
import org.accrete.control.api.LoadRequest;
import org.accrete.control.api.LoadStatus;
import org.accrete.control.api.QueryReport;
import org.accrete.control.api.QueryRequest;
import org.accrete.control.port.NodeTuning;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.env.Network.Traffic;
import org.accrete.core.routing.RoutingPolicy;
import org.accrete.core.rows.RowSource;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.wire.Codec;
import org.accrete.runtime.port.RuntimeLimits;
import org.accrete.runtime.progress.WaveMessage;
import org.accrete.server.library.RuleLibrary;
import org.accrete.verification.simulator.drills.Drill;
import org.accrete.verification.simulator.world.LatencyModel;
import org.accrete.verification.simulator.world.SimulatedNetwork;
import org.accrete.workloads.ConstructedAnswers;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.DirectSolver;
import org.accrete.workloads.direct.OutputDigest;
import org.junit.jupiter.api.Test;

/**
 * Holds the main job to the bytes for each row that are on record. Rows are so slow here that the
 * large stages last minutes, and are checkpointed as they would be on a billion rows.
 */
class CostPerRowTest {
  private static final Path RECORD = Path.of("src/test/resources/cost-per-row.txt");
  private static final String REMEDY =
      ". If that is meant, record it and say why in the commit: ./mvnw test -pl verification -am"
          + " -Dtest=CostPerRowTest -Daccrete.rewrite=true";

  private static final int ROWS = 300_000;
  private static final int MOST_SECONDS = 3600;

  /** Any change moves the schedule, and the counts with it. */
  private static final double MOST_RISE = 1.04;

  /** Beyond this a gain must be recorded, or it could be lost again unnoticed. */
  private static final double MOST_FALL = 0.85;

  private record Job(
      String name,
      String program,
      DirectSolver solver,
      String kind,
      int snapshots,
      RoutingPolicy routing) {
    Job(String name, String program, DirectSolver solver, String kind, int snapshots) {
      this(name, program, solver, kind, snapshots, RoutingPolicy.DEFAULT);
    }
  }

  private static final List<Job> JOBS =
      List.of(
          new Job("lineage", "lineage", DirectSolver.LINEAGE, "universe", 30),
          new Job("deep-paths", "shortest-paths", DirectSolver.SHORTEST_PATHS, "deep-forest", 60),
          new Job("deep-components", "components", DirectSolver.COMPONENTS, "deep-forest", 60),
          new Job(
              "relayed-components",
              "components",
              DirectSolver.COMPONENTS,
              "deep-forest",
              60,
              new RoutingPolicy(0)),
          new Job("realistic-lineage", "lineage", DirectSolver.LINEAGE, "realistic-universe", 30),
          new Job("wide-lineage", "lineage", DirectSolver.LINEAGE, "realistic-universe", 10),
          new Job(
              "realistic-paths",
              "shortest-paths",
              DirectSolver.SHORTEST_PATHS,
              "realistic-graph",
              30),
          new Job(
              "realistic-components",
              "components",
              DirectSolver.COMPONENTS,
              "realistic-graph",
              30));

  private record Figure(String name, double bytesPerRow) {
    static Figure parse(String line) {
      int space = line.lastIndexOf(' ');
      return new Figure(line.substring(0, space), Double.parseDouble(line.substring(space + 1)));
    }

    @Override
    public String toString() {
      return String.format(Locale.ROOT, "%s %.1f", name, bytesPerRow);
    }
  }

  @Test
  void noRowCostsMoreBytesThanAreOnRecord() throws IOException {
    ScenarioBatch.silenceNodes();
    List<Figure> figures = JOBS.parallelStream().flatMap(job -> measure(job).stream()).toList();
    if (Boolean.getBoolean("accrete.rewrite")) {
      Files.write(RECORD, figures.stream().map(Figure::toString).toList());
    }

    Map<String, Double> recorded =
        Files.readAllLines(RECORD).stream()
            .map(Figure::parse)
            .collect(Collectors.toMap(Figure::name, Figure::bytesPerRow));
    List<String> changed = new ArrayList<>();
    for (Figure figure : figures) {
      double before = recorded.getOrDefault(figure.name(), 0.0);
      if (figure.bytesPerRow() > MOST_RISE * before || figure.bytesPerRow() < MOST_FALL * before) {
        changed.add(figure + ", not " + before);
      }
    }
    assertTrue(changed.isEmpty(), "the bytes for each row have changed: " + changed + REMEDY);
  }

  private static List<Figure> measure(Job job) {
    List<Figure> figures = new ArrayList<>();
    ScenarioResult result =
        new Drill(
                job.name(),
                settings(job.routing()),
                cluster -> figures.addAll(new Run(job, cluster).play()))
            .seeded(1)
            .run();
    result
        .failure()
        .ifPresent(failure -> {
          throw new AssertionError(job.name(), failure);
        });
    return figures;
  }

  /**
   * Batches are large enough for their headers not to count, and plans are those of large inputs.
   */
  private static DrillSettings settings(RoutingPolicy routing) {
    DrillSettings usual = DrillSettings.of(5);
    RuntimeLimits real = RuntimeLimits.standard();
    RuntimeLimits limits =
        new RuntimeLimits(
            512,
            512,
            256 << 10,
            64,
            1 << 20,
            32 << 10,
            real.generationNanos(),
            real.firingNanos(),
            1 << 30);
    PlannerThresholds planner =
        new PlannerThresholds(
            1 << 8, PlannerThresholds.DEFAULT.hubRows(), 1 << 8, 1 << 5, 1 << 11, Long.MAX_VALUE);
    NodeTuning tuning = usual.tuning();
    return new DrillSettings(
        usual.shape(),
        new LatencyModel(
            20 * MICROSECOND,
            4 * MILLISECOND,
            MILLISECOND,
            MILLISECOND,
            200 * MILLISECOND,
            MILLISECOND,
            MILLISECOND,
            0),
        new NodeTuning(tuning.timings(), planner, tuning.storage(), routing, limits),
        usual.budgetBytes());
  }

  /** One load and its first query. The simulator counts the bytes, and the nodes must agree. */
  private static final class Run {
    private final Job job;
    private final DrillCluster cluster;
    private final GeneratorSpec spec;
    private long sentBytes;
    private long checkpointBytes;
    private long lastWaveBytes;
    private long rows;

    Run(Job job, DrillCluster cluster) {
      this.job = job;
      this.cluster = cluster;
      spec = new GeneratorSpec(job.kind(), 1, ROWS, Map.of("snapshots", "" + job.snapshots()));
      cluster
          .network()
          .watch(frame -> {
            sentBytes += frame.from().equals(frame.to()) ? 0 : frame.bytes().length;
            lastWaveBytes += bringsSealedTables(frame) ? frame.bytes().length : 0;
            checkpointBytes += frame.traffic() == Traffic.CHECKPOINTS ? frame.bytes().length : 0;
          });
    }

    /** That wave also brings a stage's final counts, which therefore cannot include it. */
    private static boolean bringsSealedTables(SimulatedNetwork.Frame frame) {
      return frame.traffic() == Traffic.WAVES
          && !frame.from().equals(frame.to())
          && Codec.decode(WaveMessage.class, frame.bytes()) instanceof WaveMessage.Echo echo
          && !echo.report().output().stores().isEmpty();
    }

    List<Figure> play() {
      ResourceUsage atFirst = observed();
      ResourceUsage reportedLoad = load();
      ResourceUsage loaded = observed();
      assertAgree(loaded.less(atFirst).less(new ResourceUsage(lastWaveBytes, 0, 0)), reportedLoad);
      lastWaveBytes = 0;
      QueryReport report = query();
      ResourceUsage load = loaded.less(atFirst);
      ResourceUsage query = observed().less(loaded);

      assertEquals(
          ConstructedAnswers.of(job.solver(), spec).orElseThrow(),
          report.outputs().stream()
              .collect(
                  Collectors.toMap(
                      QueryReport.Output::relation,
                      output -> new OutputDigest(output.rows(), output.digest()))));
      assertTrue(checkpointBytes > rows, "no stage counted as long");

      assertAgree(query.less(new ResourceUsage(lastWaveBytes, 0, 0)), report.resources());
      return List.of(
          figure("load network", load.networkBytes()),
          figure("load disk", load.diskBytes()),
          figure("query network", query.networkBytes()),
          figure("query disk", query.diskBytes()));
    }

    private ResourceUsage load() {
      List<RowSource> sources = spec.sources();
      LoadRequest request =
          new LoadRequest(
              "load",
              "data",
              sources.stream().map(RowSource::schema).toList(),
              false,
              List.of(),
              true,
              Optional.empty(),
              Map.of());
      long load = cluster.ask(service -> service.beginLoad(Caller.OPERATOR, request));
      int blocks = 0;
      for (RowSource source : sources) {
        List<RowBlock> made = new ArrayList<>();
        source.readAll(made::add);
        for (int index = 0; index < made.size(); index++) {
          RowBlock block = made.get(index);
          int number = index;
          cluster.await(
              cluster.askAt(
                  cluster.nodes().get(index % cluster.nodes().size()),
                  service ->
                      service.putBlock(
                          Caller.OPERATOR, load, source.schema().relation(), number, block)));
          rows += block.rows();
        }
        blocks += made.size();
      }
      long stored = blocks;
      while (!cluster.ask(service -> service.closeLoad(Caller.OPERATOR, load, stored)).ended()) {
        cluster.advance(MILLISECOND);
      }
      cluster.ask(service -> service.commitLoad(Caller.OPERATOR, load, stored));
      cluster.settle();
      cluster.advance(200 * MILLISECOND);
      LoadStatus status = cluster.ask(service -> service.loadStatus(Caller.OPERATOR, load));
      assertTrue(status.complete());
      return status.resources();
    }

    private QueryReport query() {
      String file = job.program() + ".dl";
      String text =
          Linker.include(
              file, RuleLibrary.find(job.program()).orElseThrow().text(), IncludedFiles.NONE);
      QueryRequest request =
          new QueryRequest(
              "query", file, text, Optional.of("data"), Map.of(), Optional.empty(), 0, 0);
      long query = cluster.ask(service -> service.submit(Caller.OPERATOR, request)).id();
      QueryReport report = cluster.status(query);
      while (!report.state().ended() && report.seconds() < MOST_SECONDS) {
        cluster.advance(10 * SECOND);
        report = cluster.status(query);
      }
      return report;
    }

    private ResourceUsage observed() {
      return new ResourceUsage(sentBytes, cluster.writtenBytes(), 0);
    }

    private Figure figure(String what, long bytes) {
      return new Figure(job.name() + " " + what, (double) bytes / rows);
    }

    private static void assertAgree(ResourceUsage observed, ResourceUsage reported) {
      assertEquals(1, (double) reported.networkBytes() / observed.networkBytes(), 0.03, "network");
      assertEquals(1, (double) reported.diskBytes() / observed.diskBytes(), 0.03, "disk");
    }
  }
}
