package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.LoadReports;
import org.accrete.client.api.LoadInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "loads",
    description = "List the running loads and the latest committed ones, newest first.",
    footer =
        """

        A load stores its rows as blocks, clusters them, and waits for their last copies.
        DONE is how much of that phase is done.

        Examples:
          accrete loads
          accrete loads 12\
        """)
public final class LoadsCommand extends Subcommand {
  @Parameters(
      paramLabel = "ID",
      arity = "0..1",
      description = "Show only this load, with its cost and recoveries.")
  private Optional<String> id = Optional.empty();

  @Override
  public Integer call() throws IOException {
    if (id.isPresent()) {
      LoadInfo load = connect().loadStatus(id.get());
      return done(load, LoadReports.load(load));
    }
    List<LoadInfo> loads = connect().loads();
    return done(new LoadInfo.Listing(loads), LoadReports.list(loads));
  }
}
