package org.accrete.cli.command.data;

import java.io.IOException;
import java.nio.file.Path;
import org.accrete.cli.command.Subcommand;
import org.accrete.client.Client;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "restore",
    description = "Load a backup into a data set, all or nothing.",
    footer =
        """

        The backup may come from a cluster of any size. Every file's rows are checked.

        Example:
          accrete restore sky /shared/backups/sky-monday\
        """)
public final class RestoreCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "DATASET", description = "The name to give the data set.")
  private String dataset;

  @Parameters(
      index = "1",
      paramLabel = "FOLDER",
      description = "What `backup` wrote. It must lie in the nodes' --backups or --allow folders.")
  private Path folder;

  @Override
  public Integer call() throws IOException {
    Client client = connect();
    return LoadCommand.report(
        dataset,
        progress ->
            client.load(dataset, false, progress).restore(folder.toAbsolutePath().toString()),
        client,
        terminal());
  }
}
