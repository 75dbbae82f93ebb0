package org.accrete.cli.command.query;

import java.io.IOException;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextTable;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.QueryProfile;
import org.accrete.client.api.QueryStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "profile",
    description = "Show what each of a query's rules and stages cost.",
    footer =
        """

        TIME adds up all workers, so it can exceed the query's own. ROWS are those that the rule
        derived, repeats included. Work that belongs to no rule is in brackets.
        A stage's CPU, NETWORK and DISK count all that the nodes did for it, copies included.

        Example:
          accrete profile 7\
        """)
public final class ProfileCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String query;

  @Override
  public Integer call() throws IOException {
    QueryProfile profile = connect().profile(query);
    TextTable grid = new TextTable().row("TIME", "SHARE", "ROWS", "JOINED", "LINE", "RULE");
    for (QueryProfile.Line line : profile.rules()) {
      grid.row(
          time(line.seconds()),
          Math.round(100 * line.seconds() / profile.busySeconds()) + "%",
          Units.count(line.rows()),
          Units.count(line.joined()),
          line.line() == null ? "-" : line.line(),
          line.line() == null ? "(" + line.rule() + ")" : line.rule());
    }
    String total =
        "Query %s: %s since submission, %s of workers' time.\n"
            .formatted(profile.id(), time(profile.seconds()), time(profile.busySeconds()));
    return done(
        profile,
        profile.rules().isEmpty()
            ? total + "No rule has run."
            : total + grid + "\n" + stages(profile));
  }

  private static TextTable stages(QueryProfile profile) {
    TextTable grid = new TextTable().row("TIME", "CPU", "NETWORK", "DISK", "HOPS", "STAGE");
    for (QueryStatus.Stage stage : profile.stages()) {
      grid.row(
          time(stage.seconds()),
          time(stage.cpuSeconds()),
          Units.bytes(stage.networkBytes()),
          Units.bytes(stage.diskBytes()),
          stage.hops(),
          stage.title());
    }
    return grid;
  }

  private static String time(double seconds) {
    return seconds < 1 ? Math.round(1000 * seconds) + " ms" : Units.seconds(seconds);
  }
}
