package org.accrete.benchmarks;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.contention.ContentionScenario;
import org.accrete.benchmarks.optimiser.OptimiserBenchmark;
import org.accrete.cli.command.OptionConverters;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What the command line asks for. */
final class BenchmarkOptions {
  /** What else answers the same questions. */
  enum PeerSystem {
    DIRECT,
    DUCKDB,
    SPARK
  }

  @Option(
      names = "--workloads",
      split = ",",
      paramLabel = "NAME",
      description = "From ${COMPLETION-CANDIDATES}. Default: the first three, the main job.")
  List<Workload> workloads =
      List.of(Workload.LINEAGE, Workload.DEEP_COMPONENTS, Workload.DEEP_PATHS);

  @Option(
      names = "--scenarios",
      split = ",",
      paramLabel = "NAME",
      description = "Instead of the workloads, any of ${COMPLETION-CANDIDATES}.")
  List<ContentionScenario> scenarios = List.of();

  @Option(
      names = "--optimiser",
      split = ",",
      paramLabel = "NAME",
      description =
          "Instead of the workloads: each program beside its respellings, with its passes off in"
              + " turn, or beside a version tuned by hand (respellings, passes, tuned).")
  List<OptimiserBenchmark.Comparison> comparisons = List.of();

  @Option(
      names = "--library",
      description =
          "Instead of the workloads: first runs of the library and of analysts' programs, beside"
              + " DuckDB.")
  boolean library;

  @Option(
      names = "--programs",
      paramLabel = "PATTERN",
      description = "For --optimiser, --library and some scenarios: only those that match.")
  String programs = ".*";

  @Option(
      names = "--rows",
      paramLabel = "N",
      converter = OptionConverters.Count.class,
      description = "Input rows; the last three workloads take a fraction. Default: 100M.")
  long rows = 100_000_000;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a fresh one, printed.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(
      names = "--hub",
      paramLabel = "N",
      converter = OptionConverters.Count.class,
      description = "How many of the power-law graph's edges leave one vertex.")
  long hub;

  @Option(
      names = "--set",
      paramLabel = "OPTION=VALUE",
      description = "Any option of `accrete generate`, as in hub-direction=in or order=rising.")
  Map<String, String> generatorOptions = new LinkedHashMap<>();

  @Option(
      names = "--nodes",
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "Default: 4.")
  int nodes = 4;

  @Option(
      names = "--threads",
      paramLabel = "T",
      converter = OptionConverters.Positive.class,
      description = "In each node. Peers get as many as all nodes together. Default: 4.")
  int threads = 4;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = OptionConverters.Bytes.class,
      description = "Of each node. Default: 4G.")
  long memoryBytes = 4L << 30;

  @Option(
      names = "--hosts-per-rack",
      paramLabel = "K",
      converter = OptionConverters.Positive.class,
      description = "Default: no racks.")
  int hostsPerRack;

  @Option(names = "--partitions", paramLabel = "P", description = "Default: the cluster's choice.")
  int partitions;

  // Times what real clusters pay: up to a fifth on first runs. Off by default, as it is for a local
  // cluster. Turn it on to judge a change to the transport. See journal/runs/performance-runs.md.
  @Option(names = "--tls", description = "Encrypt all traffic.")
  boolean tls;

  @Option(
      names = "--cluster",
      paramLabel = "DIR-or-ADDRESSES",
      description = "Use a running cluster, on any machines, instead of starting one.")
  @Nullable String cluster;

  @Option(
      names = "--loss",
      paramLabel = "HOW",
      description =
          "silent (SIGSTOP), crash (SIGKILL), announced (for you to do) or none. Default: silent.")
  NodeLoss loss = NodeLoss.SILENT;

  @Option(
      names = "--lose-command",
      paramLabel = "SHELL",
      description = "Loses a machine instead. The victim is in $NODE, $HOST and $PID.")
  @Nullable String loseCommand;

  @Option(
      names = "--restore-command",
      paramLabel = "SHELL",
      description = "Brings it back after the query. Otherwise later runs go on without it.")
  @Nullable String restoreCommand;

  @Option(
      names = "--victim",
      paramLabel = "HOST:PORT",
      description = "Default: any node, at random.")
  @Nullable String victim;

  @Option(
      names = "--lose-at",
      paramLabel = "FRACTION",
      description = "Of the fault-free time. Default: at random, from 0.2 to 0.9.")
  @Nullable Double loseAt;

  @Option(
      names = "--runs",
      split = ",",
      paramLabel = "NAME",
      description = "What to time beside first runs: lost, kept or kept-lost. Default: lost,kept.")
  List<Phase> runs = List.of(Phase.LOST, Phase.KEPT);

  @Option(
      names = "--repeats",
      paramLabel = "N",
      converter = OptionConverters.Positive.class,
      description = "Runs of each sort. Default: 3.")
  int repeats = 3;

  @Option(
      names = "--peers",
      split = ",",
      paramLabel = "NAME",
      description = "Also time duckdb, spark or direct (one thread), and compare their answers.")
  List<PeerSystem> peers = List.of();

  // It gains nothing on this build, where that is the default. Turn it on to compare with an older
  // build's clustered loads. See journal/decisions/clustering.md.
  @Option(
      names = "--clustered",
      description = "Load the main relation with --cluster-by its first column.")
  boolean clustered;

  @Option(
      names = "--text",
      description = "Load from text files, and not by generating on the nodes.")
  boolean text;

  @Option(
      names = "--time-limit",
      paramLabel = "SECONDS",
      converter = OptionConverters.Positive.class,
      description = "For any one run. Default: 1800.")
  int timeLimitSeconds = 1800;

  @Option(
      names = "--answers",
      paramLabel = "DIR",
      description = "Keep the generators' answers in this folder, and use those that it has.")
  @Nullable Path answers;

  @Option(names = "--answers-only", description = "Print those answers, and use no cluster.")
  boolean answersOnly;

  @Option(names = "--json", description = "Print one JSON object a line.")
  boolean json;

  boolean times(Phase phase) {
    boolean needsLoss = phase == Phase.LOST || phase == Phase.KEPT_LOST;
    return runs.contains(phase) && !(needsLoss && loss == NodeLoss.NONE);
  }

  int cores() {
    return nodes * threads;
  }

  Map<String, String> allGeneratorOptions() {
    Map<String, String> all = new LinkedHashMap<>(generatorOptions);
    if (hub > 0) {
      all.put("hub", Long.toString(hub));
    }
    return all;
  }
}
