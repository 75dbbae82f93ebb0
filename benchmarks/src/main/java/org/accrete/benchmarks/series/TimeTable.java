package org.accrete.benchmarks.series;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.accrete.client.api.QueryStatus;

/** Where the time of a series went, in Markdown. Cells that need missing files stay empty. */
final class TimeTable {
  /** Samples are a second apart, and say little about anything shorter. */
  private static final double SHORTEST_PHASE_SECONDS = 2;

  private static final int TITLE_LENGTH = 44;
  private static final String SHARES = "computing, %|sending|on disk|upkeep|stolen|waiting";

  private final List<StepRecord> steps;
  private final List<MachineSamples> samples;
  private final List<SeriesFolder.Loss> losses;
  private final HardwareLimits limits;
  private final StringBuilder text = new StringBuilder();
  private int columns;

  TimeTable(SeriesFolder folder) throws IOException {
    steps = folder.steps();
    samples = folder.samples();
    losses = folder.losses();
    limits = new HardwareLimits(folder.limits());
  }

  /** Empty if nothing was recorded. */
  String markdown() {
    text.setLength(0);
    if (!steps.isEmpty()) {
      head(
          "step|outcome|seconds|limit, s|times the limit|epochs|machines sampled|"
              + SHARES
              + "|bytes sent a row");
      steps.forEach(this::summarise);
      steps.forEach(this::detail);
    }
    if (limits.machines() > 0) {
      head("measured on " + limits.machines() + " machines|median|worst");
      limits.rows().forEach(this::row);
    }
    return text.toString();
  }

  private void summarise(StepRecord step) {
    OptionalDouble limit = limits.leastSeconds(step);
    PhaseSamples whole = samplesOf(step, 0, step.seconds());
    List<String> cells =
        new ArrayList<>(
            List.of(
                step.step(),
                step.outcome().toString(),
                tenths(step.seconds()),
                limit.isPresent() ? tenths(limit.getAsDouble()) : "",
                limit.isPresent() ? tenths(step.seconds() / limit.getAsDouble()) : "",
                Long.toString(step.epochs()),
                whole.machines() + " of " + step.machines()));
    if (whole.machines() > 0) {
      cells.addAll(shares(whole));
      cells.add(whole(1000 * whole.meanGrowth(Counter.SENT_KB) * step.machines() / step.rows()));
    }
    row(cells);
  }

  private void detail(StepRecord step) {
    text.append("\n**").append(step.summary()).append("**\n");
    for (SeriesFolder.Loss loss : losses) {
      double at = (loss.atMillis() - step.beganMillis()) / 1e3;
      // The marker that a loss counts from is a little older than the step.
      if (at > -1 && at <= step.seconds()) {
        text.append("\n- At %s s, %s was stopped for good.".formatted(whole(at), loss.machine()));
      }
    }
    for (QueryStatus.Recovery each : step.recoveries()) {
      text.append(
          "\n- At %s s: %s (%s s lost)."
              .formatted(whole(each.atSeconds()), each.cause(), whole(each.lostSeconds())));
    }
    text.append(text.charAt(text.length() - 1) == '\n' ? "" : "\n");
    head(
        "phase|from, s|half, 90%, last, s|"
            + SHARES
            + "|MB sent by each|thousand packets|MB written|MB read"
            + "|five least idle: idle %, stolen %, computing");
    step.phases().stream()
        .filter(phase -> phase.to() - phase.from() >= SHORTEST_PHASE_SECONDS)
        .forEach(phase -> detail(step, phase));
    detail(step, new StepRecord.Phase("all", 0, step.seconds()));
  }

  private void detail(StepRecord step, StepRecord.Phase phase) {
    PhaseSamples sampled = samplesOf(step, phase.from(), phase.to());
    String title = phase.title().substring(0, Math.min(TITLE_LENGTH, phase.title().length()));
    List<String> cells = new ArrayList<>(List.of(title, whole(phase.from())));
    if (sampled.machines() == 0) {
      cells.add("?, ?, " + whole(phase.to() - phase.from()));
    } else {
      cells.add(sampled.finishes());
      cells.addAll(shares(sampled));
      Stream.of(Counter.SENT_KB, Counter.SENT_PACKETS, Counter.WRITTEN_KB, Counter.READ_KB)
          .forEach(counter -> cells.add(whole(sampled.meanGrowth(counter) / 1000)));
      cells.add(sampled.busiest());
    }
    row(cells);
  }

  private PhaseSamples samplesOf(StepRecord step, double from, double to) {
    return new PhaseSamples(
        samples,
        step.beganMillis() + (long) (1000 * from),
        step.beganMillis() + (long) (1000 * to));
  }

  private static List<String> shares(PhaseSamples phase) {
    return Counter.SHARES.stream().map(share -> whole(phase.percent(share))).toList();
  }

  private void head(String titles) {
    List<String> cells = List.of(titles.split("\\|"));
    columns = cells.size();
    text.append('\n');
    row(cells);
    row(Collections.nCopies(columns, "---"));
  }

  private void row(List<String> cells) {
    text.append("| ").append(String.join(" | ", cells)).append(" |");
    text.repeat(" |", columns - cells.size()).append('\n');
  }

  private static String whole(double value) {
    return Long.toString(Math.round(value));
  }

  private static String tenths(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
