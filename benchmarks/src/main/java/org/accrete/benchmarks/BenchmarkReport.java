package org.accrete.benchmarks;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.accrete.benchmarks.TimedRun.Phase;
import org.accrete.benchmarks.TimedRun.Verdict;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.Units;

/** Prints every run as it ends, and the geometric mean last, if every answer has earned it. */
final class BenchmarkReport {
  private static final String COLUMNS = "%-20s %-10s %-9s %8s %8s %30s  %-10s %s";
  private static final String COSTS = "%6s %7s %8s %6s";

  private final Terminal terminal;
  private final List<TimedRun> runs = new ArrayList<>();

  BenchmarkReport(Terminal terminal) {
    this.terminal = terminal;
  }

  /** All that it takes to repeat the benchmark. */
  void begin(Map<String, Object> setting) {
    terminal.result(
        setting,
        String.join(
                ", ",
                setting.entrySet().stream().map(e -> e.getKey() + " " + e.getValue()).toList())
            + "\n\n"
            + COLUMNS
                .formatted(
                    "workload",
                    "system",
                    "run",
                    "seconds",
                    "joined",
                    COSTS.formatted("ns/row", "net/row", "disk/row", "hops"),
                    "answer",
                    "")
                .strip());
  }

  TimedRun add(TimedRun run) {
    runs.add(run);
    terminal.result(
        run,
        COLUMNS
            .formatted(
                run.workload(),
                run.system(),
                run.phase(),
                seconds(run.seconds()),
                run.tuplesJoined() == null ? "" : Units.count(run.tuplesJoined()),
                run.perRow() == null ? "" : costs(run.perRow()),
                run.verdict() == Verdict.UNCHECKED
                    ? ""
                    : run.verdict().name().toLowerCase(Locale.ROOT),
                run.note())
            .strip());
    return run;
  }

  /** A peer may give up, but nobody may be wrong, and Accrete must always answer. */
  void finish(List<Phase> phases) {
    long bad =
        runs.stream()
            .filter(run ->
                run.verdict() == Verdict.WRONG
                    || (run.verdict() == Verdict.UNFINISHED
                        && run.system().equals(TimedRun.ACCRETE)))
            .count();
    if (bad > 0) {
      throw new CommandFailure(
          CommandFailure.FAILED,
          Units.plural(bad, "run") + " gave a wrong answer or none, so there is no mean.");
    }
    for (Phase phase : phases.stream().filter(this::wasTimed).toList()) {
      RunSummary summary = RunSummary.of(phase, runs);
      StringBuilder text = new StringBuilder("\n" + title(phase) + "\n");
      summary.medians().forEach((name, median) -> text.append(line("median of " + name, median)));
      text.append(line("worst run", summary.worst()));
      terminal.result(summary, text + line("geometric mean", summary.geometricMean()));
    }
  }

  private boolean wasTimed(Phase phase) {
    return runs.stream()
        .anyMatch(run -> run.system().equals(TimedRun.ACCRETE) && run.phase() == phase);
  }

  static String seconds(double seconds) {
    return String.format(Locale.ROOT, "%.2f", seconds);
  }

  private static String costs(RowCost cost) {
    return COSTS.formatted(
        Math.round(cost.cpuNanos()),
        String.format(Locale.ROOT, "%.1f", cost.networkBytes()),
        String.format(Locale.ROOT, "%.1f", cost.diskBytes()),
        cost.hops() == 0 ? "" : cost.hops());
  }

  private static String line(String what, double seconds) {
    return "  " + what + ": " + seconds(seconds) + " s\n";
  }

  private static String title(Phase phase) {
    return switch (phase) {
      case LOAD -> "Loads, until the last copy exists";
      case FIRST -> "First runs, building indexes";
      case LOST -> "First runs with one machine lost mid-query";
      case KEPT_LOST -> "With indexes kept and one machine lost";
      default -> "With indexes kept and no fault";
    };
  }
}
