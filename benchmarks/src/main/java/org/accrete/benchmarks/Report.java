package org.accrete.benchmarks;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.accrete.benchmarks.Run.Sort;
import org.accrete.benchmarks.Run.Verdict;
import org.accrete.cli.terminal.Failure;
import org.accrete.cli.terminal.Terminal;
import org.accrete.cli.terminal.Units;

/** Prints every run as it ends, and the geometric mean last, if every answer has earned it. */
final class Report {
  private static final String COLUMNS = "%-18s %-10s %-6s %8s %8s %10s  %-10s %s";

  private final Terminal terminal;
  private final List<Run> runs = new ArrayList<>();

  Report(Terminal terminal) {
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
                .formatted("workload", "system", "run", "seconds", "joined", "sent", "answer", "")
                .strip());
  }

  Run add(Run run) {
    runs.add(run);
    terminal.result(
        run,
        COLUMNS
            .formatted(
                run.workload(),
                run.system(),
                run.sort().label(),
                seconds(run.seconds()),
                run.tuplesJoined() == null ? "" : Units.count(run.tuplesJoined()),
                run.bytesSent() == null ? "" : Units.bytes(run.bytesSent()),
                run.verdict() == Verdict.UNCHECKED
                    ? ""
                    : run.verdict().name().toLowerCase(Locale.ROOT),
                run.note())
            .strip());
    return run;
  }

  /** A peer may give up, but nobody may be wrong, and Accrete must always answer. */
  void finish(List<Sort> sorts) {
    long bad =
        runs.stream()
            .filter(run ->
                run.verdict() == Verdict.WRONG
                    || (run.verdict() == Verdict.UNFINISHED && run.system().equals(Run.ACCRETE)))
            .count();
    if (bad > 0) {
      throw new Failure(
          Failure.FAILED,
          Units.several(bad, "run") + " gave a wrong answer or none, so there is no mean.");
    }
    for (Sort sort : sorts) {
      Summary summary = Summary.of(sort, runs);
      StringBuilder text = new StringBuilder("\n" + title(sort) + "\n");
      summary.medians().forEach((name, median) -> text.append(line("median of " + name, median)));
      text.append(line("worst run", summary.worst()));
      terminal.result(summary, text + line("geometric mean", summary.geometricMean()));
    }
  }

  static String seconds(double seconds) {
    return String.format(Locale.ROOT, "%.2f", seconds);
  }

  private static String line(String what, double seconds) {
    return "  " + what + ": " + seconds(seconds) + " s\n";
  }

  private static String title(Sort sort) {
    return switch (sort) {
      case FIRST -> "First runs, building indexes";
      case LOST -> "With one machine lost mid-query";
      default -> "With indexes kept and no fault";
    };
  }
}
