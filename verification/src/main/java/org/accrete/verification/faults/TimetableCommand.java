package org.accrete.verification.faults;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.accrete.cli.terminal.Units;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a {@link Timetable}. */
@Command(
    name = "timetable",
    description = "Plan the faults for real machines. See deploy/fault-check.")
final class TimetableCommand implements Callable<Integer> {
  @Option(names = "--cluster", required = true, split = ",", description = "Every HOST:PORT.")
  private List<String> addresses = List.of();

  @Option(names = "--start", required = true, description = "Of the first fault, in Unix seconds.")
  private long startSeconds;

  @Option(names = "--time", required = true, description = "Until the last fault begins, at most.")
  private String time = "";

  @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(names = "--without", split = ",", description = "Faults that the machines cannot inject.")
  private Set<String> leftOut = new HashSet<>();

  @Override
  public Integer call() {
    long start = 1000 * startSeconds;
    Timetable.draw(seed, addresses, start, start + Units.parseTime(time).toMillis(), leftOut)
        .forEach(fault -> System.out.println(fault.line()));
    return 0;
  }
}
