package org.accrete.cli.command.data;

import java.util.ArrayList;
import java.util.List;
import org.accrete.client.Loader;
import picocli.CommandLine.Option;

/** The option that {@code load} and {@code generate} share. */
final class ClusteringOption {
  // On 1.2 billion rows this cut first runs from 82 and 87 s to 24 and 38. Off by default because
  // loads grow (48 and 59 s became 60 and 87), and the input's order, which helps components, is
  // lost. Turn it on for a large relation that queries join on one column. See
  // journal/clustering.md.
  @Option(
      names = "--cluster-by",
      paramLabel = "COLUMN",
      split = ",",
      description =
          "Store each relation that has this column as an index by it. The load takes longer, and"
              + " queries that join on the column start at once.")
  private List<String> columns = new ArrayList<>();

  Loader apply(Loader loader) {
    return loader.clusteredBy(columns);
  }
}
