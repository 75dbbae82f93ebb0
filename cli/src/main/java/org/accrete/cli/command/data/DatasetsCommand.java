package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextReports;
import org.accrete.client.api.DatasetInfo;
import picocli.CommandLine.Command;

@Command(
    name = "datasets",
    description = "List the data sets and their relations.",
    footer = "%nExample:%n  accrete datasets --json")
public final class DatasetsCommand extends Subcommand {
  @Override
  public Integer call() throws IOException {
    List<DatasetInfo> datasets = connect().datasets();
    return done(new DatasetInfo.Listing(datasets), TextReports.datasets(datasets));
  }
}
