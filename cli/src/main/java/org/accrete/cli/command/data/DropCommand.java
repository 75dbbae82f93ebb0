package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.CommandFailure;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop",
    description = "Delete a data set or one of its relations, or an ended query with its answer.",
    footer =
        "%nExamples:%n  accrete drop sky%n  accrete drop sky --relation trees%n  accrete drop"
            + " --query 7")
public final class DropCommand extends Subcommand {
  @Parameters(paramLabel = "DATASET", description = "Queries that are already using it go on.")
  private String name;

  @Option(names = "--query", description = "The argument is a query's id.")
  private boolean query;

  @Option(
      names = "--relation",
      paramLabel = "NAME",
      description = "Delete only this relation of the data set.")
  private @Nullable String relation;

  @Override
  public Integer call() throws IOException {
    if (query && relation != null) {
      throw CommandFailure.badInput("--relation is for a data set, so it cannot go with --query.");
    }
    if (relation != null) {
      connect().drop(name, relation);
      return done(
          Map.of("dropped", name, "relation", relation),
          "Dropped " + relation + " from " + name + ".");
    }
    if (query) {
      connect().forget(name);
    } else {
      connect().drop(name);
    }
    return done(Map.of("dropped", name), "Dropped " + (query ? "query " : "") + name + ".");
  }
}
