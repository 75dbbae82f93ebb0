package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "untag",
    description = "Remove a tag, and delete the rows that only it has kept.",
    footer = "%nExample:%n  accrete untag box paper")
public final class UntagCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "DATASET", description = "The data set's name.")
  private String dataset;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      description = "Queries that are already using the tag go on.")
  private String tag;

  @Override
  public Integer call() throws IOException {
    connect().untag(dataset, tag);
    return done(
        Map.of("dataset", dataset, "untagged", tag), "Removed " + dataset + "@" + tag + ".");
  }
}
