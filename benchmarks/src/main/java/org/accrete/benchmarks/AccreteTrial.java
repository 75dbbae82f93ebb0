package org.accrete.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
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
import org.accrete.workloads.direct.OutputDigest;

/**
 * Accrete's runs of one question: a load, a first query, then some without a loss and some with.
 */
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
    load();
    if (report.add(faultFree(Phase.FIRST)).verdict() == Verdict.EXACT) {
      List<TimedRun> kept = new ArrayList<>();
      while (kept.size() < options.repeats) {
        reloadIfAsked();
        kept.add(report.add(faultFree(options.fresh ? Phase.FIRST : Phase.KEPT)));
      }
      if (options.loss != NodeLoss.NONE) {
        loseMachines(RunSummary.median(kept));
      }
    }
    client.drop(dataset);
  }

  private void reloadIfAsked() throws InterruptedException {
    if (options.fresh) {
      client.drop(dataset);
      load();
    }
  }

  private void load() throws InterruptedException {
    testbed.awaitHealth();
    Loader loader = client.load(dataset, false, testbed.terminal().progressListener("Loading"));
    long start = System.nanoTime();
    DatasetInfo loaded =
        options.text
            ? loader.upload(WorkloadFiles.open(files, instance.sources()))
            : loader.generate(instance.spec());
    double seconds = TimedRun.secondsSince(start);
    String size =
        Units.count(loaded.relations().stream().mapToLong(DatasetInfo.Stored::rows).sum())
            + (options.text ? " rows of text, " : " generated rows, ")
            + Units.bytes(loaded.relations().stream().mapToLong(DatasetInfo.Stored::bytes).sum())
            + " a copy";
    report.add(TimedRun.load(instance.workload(), TimedRun.ACCRETE, seconds, size));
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

  private void loseMachines(double faultFreeSeconds) throws IOException, InterruptedException {
    for (int hits = 0, misses = 0; hits < options.repeats; ) {
      reloadIfAsked();
      TimedRun run = report.add(withLoss(faultFreeSeconds));
      if (run.phase() == Phase.LOST) {
        hits++;
      } else if (++misses <= MOST_MISSES + hits) {
        // Runs get faster as the nodes warm up, and a miss is the newest fault-free time.
        faultFreeSeconds = Math.min(faultFreeSeconds, run.seconds());
      } else {
        throw CommandFailure.badInput(
            "the query keeps ending before a loss can touch it. Use more --rows.");
      }
    }
  }

  private TimedRun withLoss(double faultFreeSeconds) throws IOException, InterruptedException {
    List<Member> nodes = testbed.awaitHealth();
    Member victim = nodes.get(random.nextInt(nodes.size()));
    double atSeconds = faultFreeSeconds * random.nextDouble(EARLIEST_LOSS, LATEST_LOSS);
    long start = System.nanoTime();
    String query = submit();
    Thread.sleep(Duration.ofNanos((long) (atSeconds * 1e9) - (System.nanoTime() - start)));
    testbed.lose(victim, options.loss);
    double struck = TimedRun.secondsSince(start);
    QueryStatus status;
    try {
      status = await(query);
    } finally {
      testbed.bringBack(victim, options.loss);
    }
    client.forget(query);
    // The cluster's clock started after ours, so this errs towards calling a hit a miss.
    boolean hit = struck < status.seconds() && !status.recoveries().isEmpty();
    String role =
        victim.leader() ? "the leader" : victim.coordinator() ? "a coordinator" : "a worker";
    String note = role + " lost at " + BenchmarkReport.seconds(struck) + " s;" + recoveries(status);
    return judge(status, hit ? Phase.LOST : Phase.MISSED, note);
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
    Map<String, OutputDigest> answers = new TreeMap<>();
    status
        .outputs()
        .forEach((relation, output) ->
            answers.put(
                relation,
                new OutputDigest(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()))));
    return instance.judge(
        TimedRun.ACCRETE,
        phase,
        status.seconds(),
        status.tuplesJoined(),
        status.bytesSent(),
        answers,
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
