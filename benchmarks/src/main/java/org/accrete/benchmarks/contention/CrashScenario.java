package org.accrete.benchmarks.contention;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.ClusterStatus.Member;
import org.accrete.client.api.DatasetInfo;
import org.accrete.client.api.ProgramText;
import org.accrete.client.api.QueryStatus;
import org.accrete.client.api.QuerySubmission;
import org.accrete.core.query.QueryState;
import org.jspecify.annotations.Nullable;

/**
 * What one crash costs each kind of {@link LongStage}, by the client's clock and by the query's own
 * report. The input grows until the stage lasts over three minutes. A case is named like {@code
 * flood-late}. If the cluster has a data set {@code edges-ROWS}, queries read that and load none.
 */
final class CrashScenario {
  private static final double LEAST_SECONDS = 180;
  private static final double AIMED_SECONDS = 215;
  private static final Duration TIME_AWAY = Duration.ofSeconds(5);

  /** How far into the stage a crash comes. In the middle it strikes the leader. */
  private enum Moment {
    MIDDLE(0.5),
    LATE(0.9),
    EARLY(0.12);

    final double fraction;

    Moment(double fraction) {
      this.fraction = fraction;
    }
  }

  /** One run, and when its longest stage ran. A load counts as one stage, and reports no loss. */
  private record Run(
      double seconds,
      String stage,
      double stageAtSeconds,
      double stageSeconds,
      double reportedSeconds,
      long work,
      Map<String, String> answer) {}

  private final ScenarioContext context;

  /** The data set that queries share, by its rows. There is at most one. */
  private final Map<Long, String> loaded = new TreeMap<>();

  CrashScenario(ScenarioContext context) {
    this.context = context;
  }

  void run() throws InterruptedException {
    for (LongStage kind : LongStage.values()) {
      List<Moment> moments =
          Stream.of(Moment.values())
              .filter(
                  moment -> context.includes(kind + "-" + moment.name().toLowerCase(Locale.ROOT)))
              .toList();
      if (!moments.isEmpty()) {
        compare(kind, moments);
      }
    }
    dropLoaded();
  }

  private void dropLoaded() {
    loaded.values().forEach(context.client()::drop);
    loaded.clear();
  }

  private void compare(LongStage kind, List<Moment> moments) throws InterruptedException {
    long rows = context.rows();
    Run calm = undisturbed(kind, rows);
    while (calm.stageSeconds < LEAST_SECONDS) {
      rows = (long) ((double) rows * AIMED_SECONDS / calm.stageSeconds);
      calm = undisturbed(kind, rows);
    }
    for (Moment moment : moments) {
      boolean ofLeader = moment == Moment.MIDDLE;
      double atSeconds = calm.stageAtSeconds + moment.fraction * calm.stageSeconds;
      Run hit = time(kind, rows, () -> crash(ofLeader, atSeconds));
      if (!hit.answer.equals(calm.answer)) {
        throw new CommandFailure(
            CommandFailure.FAILED, "got " + hit.answer + " for " + calm.answer);
      }
      context.note(
          kind + (ofLeader ? ", leader killed" : ", worker killed"),
          "%.0f s into the stage: %.1f s, %.1f s more (%.1f in the stage), %.1f s reported, %.1f s"
              + " by the rows handled",
          atSeconds - hit.stageAtSeconds,
          hit.seconds,
          hit.seconds - calm.seconds,
          hit.stageSeconds - calm.stageSeconds,
          hit.reportedSeconds,
          calm.stageSeconds * (double) (hit.work - calm.work) / (double) calm.work);
    }
  }

  private Run undisturbed(LongStage kind, long rows) throws InterruptedException {
    Run run = time(kind, rows, () -> false);
    context.note(
        kind + ", no fault",
        "%,d rows: %.1f s, of which %.1f in %s",
        rows,
        run.seconds,
        run.stageSeconds,
        run.stage);
    return run;
  }

  private boolean crash(boolean ofLeader, double atSeconds)
      throws IOException, InterruptedException {
    Thread.sleep(Duration.ofMillis((long) (1000 * atSeconds)));
    Member victim =
        context.client().cluster().nodes().stream()
            .filter(node -> node.leader() == ofLeader)
            .findFirst()
            .orElseThrow();
    context.testbed().lose(victim);
    Thread.sleep(TIME_AWAY);
    context.testbed().restore(victim);
    return true;
  }

  /** The fault's clock starts with the work, which has a data set of its own. */
  private Run time(LongStage kind, long rows, Callable<Boolean> fault) throws InterruptedException {
    String dataset = prepare(kind, rows);
    context.testbed().awaitHealth();
    AtomicReference<Run> run = new AtomicReference<>();
    ScenarioContext.together(
        List.of(fault, () -> run.compareAndSet(null, work(kind, dataset, rows))));
    if (kind == LongStage.LOAD || kind == LongStage.REFRESH) {
      context.client().drop(dataset);
    } else {
      context.client().dropViews(dataset, "all");
    }
    return Objects.requireNonNull(run.get());
  }

  private String prepare(LongStage kind, long rows) throws InterruptedException {
    if (kind == LongStage.LOAD) {
      return ScenarioContext.freshName();
    } else if (kind != LongStage.REFRESH) {
      String given = "edges-" + rows;
      if (context.client().datasets().stream().anyMatch(each -> each.name().equals(given))) {
        return given;
      }
      if (!loaded.containsKey(rows)) {
        dropLoaded();
        loaded.put(rows, context.load(LongStage.edges(0, rows)));
      }
      return Objects.requireNonNull(loaded.get(rows));
    }
    long before = rows / 100;
    String dataset = context.load(LongStage.edges(0, before));
    query(kind, dataset, dataset);
    context
        .client()
        .load(dataset, true, (_, _) -> {})
        .upload(List.of(LongStage.edges(before, rows)));
    return dataset;
  }

  private Run work(LongStage kind, String dataset, long rows) {
    long startNanos = System.nanoTime();
    if (kind == LongStage.LOAD) {
      DatasetInfo info =
          context
              .client()
              .load(dataset, false, (_, _) -> {})
              .upload(List.of(LongStage.edges(0, rows)));
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      String stored = Long.toString(info.relations().getFirst().loadedRows());
      return new Run(seconds, "the load", 0, seconds, Double.NaN, 1, Map.of("edge", stored));
    }
    QueryStatus status =
        kind == LongStage.REFRESH
            ? context.client().refresh(dataset, _ -> {}).queries().getFirst()
            : query(kind, dataset, null);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    if (status.state() != QueryState.COMPLETE) {
      throw new CommandFailure(CommandFailure.FAILED, String.valueOf(status.reason()));
    }
    context.client().forget(status.id());
    QueryStatus.Stage longest =
        status.stages().stream()
            .max(Comparator.comparingDouble(QueryStatus.Stage::seconds))
            .orElseThrow();
    Map<String, String> answer = new TreeMap<>();
    status.outputs().forEach((name, output) -> answer.put(name, output.digest()));
    return new Run(
        seconds,
        longest.title(),
        longest.atSeconds(),
        longest.seconds(),
        status.recoveries().stream().mapToDouble(QueryStatus.Recovery::lostSeconds).sum(),
        longest.work(),
        answer);
  }

  private QueryStatus query(LongStage kind, String dataset, @Nullable String saveAs) {
    ProgramText program = new ProgramText(kind + ".dl", kind.program);
    var submission =
        new QuerySubmission(
            UUID.randomUUID().toString(), program, dataset, null, null, saveAs, null, null);
    return context.client().await(context.client().submit(submission).id(), _ -> {});
  }
}
