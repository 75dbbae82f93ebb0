package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.TimedRun.Verdict;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.QueryProgressPrinter;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.Loader;
import org.accrete.client.api.ClusterStatus.Member;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;

/** Accrete's runs of one workload. Every first run gets data that has just been loaded. */
final class AccreteTrial {
  private static final double EARLIEST_LOSS = 0.2;
  private static final double LATEST_LOSS = 0.9;
  private static final int MOST_MISSES = 5;

  private final WorkloadInstance instance;
  private final BenchmarkCluster testbed;
  private final Client client;
  private final BenchmarkOptions options;
  private final BenchmarkReport report;
  private final Random random;
  private final Path files;
  private final String dataset;
  private long rows;

  /** The folder holds the input as text, if the settings ask for that. */
  AccreteTrial(
      WorkloadInstance instance,
      Path files,
      BenchmarkCluster testbed,
      BenchmarkOptions options,
      BenchmarkReport report,
      Random random) {
    this.files = files;
    this.instance = instance;
    this.testbed = testbed;
    this.options = options;
    this.report = report;
    this.random = random;
    client = testbed.client();
    dataset = "benchmark-" + UUID.randomUUID().toString().substring(0, 8);
  }

  void run() throws IOException, InterruptedException {
    for (int repeat = 0; repeat < options.repeats; repeat++) {
      load();
      TimedRun first = report.add(faultFree(Phase.FIRST));
      boolean answered = first.verdict() == Verdict.EXACT || first.verdict() == Verdict.CONSISTENT;
      if (answered && (options.times(Phase.KEPT) || options.times(Phase.KEPT_LOST))) {
        TimedRun kept = report.add(faultFree(Phase.KEPT));
        repeatUntilHit(Phase.KEPT_LOST, kept.seconds());
      }
      if (answered) {
        repeatUntilHit(Phase.LOST, first.seconds());
      }
      client.drop(dataset);
      if (!answered) {
        return;
      }
    }
  }

  private void load() throws InterruptedException {
    testbed.awaitHealth();
    Loader loader =
        client
            .load(dataset, false, testbed.terminal().progressListener("Loading"))
            .clusteredBy(
                options.clustered
                    ? List.of(instance.spec().sources().getFirst().schema().columns().getFirst())
                    : List.of());
    long start = System.nanoTime();
    DatasetInfo loaded =
        options.text
            ? loader.upload(WorkloadFiles.open(files, instance.sources()))
            : loader.generate(instance.spec());
    double acknowledged = TimedRun.secondsSince(start);
    testbed.awaitHealth();
    double seconds = TimedRun.secondsSince(start);
    rows = loaded.relations().stream().mapToLong(DatasetInfo.Stored::loadedRows).sum();
    String size =
        Units.count(rows)
            + (options.text ? " rows of text, " : " generated rows, ")
            + Units.bytes(loaded.relations().stream().mapToLong(DatasetInfo.Stored::bytes).sum())
            + " a copy, acknowledged at "
            + BenchmarkReport.seconds(acknowledged)
            + " s";
    report.add(
        TimedRun.load(
            instance.workload(),
            TimedRun.ACCRETE,
            seconds,
            RowCost.of(testbed.awaitCost(Objects.requireNonNull(loaded.load())), rows),
            size));
  }

  private TimedRun faultFree(Phase phase) throws IOException, InterruptedException {
    testbed.awaitHealth();
    QueryStatus status = await(submit());
    client.forget(status.id());
    return judge(
        status,
        phase,
        status.recoveries().isEmpty()
            ? testbed.describeLoad(status)
            : "unprovoked:" + recoveries(status));
  }

  /** Runs the query, if the options ask for this phase, until a loss falls within it. */
  private void repeatUntilHit(Phase phase, double faultFreeSeconds)
      throws IOException, InterruptedException {
    double expectedSeconds = faultFreeSeconds;
    for (int misses = 0; options.times(phase); misses++) {
      if (misses > MOST_MISSES) {
        throw CommandFailure.badInput(
            "the query keeps ending before a loss can touch it. Use more --rows.");
      } else if (phase == Phase.LOST) {
        client.drop(dataset);
        load();
      }
      TimedRun run = report.add(withLoss(phase, expectedSeconds));
      if (run.phase() == phase) {
        return;
      }
      // Runs get faster as the nodes warm up, and a miss is the newest fault-free time.
      expectedSeconds = Math.min(expectedSeconds, run.seconds());
    }
  }

  private Member chooseVictim(List<Member> nodes) {
    if (options.victim == null) {
      return nodes.get(random.nextInt(nodes.size()));
    }
    return nodes.stream()
        .filter(node -> node.id().equals(options.victim))
        .findFirst()
        .orElseThrow(() -> CommandFailure.badInput("no node " + options.victim + " is up."));
  }

  private TimedRun withLoss(Phase phase, double faultFreeSeconds)
      throws IOException, InterruptedException {
    Member victim = chooseVictim(testbed.awaitHealth());
    double fraction =
        options.loseAt == null ? random.nextDouble(EARLIEST_LOSS, LATEST_LOSS) : options.loseAt;
    double atSeconds = faultFreeSeconds * fraction;
    long start = System.nanoTime();
    String query = submit();
    Thread.sleep(Duration.ofNanos((long) (atSeconds * 1e9) - (System.nanoTime() - start)));
    testbed.lose(victim);
    double struck = TimedRun.secondsSince(start);
    QueryStatus status;
    try {
      status = await(query);
    } finally {
      testbed.restore(victim);
    }
    client.forget(query);
    // The cluster's clock started after ours, so this errs towards calling a hit a miss.
    boolean hit = struck < status.seconds() && !status.recoveries().isEmpty();
    String role =
        victim.leader() ? "the leader" : victim.coordinator() ? "a coordinator" : "a worker";
    String note = role + " lost at " + BenchmarkReport.seconds(struck) + " s;" + recoveries(status);
    return judge(status, hit ? phase : Phase.MISSED, note);
  }

  private String submit() throws IOException {
    QuerySubmission submission =
        new QuerySubmission(
            UUID.randomUUID().toString(),
            instance.workload().program(),
            dataset,
            null,
            null,
            null,
            (double) options.timeLimitSeconds,
            null);
    return client.submit(submission).id();
  }

  private QueryStatus await(String query) {
    return client.await(query, new QueryProgressPrinter(testbed.terminal()));
  }

  private TimedRun judge(QueryStatus status, Phase phase, String note) {
    if (status.state() != QueryState.COMPLETE) {
      return instance.unfinished(
          TimedRun.ACCRETE, phase, status.seconds(), status.reason() + " " + note);
    }
    return instance.judge(
        TimedRun.ACCRETE,
        phase,
        status.seconds(),
        status.tuplesJoined(),
        RowCost.of(status, rows),
        Workload.answer(status),
        note);
  }

  private static String recoveries(QueryStatus status) {
    return status.recoveries().isEmpty()
        ? " no recovery was needed"
        : status.recoveries().stream()
            .map(each ->
                " " + each.cause() + ", " + BenchmarkReport.seconds(each.lostSeconds()) + " s lost")
            .collect(Collectors.joining(";"));
  }
}
