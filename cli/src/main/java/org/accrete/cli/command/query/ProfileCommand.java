package org.accrete.cli.command.query;

import java.io.IOException;
import java.util.Optional;
import java.util.stream.Collectors;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.LoadReports;
import org.accrete.cli.terminal.TextReports;
import org.accrete.cli.terminal.TextTable;
import org.accrete.cli.terminal.TimeReport;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.LoadInfo;
import org.accrete.client.api.QueryProfile;
import org.accrete.client.api.QueryStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "profile",
    description = "Show where a query's time went, by rule, stage and machine, or a load's.",
    footer =
        """

        TIME adds up all workers, so it can exceed the query's own. ROWS are those that the rule
        derived, repeats included. Work that belongs to no rule is in brackets.
        A stage's CPU, NETWORK and DISK count all that the nodes did for it, copies included.

        Each phase shows when HALF, 90%% and the LAST of the machines had finished, and what
        their processors did until 90%% had. STOLEN is time that a node could not have, because
        it was stopped, or other processes or tenants took it.

        Examples:
          accrete profile 7
          accrete profile --load 12\
        """)
public final class ProfileCommand extends Subcommand {
  @Parameters(paramLabel = "ID", description = QUERY_ID)
  private String id;

  @Option(names = "--load", description = "The id is a load's; `loads` lists them.")
  private boolean isLoad;

  @Option(names = "--node", paramLabel = "NODE", description = "Show this node's phases alone.")
  private Optional<String> node = Optional.empty();

  @Override
  public Integer call() throws IOException {
    return isLoad ? show(connect().loadProfile(id, node)) : show(connect().profile(id, node));
  }

  private int show(LoadInfo.Profile profile) {
    String machines =
        profile.time() == null ? "It was too short to measure." : TimeReport.of(profile.time());
    return done(profile, LoadReports.load(profile.load()) + "\n" + machines);
  }

  private int show(QueryProfile profile) {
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
        "Query %s: %s since submission, %s of it outside stages, %s of workers' time.\n"
            .formatted(
                profile.id(),
                time(profile.seconds()),
                time(profile.betweenStagesSeconds()),
                time(profile.busySeconds()));
    total +=
        profile.recoveries().stream()
            .map(each -> TextReports.recovery(each) + "\n")
            .collect(Collectors.joining());
    String machines = profile.time() == null ? "" : "\n" + TimeReport.of(profile.time());
    return done(
        profile,
        profile.rules().isEmpty()
            ? total + "No rule has run."
            : total + grid + "\n" + stages(profile) + machines);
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
