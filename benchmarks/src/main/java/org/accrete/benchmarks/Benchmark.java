package org.accrete.benchmarks;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.accrete.benchmarks.BenchmarkOptions.PeerSystem;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.contention.ContentionScenario;
import org.accrete.benchmarks.contention.ScenarioContext;
import org.accrete.benchmarks.optimiser.OptimiserBenchmark;
import org.accrete.benchmarks.series.AnalystsCommand;
import org.accrete.benchmarks.series.LimitsCommand;
import org.accrete.benchmarks.series.MachineCommand;
import org.accrete.benchmarks.series.ReportCommand;
import org.accrete.benchmarks.series.SeriesCommand;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.ErrorReporter;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.api.ClusterStatus;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.OutputDigest;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point of {@code bin/benchmark}. */
@Command(
    name = "benchmark",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpWidth = 100,
    subcommands = {
      LimitsCommand.class,
      MachineCommand.class,
      SeriesCommand.class,
      AnalystsCommand.class,
      ReportCommand.class
    },
    description =
        "Times queries from submission to a durable answer, with and without a machine lost"
            + " between 20%% and 90%% of the way, and checks every answer.",
    footer =
        """

        Examples:
          bin/benchmark
          bin/benchmark --cluster rack1-1:7400 --rows 1200M \\
              --lose-command 'ssh $HOST kill -STOP $PID' --restore-command 'ssh $HOST kill -CONT $PID'
          bin/benchmark --rows 268M --memory 8G --loss none --peers duckdb,spark
          bin/benchmark --workloads shortest-paths --rows 268M --hub 50M --nodes 16 --threads 1
        """)
public final class Benchmark implements Callable<Integer> {
  /** One to warm up, and one that counts. At full size each can take minutes. */
  private static final int PEER_RUNS = 2;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  private final PrintStream out;
  private final PrintStream err;

  private Benchmark(PrintStream out, PrintStream err) {
    this.out = out;
    this.err = err;
  }

  public static void main(String[] arguments) {
    System.exit(run(System.out, System.err, arguments));
  }

  public static int run(PrintStream out, PrintStream err, String... arguments) {
    Benchmark benchmark = new Benchmark(out, err);
    return new CommandLine(benchmark)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (failure, _, _) -> ErrorReporter.report(failure, benchmark.terminal()))
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkGeneratorOptions();
    Terminal terminal = terminal();
    KnownAnswers answers = new KnownAnswers(options.answers);
    if (options.answersOnly) {
      print(answers, terminal);
      return 0;
    }
    BenchmarkReport report = new BenchmarkReport(terminal);
    boolean losing = options.times(Phase.LOST) || options.times(Phase.KEPT_LOST);
    try (TemporaryCluster temporary = new TemporaryCluster()) {
      BenchmarkCluster testbed = BenchmarkCluster.open(options, temporary, terminal);
      if (losing) {
        testbed.requireLosable();
      }
      if (!options.comparisons.isEmpty()) {
        new OptimiserBenchmark(testbed.client(), terminal, options.rows, options.repeats)
            .run(options.comparisons, options.programs);
        return 0;
      }
      if (options.library) {
        new LibraryComparison(options, testbed.client(), temporary, terminal).run();
        return 0;
      }
      if (!options.scenarios.isEmpty()) {
        for (ContentionScenario scenario : options.scenarios) {
          scenario.run(
              new ScenarioContext(
                  testbed, options.rows, options.seed, options.repeats, losing, options.programs));
        }
        return 0;
      }
      report.begin(describe(testbed.client().cluster()));
      Random losses = new Random(options.seed);
      for (Workload workload : options.workloads) {
        WorkloadInstance instance =
            new WorkloadInstance(
                workload,
                spec(workload),
                answers.of(workload, spec(workload)),
                options.peers.contains(PeerSystem.DIRECT));
        instance.direct().ifPresent(report::add);
        Path input = temporary.scratch();
        if (options.text || !peers(workload).isEmpty()) {
          WorkloadFiles.write(input, instance.sources(), options.text ? ".facts" : ".parquet");
        }
        new AccreteTrial(instance, input, testbed, options, report, losses).run();
        for (PeerEngine peer : peers(workload)) {
          Path output = temporary.scratch();
          peer.compete(instance, input, output, PEER_RUNS, report);
          Folders.delete(output);
        }
        Folders.delete(input);
      }
    }
    report.finish(List.of(Phase.LOAD, Phase.KEPT, Phase.KEPT_LOST, Phase.FIRST, Phase.LOST));
    return 0;
  }

  private void print(KnownAnswers answers, Terminal terminal) throws IOException {
    for (Workload workload : options.workloads) {
      Map<String, OutputDigest> outputs = answers.require(workload, spec(workload));
      terminal.result(
          Map.of("workload", workload.toString(), "outputs", outputs),
          workload + ": " + new TreeMap<>(outputs));
    }
  }

  private GeneratorSpec spec(Workload workload) {
    return workload.spec(options.seed, options.rows, options.allGeneratorOptions());
  }

  /** A misspelt option would otherwise time the wrong data without a word. */
  private void checkGeneratorOptions() {
    for (String option : options.allGeneratorOptions().keySet()) {
      if (options.workloads.stream().noneMatch(each -> spec(each).options().containsKey(option))) {
        throw CommandFailure.badInput(
            "none of "
                + options.workloads
                + " takes "
                + option
                + ". See `accrete generate --help`.");
      }
    }
  }

  private List<PeerEngine> peers(Workload workload) {
    return options.peers.stream()
        .filter(peerSystem -> peerSystem != PeerSystem.DIRECT)
        .<PeerEngine>map(peerSystem ->
            peerSystem == PeerSystem.DUCKDB ? new DuckDb(options) : new Spark(options))
        .filter(peer -> peer.canAnswer(workload))
        .toList();
  }

  private Map<String, Object> describe(ClusterStatus cluster) {
    Map<String, Object> setting = new LinkedHashMap<>();
    setting.put("seed", options.seed);
    setting.put("rows", options.rows);
    setting.putAll(options.allGeneratorOptions());
    setting.put("nodes", cluster.nodes().size());
    setting.put("threads", cluster.nodes().getFirst().threads());
    if (options.cluster == null) {
      setting.put("memory_mib", options.memoryBytes >> 20);
      setting.put("tls", options.tls);
    }
    setting.put("loss", options.loss);
    return setting;
  }

  public Terminal terminal() {
    return new Terminal(out, err, options.json, false);
  }
}
