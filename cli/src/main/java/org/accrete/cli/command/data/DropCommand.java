package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.CommandFailure;
import org.accrete.client.api.DatasetInfo;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drop",
    description =
        "Delete a data set, a relation, some snapshots, or an ended query with its answer.",
    footer =
        "%nExamples:%n  accrete drop sky%n  accrete drop sky --relation trees%n  accrete drop box"
            + " --snapshots 12%n  accrete drop --query 7")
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

  @Option(
      names = "--snapshots",
      paramLabel = "LIST",
      description =
          "Delete only these snapshots, such as 12,20-25, from all of a simulation's relations.")
  private @Nullable String snapshots;

  @Override
  public Integer call() throws IOException {
    if (query && relation != null) {
      throw CommandFailure.badInput("--relation is for a data set, so it cannot go with --query.");
    }
    if (snapshots != null && (query || relation != null)) {
      throw CommandFailure.badInput(
          "--snapshots takes snapshots out of every relation of a data set, so it cannot go with"
              + " --query or --relation.");
    } else if (snapshots != null) {
      DatasetInfo left = connect().dropSnapshots(name, snapshots);
      return done(
          Map.of("dropped", name, "snapshots", snapshots),
          "Dropped snapshots %s from %s.%s"
              .formatted(
                  snapshots,
                  name,
                  left.relations().stream().anyMatch(DatasetInfo.Stored::stale)
                      ? " `accrete refresh " + name + "` renews what is now stale."
                      : ""));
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
