package org.accrete.verification.faults;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code bin/fault-run} command. */
@Command(
    name = "fault-run",
    description = "Checks Accrete's promises from outside, on real processes under faults.",
    subcommands = {
      LocalCommand.class,
      TimetableCommand.class,
      RecordCommand.class,
      CheckCommand.class
    },
    footer = {
      "",
      "  bin/fault-run local --record /tmp/run --seed 7 --faults 30",
      "  bin/fault-run record --record /tmp/run --cluster a:7400,b:7400,c:7400 \\",
      "      --token-file token --certificate cluster.pem --time 10m",
      "  bin/fault-run check /tmp/run /tmp/run.faults",
      "",
      "Exit codes: 0 every promise was kept; 1 not; 2 the run itself went wrong."
    })
public final class FaultRun {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(command().execute(arguments));
  }

  static CommandLine command() {
    return new CommandLine(new FaultRun())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler((problem, command, _) -> {
          command.getErr().print("error: ");
          problem.printStackTrace(command.getErr());
          command.getErr().flush();
          return 2;
        });
  }
}
