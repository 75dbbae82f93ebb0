package org.accrete.cli.terminal;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.client.api.TimeProfile;
import org.accrete.client.api.TimeProfile.Fractions;
import org.accrete.client.api.TimeProfile.MachineTime;
import org.accrete.client.api.TimeProfile.PhaseTime;

/** Where the machines' time went in a query or a load, as text. */
public final class TimeReport {
  private static final int MOST_MACHINES = 10;
  private static final int LONGEST_TITLE = 60;
  private static final double NOTABLY_SHARED = 0.05;
  private static final List<String> SHARES =
      List.of("COMPUTING", "SENDING", "DISK", "UPKEEP", "STOLEN", "WAITING", "FOR");

  private TimeReport() {}

  public static String of(TimeProfile time) {
    if (time.machines().isEmpty()) {
      return "No machine has a record of that time. A node keeps only its latest hours, in"
          + " memory.\n";
    }
    List<PhaseTime> phases = Stream.concat(time.phases().stream(), Stream.of(time.all())).toList();
    return Stream.of(
            shares(phases), traffic(phases), machines(time), stragglers(time, phases), notes(time))
        .filter(section -> !section.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  private static String shares(List<PhaseTime> phases) {
    TextTable grid = new TextTable();
    row(grid, List.of("FROM", "TIME", "HALF", "90%", "LAST"), SHARES, "PHASE");
    for (PhaseTime phase : phases) {
      TimeProfile.Finished finished = phase.finished();
      Stream<Double> times =
          Stream.of(
              phase.atSeconds(),
              phase.seconds(),
              finished.halfSeconds(),
              finished.mostSeconds(),
              finished.lastSeconds());
      row(grid, times.map(TimeReport::tenths).toList(), cells(phase.shares()), title(phase));
    }
    return "Seconds until the machines had finished, and their time until 90% had:\n" + grid;
  }

  private static String traffic(List<PhaseTime> phases) {
    TextTable grid =
        new TextTable()
            .row("SENT", "FRAMES", "RELAYED", "CHECKPOINTS", "WRITTEN", "ROWS/VECTOR", "PHASE");
    for (PhaseTime phase : phases) {
      TimeProfile.Traffic traffic = phase.traffic();
      grid.row(
          Units.bytes(traffic.sentBytes()),
          Units.count(traffic.frames()),
          Units.bytes(traffic.relayedBytes()),
          Units.bytes(traffic.checkpointBytes()),
          Units.bytes(traffic.writtenBytes()),
          traffic.rowsPerVector(),
          title(phase));
    }
    return "The mean machine's traffic:\n" + grid;
  }

  private static String machines(TimeProfile time) {
    TextTable grid = new TextTable();
    row(grid, List.of("SENT"), SHARES, "NODE");
    time.machines().stream()
        .sorted(Comparator.comparingDouble((MachineTime each) -> each.shares().waiting()))
        .limit(MOST_MACHINES)
        .forEach(machine ->
            row(
                grid,
                List.of(Units.bytes(machine.traffic().sentBytes())),
                cells(machine.shares()),
                machine.node()));
    int count = time.machines().size();
    return (count > MOST_MACHINES
            ? "The %d of %d machines that waited least:\n".formatted(MOST_MACHINES, count)
            : "Each machine:\n")
        + grid;
  }

  private static String stragglers(TimeProfile time, List<PhaseTime> phases) {
    StringBuilder text = new StringBuilder();
    for (PhaseTime phase : phases) {
      if (!phase.stragglers().isEmpty()) {
        text.append(
            phase.equals(time.all())
                ? "Stragglers overall:\n"
                : "Stragglers in %s, from %s s:\n"
                    .formatted(title(phase), tenths(phase.atSeconds())));
        phase
            .stragglers()
            .forEach(each -> text.append("  %s, %s\n".formatted(each.node(), each.why())));
      }
    }
    return text.isEmpty() && time.machines().size() > 1
        ? "No machine held the others up.\n"
        : text.toString();
  }

  private static String notes(TimeProfile time) {
    List<String> missing = time.unrecorded();
    String notes = "";
    if (!missing.isEmpty()) {
      notes +=
          "Left out, since they did not answer or have no record of that time: %s%s.\n"
              .formatted(
                  missing.stream().limit(MOST_MACHINES).collect(Collectors.joining(", ")),
                  missing.size() > MOST_MACHINES
                      ? " and " + (missing.size() - MOST_MACHINES) + " more"
                      : "");
    }
    if (time.shared() >= NOTABLY_SHARED) {
      notes +=
          "Other queries, loads or rebuilds ran for %s of this time, and are included.\n"
              .formatted(percent(time.shared()));
    }
    return notes;
  }

  private static void row(TextTable grid, List<String> first, List<String> shares, String last) {
    grid.row(Stream.of(first, shares, List.of(last)).flatMap(List::stream).toArray());
  }

  private static List<String> cells(Fractions shares) {
    List<String> cells =
        new ArrayList<>(shares.inOrder().stream().map(TimeReport::percent).toList());
    String causes =
        shares.waitingFor().entrySet().stream()
            .filter(cause -> cause.getValue() >= 0.005)
            .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
            .map(cause -> cause.getKey() + " " + percent(cause.getValue()))
            .collect(Collectors.joining(", "));
    cells.add(causes.isEmpty() ? "-" : causes);
    return cells;
  }

  private static String title(PhaseTime phase) {
    String title = phase.title();
    return title.codePointCount(0, title.length()) <= LONGEST_TITLE
        ? title
        : title.substring(0, title.offsetByCodePoints(0, LONGEST_TITLE - 3)) + "...";
  }

  private static String percent(double fraction) {
    return Math.round(100 * fraction) + "%";
  }

  private static String tenths(double seconds) {
    return String.format(Locale.ROOT, "%.1f", seconds);
  }
}
