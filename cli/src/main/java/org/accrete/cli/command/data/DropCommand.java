package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop",
    description = "Delete a data set with its indexes, or an ended query with its answer.",
    footer = "%nExamples:%n  accrete drop sky%n  accrete drop --query 7")
public final class DropCommand extends Subcommand {
  @Parameters(paramLabel = "DATASET", description = "Queries that are already using it go on.")
  private String name;

  @Option(names = "--query", description = "The argument is a query's id.")
  private boolean query;

  @Override
  public Integer call() throws IOException {
    if (query) {
      connect().forget(name);
    } else {
      connect().drop(name);
    }
    return done(Map.of("dropped", name), "Dropped " + (query ? "query " : "") + name + ".");
  }
}
