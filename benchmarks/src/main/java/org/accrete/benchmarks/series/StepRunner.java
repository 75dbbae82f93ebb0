package org.accrete.benchmarks.series;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.accrete.benchmarks.Workload;
import org.accrete.benchmarks.series.StepRecord.Outcome;
import org.accrete.benchmarks.series.StepRecord.Phase;
import org.accrete.cli.terminal.QueryProgressPrinter;
import org.accrete.cli.terminal.Terminal;
import org.accrete.client.Client;
import org.accrete.client.ClusterError;
import org.accrete.client.ProgressListener;
import org.accrete.client.api.ClusterStatus;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;
import org.accrete.workloads.GeneratorSpec;
import org.accrete.workloads.direct.OutputDigest;
import org.jspecify.annotations.Nullable;

/** Runs and times one step after another, through the public API alone. */
public final class StepRunner {
  private static final String DATASET_PREFIX = "benchmark-series-";
  static final String MARKER = ".decl step(n: number)\n.output step\nstep(1).\n";
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** How long after a query's time limit the cluster may take to say so. */
  private static final Duration TIME_TO_FAIL = Duration.ofSeconds(60);

  /** A step's record, and the cluster's own reports of it, by name. */
  public record Result(StepRecord record, Map<String, Object> reports) {}

  private final Client client;
  private final Terminal terminal;
  private final Duration timeLimit;
  private final Duration timeToCopy;

  /** {@code timeToCopy} bounds each wait for missing copies. */
  public StepRunner(Client client, Terminal terminal, Duration timeLimit, Duration timeToCopy) {
    this.client = client;
    this.terminal = terminal;
    this.timeLimit = timeLimit;
    this.timeToCopy = timeToCopy;
  }

  /** Makes room for a load, or drops the indexes that a query could use, and awaits copies. */
  public void prepare(SeriesStep step, GeneratorSpec data) throws InterruptedException {
    if (step.isLoad()) {
      dropData();
    } else {
      client.dropViews(dataset(data), "all");
    }
    awaitCopies();
  }

  /** Drops what earlier steps have loaded, also those of an earlier series. */
  public void dropData() {
    client.datasets().stream()
        .map(DatasetInfo::name)
        .filter(name -> name.startsWith(DATASET_PREFIX))
        .forEach(client::drop);
  }

  /** {@code expected} is empty for a load. */
  public Result run(SeriesStep step, GeneratorSpec data, Map<String, OutputDigest> expected)
      throws InterruptedException {
    String marker = submit(new ProgramText(step.marker(), MARKER), null);
    Run run = new Run(step, data, client.cluster());
    try {
      StepRecord record = step.isLoad() ? run.load() : run.query(step.workload(), expected);
      return new Result(record, run.reports);
    } catch (ClusterError | IOException failure) {
      return new Result(run.unfinished(String.valueOf(failure.getMessage())), run.reports);
    } catch (TimeoutException late) {
      return new Result(run.unfinished("It reached the time limit."), run.reports);
    } finally {
      tidy(() -> forget(marker));
    }
  }

  /** One step while it runs. */
  private final class Run {
    private final SeriesStep step;
    private final GeneratorSpec data;
    private final ClusterStatus before;
    private final Map<String, Object> reports = new TreeMap<>();
    private final List<Phase> phases = new ArrayList<>();
    private final List<QueryStatus.Recovery> recoveries = new ArrayList<>();
    private long beganMillis = System.currentTimeMillis();
    private long epochs;

    Run(SeriesStep step, GeneratorSpec data, ClusterStatus before) {
      this.step = step;
      this.data = data;
      this.before = before;
    }

    StepRecord load() throws InterruptedException, TimeoutException {
      ProgressListener shown = terminal.progressListener(step.name());
      AtomicLong lastRowsMillis = new AtomicLong(beganMillis);
      ProgressListener listener =
          (rows, fraction) -> {
            lastRowsMillis.set(System.currentTimeMillis());
            shown.update(rows, fraction);
          };
      DatasetInfo loaded =
          within(timeLimit, () -> client.load(dataset(data), false, listener).generate(data));
      double acknowledged = elapsed();
      boolean copied = awaitCopies();
      double seconds = elapsed();
      endPhase("generating", (lastRowsMillis.get() - beganMillis) / 1e3);
      endPhase("until the acknowledgement", acknowledged);
      endPhase("the last copies", seconds);
      tidy(() -> reports.put("status", client.loadStatus(Objects.requireNonNull(loaded.load()))));
      String note = String.format(Locale.ROOT, "Acknowledged after %.1f s.", acknowledged);
      return record(seconds, Outcome.LOADED, note + (copied ? "" : " Copies were still missing."));
    }

    StepRecord query(Workload workload, Map<String, OutputDigest> expected)
        throws IOException, InterruptedException, TimeoutException {
      String id = submit(workload.program(), dataset(data));
      try {
        List<Phase> sealing = new ArrayList<>();
        Consumer<QueryStatus> watcher =
            new QueryProgressPrinter(terminal)
                .andThen(seen -> {
                  if (seen.progress() != null && seen.progress().sealing()) {
                    sealing.add(new Phase(seen.progress().stage(), seen.seconds(), seen.seconds()));
                  }
                });
        QueryStatus status = within(timeLimit.plus(TIME_TO_FAIL), () -> client.await(id, watcher));
        beganMillis = status.submittedMillis();
        recoveries.addAll(status.recoveries());
        listPhases(status, sealing);
        reports.put("status", status);
        tidy(() -> reports.put("profile", client.profile(id)));
        return judge(status, expected);
      } finally {
        tidy(() -> forget(id));
      }
    }

    /** {@code sealing} has the moments at which a stage was seen to seal. */
    private void listPhases(QueryStatus status, List<Phase> sealing) {
      for (QueryStatus.Stage stage :
          status.stages().stream()
              .sorted(Comparator.comparingDouble(QueryStatus.Stage::atSeconds))
              .toList()) {
        double end = stage.atSeconds() + stage.seconds();
        endPhase("planning", stage.atSeconds());
        endPhase(
            stage.title(),
            sealing.stream()
                .filter(seen -> seen.title().equals(stage.title()))
                .mapToDouble(Phase::from)
                .filter(at -> at > stage.atSeconds() && at < end)
                .findFirst()
                .orElse(end));
        endPhase("... sealing and copying", end);
      }
      endPhase("the answer's last copies", status.seconds());
    }

    private StepRecord judge(QueryStatus status, Map<String, OutputDigest> expected) {
      if (status.state() != QueryState.COMPLETE) {
        return record(status.seconds(), Outcome.UNFINISHED, String.valueOf(status.reason()));
      }
      Map<String, OutputDigest> answer = Workload.answer(status);
      return answer.equals(expected)
          ? record(status.seconds(), Outcome.EXACT, "")
          : record(
              status.seconds(), Outcome.WRONG, "Got " + answer + " for " + new TreeMap<>(expected));
    }

    StepRecord unfinished(String why) {
      return record(elapsed(), Outcome.UNFINISHED, why);
    }

    private void endPhase(String title, double to) {
      double from = phases.isEmpty() ? 0 : phases.getLast().to();
      if (to > from) {
        phases.add(new Phase(title, from, to));
      }
    }

    private double elapsed() {
      return (System.currentTimeMillis() - beganMillis) / 1e3;
    }

    private StepRecord record(double seconds, Outcome outcome, String note) {
      tidy(() -> epochs = client.cluster().epoch() - before.epoch());
      return new StepRecord(
          step.name(),
          data.rows(),
          nodesUp(before),
          beganMillis,
          seconds,
          epochs,
          outcome,
          note,
          phases,
          recoveries);
    }
  }

  static int nodesUp(ClusterStatus status) {
    return (int)
        status.nodes().stream().filter(node -> node.state() == ClusterStatus.State.UP).count();
  }

  private static String dataset(GeneratorSpec data) {
    return DATASET_PREFIX + data.kind() + "-" + data.seed() + "-" + data.rows();
  }

  private String submit(ProgramText program, @Nullable String dataset) {
    String request = UUID.randomUUID().toString();
    double seconds = (double) timeLimit.toSeconds();
    return client
        .submit(new QuerySubmission(request, program, dataset, null, null, null, seconds, null))
        .id();
  }

  private void forget(String query) {
    client.cancel(query);
    client.forget(query);
  }

  /** Says whether all copies came to exist in time. */
  private boolean awaitCopies() throws InterruptedException {
    Instant deadline = Instant.now().plus(timeToCopy);
    while (client.cluster().underReplicated() > 0) {
      if (Instant.now().isAfter(deadline)) {
        return false;
      }
      terminal.progress("Waiting for copies");
      Thread.sleep(BETWEEN_LOOKS);
    }
    return true;
  }

  /** What follows a measurement must not cost us that measurement. */
  private void tidy(Runnable requests) {
    try {
      requests.run();
    } catch (ClusterError failure) {
      terminal.warn("warning: " + failure.getMessage());
    }
  }

  private static <T> T within(Duration limit, Callable<T> work)
      throws InterruptedException, TimeoutException {
    FutureTask<T> task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    try {
      return task.get(limit.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      task.cancel(true);
    }
  }
}
