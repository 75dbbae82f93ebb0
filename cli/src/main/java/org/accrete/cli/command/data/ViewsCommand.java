package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.List;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.TextTable;
import org.accrete.cli.terminal.Units;
import org.accrete.client.Client;
import org.accrete.client.api.ViewInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "views",
    description = "List or drop the materialised views and indexes that are cached for a data set.",
    footer =
        """

        Dropping one changes no answer. The next query that needs it builds it again.

        Examples:
          accrete views sky
          accrete views sky --drop 17
          accrete views sky --drop all\
        """)
public final class ViewsCommand extends Subcommand {
  @Parameters(paramLabel = "DATASET", description = "The data set.")
  private String dataset;

  @Option(names = "--drop", paramLabel = "ID", description = "Drop this one, or `all`, first.")
  private @Nullable String drop;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    if (drop != null) {
      client.dropViews(dataset, drop);
    }
    List<ViewInfo> views = client.views(dataset);
    TextTable table = new TextTable().row("ID", "ROWS", "SIZE", "FROM", "WHAT");
    views.forEach(view ->
        table.row(
            Long.toString(view.id()),
            Long.toString(view.rows()),
            Units.bytes(view.bytes()),
            String.join(", ", view.relations()),
            view.description()));
    return done(
        new ViewInfo.Listing(views),
        views.isEmpty() ? "Nothing is cached for " + dataset + "." : table.toString());
  }
}
