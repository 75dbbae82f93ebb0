package org.accrete.cli.command.data;

import java.io.IOException;
import java.util.Map;
import org.accrete.cli.command.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "tag",
    description = "Keep a data set as it is now, without copying it.",
    footer =
        "%nExamples:%n  accrete tag box paper%n  accrete query lineage --dataset box@paper -F"
            + " galaxies")
public final class TagCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "DATASET", description = "The data set's name.")
  private String dataset;

  @Parameters(
      index = "1",
      paramLabel = "NAME",
      description = "The version is read as DATASET@NAME.")
  private String tag;

  @Override
  public Integer call() throws IOException {
    String version = connect().tag(dataset, tag);
    return done(
        Map.of("dataset", dataset, "tag", tag, "version", version),
        "Version %1$s of %2$s is kept as %2$s@%3$s.".formatted(version, dataset, tag));
  }
}
