package org.accrete.benchmarks.series;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.benchmarks.KnownAnswers;
import org.accrete.benchmarks.Workload;
import org.accrete.cli.command.OptionConverters;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.ErrorResponse;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code bin/benchmark series}. */
@Command(
    name = "series",
    description = "Run loads and queries on a cluster, check each answer, and print the table.")
public final class SeriesCommand extends RecordingCommand {
  private static final Duration TIME_TO_FORM = Duration.ofMinutes(5);

  @Mixin private ClusterAccess access = new ClusterAccess();

  @Option(
      names = "--rows",
      paramLabel = "N",
      required = true,
      converter = OptionConverters.Count.class,
      description = "Of each load. The main job has 150M for each machine.")
  private long rows;

  @Option(names = "--seed", paramLabel = "N", required = true, description = "Of the data.")
  private long seed;

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description = "Loads and workloads, each with an optional .TAG. Default: ${DEFAULT-VALUE}.")
  private List<String> names = SeriesStep.MAIN_JOB;

  @Option(
      names = "--expect-nodes",
      paramLabel = "N",
      description = "First wait, for up to five minutes, until so many nodes are up.")
  private int expectedNodes;

  @Option(
      names = "--time-limit",
      paramLabel = "SECONDS",
      converter = OptionConverters.Positive.class,
      description = "For each step. Default: ${DEFAULT-VALUE}.")
  private int timeLimitSeconds = 900;

  @Option(
      names = "--await-copies",
      paramLabel = "SECONDS",
      description =
          "How long to wait for missing copies, after a load and before each step. With 0, a query"
              + " starts when its load is acknowledged. Default: ${DEFAULT-VALUE}.")
  private int copySeconds = 120;

  @Option(
      names = "--answers",
      paramLabel = "DIR",
      description = "What --answers-only has kept. Answers that it lacks are worked out first.")
  private @Nullable Path answers;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<SeriesStep> steps = names.stream().map(SeriesStep::named).toList();
    Client client = access.connect();
    SeriesFolder folder = folder().created();
    Map<Workload, Map<String, OutputDigest>> expected = expectedAnswers(steps);
    awaitNodes(client);
    StepRunner runner =
        new StepRunner(
            client,
            terminal(),
            Duration.ofSeconds(timeLimitSeconds),
            Duration.ofSeconds(copySeconds));
    boolean allSucceeded = true;
    try {
      for (SeriesStep step : steps) {
        GeneratorSpec data = data(step.workload());
        runner.prepare(step, data);
        StepRunner.Result result =
            runner.run(step, data, expected.getOrDefault(step.workload(), Map.of()));
        folder.save(result);
        terminal().print(result.record().summary());
        allSucceeded &= result.record().succeeded();
        if (step.isLoad() && !result.record().succeeded()) {
          terminal()
              .warn("The series ends here: that load may still run, and disturb later steps.");
          break;
        }
      }
    } finally {
      terminal().print(new TimeTable(folder).markdown());
    }
    return allSucceeded ? 0 : CommandFailure.FAILED;
  }

  private GeneratorSpec data(Workload workload) {
    return workload.spec(seed, rows, Map.of());
  }

  private Map<Workload, Map<String, OutputDigest>> expectedAnswers(List<SeriesStep> steps)
      throws IOException {
    Map<Workload, Map<String, OutputDigest>> expected = new HashMap<>();
    for (SeriesStep step : steps) {
      if (!step.isLoad() && !expected.containsKey(step.workload())) {
        terminal().note("Finding the answer of " + step.workload());
        expected.put(
            step.workload(),
            new KnownAnswers(answers).require(step.workload(), data(step.workload())));
      }
    }
    return expected;
  }

  private void awaitNodes(Client client) throws InterruptedException {
    Instant deadline = Instant.now().plus(expectedNodes > 0 ? TIME_TO_FORM : Duration.ZERO);
    while (true) {
      String state;
      try {
        ClusterStatus status = client.cluster();
        if (status.ready() && StepRunner.nodesUp(status) >= expectedNodes) {
          return;
        }
        state = StepRunner.nodesUp(status) + " nodes are up";
      } catch (ClusterError failure) {
        if (failure.kind() == ErrorResponse.Kind.UNAUTHENTICATED) {
          throw failure;
        }
        state = String.valueOf(failure.getMessage());
      }
      if (Instant.now().isAfter(deadline)) {
        throw new CommandFailure(CommandFailure.UNAVAILABLE, "the cluster is not ready: " + state);
      }
      terminal().progress("Waiting for the cluster: " + state);
      Thread.sleep(Duration.ofSeconds(1));
    }
  }
}
