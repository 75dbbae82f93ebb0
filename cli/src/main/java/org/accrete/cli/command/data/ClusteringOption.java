package org.accrete.cli.command.data;

import java.util.ArrayList;
import java.util.List;
import org.accrete.client.Loader;
import picocli.CommandLine.Option;

/** The option that {@code load} and {@code generate} share. */
final class ClusteringOption {
  @Option(
      names = "--cluster-by",
      paramLabel = "COLUMN",
      split = ",",
      description =
          "Store each relation that has this column as an index by it, and not by its first"
              + " column.")
  private List<String> columns = new ArrayList<>();

  Loader apply(Loader loader) {
    return loader.clusteredBy(columns);
  }
}
