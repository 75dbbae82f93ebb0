package org.accrete.benchmarks;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import org.accrete.benchmarks.Run.Sort;
import org.accrete.benchmarks.sharing.Laboratory;
import org.accrete.benchmarks.sharing.Scenario;
import org.accrete.cli.Failures;
import org.accrete.cli.files.Folders;
import org.accrete.cli.local.TemporaryCluster;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cluster.api.ClusterStatus;
import org.accrete.workloads.Recipe;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point of {@code bin/benchmark}. */
@Command(
    name = "benchmark",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpWidth = 100,
    description =
        "Times queries from submission to a durable answer, with and without a machine lost"
            + " between 20%% and 90%% of the way, and checks every answer.",
    footer =
        """

        Examples:
          bin/benchmark
          bin/benchmark --rows 268M --memory 8G --loss none --peers duckdb,spark
          bin/benchmark --workloads shortest-paths --rows 268M --hub 50M --nodes 16 --threads 1
        """)
public final class Benchmark implements Callable<Integer> {
  /** One to warm up, and one that counts. At full size each can take minutes. */
  private static final int PEER_RUNS = 2;

  @Mixin private Settings settings = new Settings();

  private final PrintStream out;
  private final PrintStream err;

  private Benchmark(PrintStream out, PrintStream err) {
    this.out = out;
    this.err = err;
  }

  public static void main(String[] arguments) {
    System.exit(run(System.out, System.err, arguments));
  }

  static int run(PrintStream out, PrintStream err, String... arguments) {
    Benchmark benchmark = new Benchmark(out, err);
    return new CommandLine(benchmark)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (failure, _, _) -> Failures.report(failure, benchmark.terminal()))
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkGeneratorOptions();
    Terminal terminal = terminal();
    Report report = new Report(terminal);
    boolean losing = settings.loss != Loss.NONE;
    try (TemporaryCluster temporary = new TemporaryCluster()) {
      Testbed testbed = Testbed.open(settings, temporary, terminal);
      if (losing) {
        testbed.requireLosable();
      }
      if (!settings.scenarios.isEmpty()) {
        for (Scenario scenario : settings.scenarios) {
          scenario.run(new Laboratory(testbed, settings.rows, settings.repeats, losing));
        }
        return 0;
      }
      report.begin(describe(testbed.client().cluster()));
      Random losses = new Random(settings.seed);
      for (Workload workload : settings.workloads) {
        Question question = Question.of(workload, recipe(workload));
        report.add(question.direct());
        Path input = temporary.scratch();
        if (settings.text || !settings.peers.isEmpty()) {
          WorkloadFiles.write(input, question.sources(), settings.text ? ".facts" : ".parquet");
        }
        new Trial(question, input, testbed, settings, report, losses).run();
        for (Peer peer : peers(workload)) {
          Path output = temporary.scratch();
          peer.compete(question, input, output, PEER_RUNS, report);
          Folders.delete(output);
        }
        Folders.delete(input);
      }
    }
    List<Sort> sorts = new ArrayList<>(List.of(Sort.FIRST, Sort.KEPT, Sort.LOST));
    sorts.removeIf(sort -> (sort == Sort.KEPT && settings.fresh) || (sort == Sort.LOST && !losing));
    report.finish(sorts);
    return 0;
  }

  private Recipe recipe(Workload workload) {
    return workload.recipe(settings.seed, settings.rows, settings.allGeneratorOptions());
  }

  /** A misspelt option would otherwise time the wrong data without a word. */
  private void checkGeneratorOptions() {
    for (String option : settings.allGeneratorOptions().keySet()) {
      if (settings.workloads.stream()
          .noneMatch(each -> recipe(each).options().containsKey(option))) {
        throw Failure.badInput(
            "none of "
                + settings.workloads
                + " takes "
                + option
                + ". See `accrete generate --help`.");
      }
    }
  }

  private List<Peer> peers(Workload workload) {
    return settings.peers.stream()
        .<Peer>map(
            rival -> rival == Settings.Rival.DUCKDB ? new DuckDb(settings) : new Spark(settings))
        .filter(peer -> peer.canAnswer(workload))
        .toList();
  }

  private Map<String, Object> describe(ClusterStatus cluster) {
    Map<String, Object> setting = new LinkedHashMap<>();
    setting.put("seed", settings.seed);
    setting.put("rows", settings.rows);
    setting.putAll(settings.allGeneratorOptions());
    setting.put("nodes", cluster.nodes().size());
    setting.put("threads", cluster.nodes().getFirst().threads());
    if (settings.cluster == null) {
      setting.put("memory_mib", settings.memoryBytes >> 20);
      setting.put("tls", settings.tls);
    }
    setting.put("loss", settings.loss);
    return setting;
  }

  private Terminal terminal() {
    return new Terminal(out, err, settings.json, false);
  }
}
