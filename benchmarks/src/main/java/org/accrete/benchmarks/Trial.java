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
import org.accrete.base.query.QueryState;
import org.accrete.benchmarks.Run.Sort;
import org.accrete.benchmarks.Run.Verdict;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.QueryWatcher;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.Loader;
import org.accrete.cluster.api.ClusterStatus.Member;
import org.accrete.cluster.api.Dataset;
import org.accrete.cluster.api.QueryStatus;
import org.accrete.cluster.api.Submission;
import org.accrete.workloads.direct.Answer;

/**
 * Accrete's runs of one question: a load, a first query, then some without a loss and some with.
 */
final class Trial {
  private static final double EARLIEST_LOSS = 0.2;
  private static final double LATEST_LOSS = 0.9;
  private static final int MOST_MISSES = 5;

  private final Question question;
  private final Testbed testbed;
  private final Client client;
  private final Settings settings;
  private final Report report;
  private final Random random;
  private final Path files;
  private final String dataset;

  /** The folder holds the input as text, if the settings ask for that. */
  Trial(
      Question question,
      Path files,
      Testbed testbed,
      Settings settings,
      Report report,
      Random random) {
    this.files = files;
    this.question = question;
    this.testbed = testbed;
    this.settings = settings;
    this.report = report;
    this.random = random;
    client = testbed.client();
    dataset = "benchmark-" + UUID.randomUUID().toString().substring(0, 8);
  }

  void run() throws IOException, InterruptedException {
    load();
    if (report.add(faultFree(Sort.FIRST)).verdict() == Verdict.EXACT) {
      List<Run> kept = new ArrayList<>();
      while (kept.size() < settings.repeats) {
        reloadIfAsked();
        kept.add(report.add(faultFree(settings.fresh ? Sort.FIRST : Sort.KEPT)));
      }
      if (settings.loss != Loss.NONE) {
        loseMachines(Summary.median(kept));
      }
    }
    client.drop(dataset);
  }

  private void reloadIfAsked() throws InterruptedException {
    if (settings.fresh) {
      client.drop(dataset);
      load();
    }
  }

  private void load() throws InterruptedException {
    testbed.awaitHealth();
    Loader loader = client.load(dataset, false, testbed.terminal().meter("Loading"));
    long start = System.nanoTime();
    Dataset loaded =
        settings.text
            ? loader.upload(WorkloadFiles.open(files, question.sources()))
            : loader.generate(question.recipe());
    double seconds = Run.secondsSince(start);
    String size =
        Units.count(loaded.relations().stream().mapToLong(Dataset.Stored::rows).sum())
            + (settings.text ? " rows of text, " : " generated rows, ")
            + Units.bytes(loaded.relations().stream().mapToLong(Dataset.Stored::bytes).sum())
            + " a copy";
    report.add(Run.load(question.workload(), Run.ACCRETE, seconds, size));
  }

  private Run faultFree(Sort sort) throws IOException, InterruptedException {
    testbed.awaitHealth();
    QueryStatus status = await(submit());
    client.forget(status.id());
    return judge(
        status,
        sort,
        status.recoveries().isEmpty()
            ? testbed.strain(status)
            : "unprovoked:" + recoveries(status));
  }

  private void loseMachines(double faultFreeSeconds) throws IOException, InterruptedException {
    for (int hits = 0, misses = 0; hits < settings.repeats; ) {
      reloadIfAsked();
      Run run = report.add(withLoss(faultFreeSeconds));
      if (run.sort() == Sort.LOST) {
        hits++;
      } else if (++misses <= MOST_MISSES + hits) {
        // Runs get faster as the nodes warm up, and a miss is the newest fault-free time.
        faultFreeSeconds = Math.min(faultFreeSeconds, run.seconds());
      } else {
        throw Failure.badInput(
            "the query keeps ending before a loss can touch it. Use more --rows.");
      }
    }
  }

  private Run withLoss(double faultFreeSeconds) throws IOException, InterruptedException {
    List<Member> nodes = testbed.awaitHealth();
    Member victim = nodes.get(random.nextInt(nodes.size()));
    double atSeconds = faultFreeSeconds * random.nextDouble(EARLIEST_LOSS, LATEST_LOSS);
    long start = System.nanoTime();
    String query = submit();
    Thread.sleep(Duration.ofNanos((long) (atSeconds * 1e9) - (System.nanoTime() - start)));
    testbed.lose(victim, settings.loss);
    double struck = Run.secondsSince(start);
    QueryStatus status;
    try {
      status = await(query);
    } finally {
      testbed.bringBack(victim, settings.loss);
    }
    client.forget(query);
    // The cluster's clock started after ours, so this errs towards calling a hit a miss.
    boolean hit = struck < status.seconds() && !status.recoveries().isEmpty();
    String role =
        victim.leader() ? "the leader" : victim.coordinator() ? "a coordinator" : "a worker";
    String note = role + " lost at " + Report.seconds(struck) + " s;" + recoveries(status);
    return judge(status, hit ? Sort.LOST : Sort.MISSED, note);
  }

  private String submit() throws IOException {
    Submission submission =
        new Submission(
            UUID.randomUUID().toString(),
            question.workload().program(),
            dataset,
            null,
            null,
            null,
            (double) settings.timeLimitSeconds,
            null);
    return client.submit(submission).id();
  }

  private QueryStatus await(String query) {
    return client.await(query, new QueryWatcher(testbed.terminal()));
  }

  private Run judge(QueryStatus status, Sort sort, String note) {
    if (status.state() != QueryState.COMPLETE) {
      return question.unfinished(Run.ACCRETE, sort, status.seconds(), status.reason() + " " + note);
    }
    Map<String, Answer> answers = new TreeMap<>();
    status
        .outputs()
        .forEach((relation, output) ->
            answers.put(
                relation,
                new Answer(output.rows(), HexFormat.fromHexDigitsToLong(output.digest()))));
    return question.judge(
        Run.ACCRETE,
        sort,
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
            .map(each -> " " + each.cause() + ", " + Report.seconds(each.lostSeconds()) + " s lost")
            .collect(Collectors.joining(";"));
  }
}
