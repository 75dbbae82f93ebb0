package org.accrete.cli.command.data;

import java.io.IOException;
import java.nio.file.Path;
import org.accrete.cli.command.Subcommand;
import org.accrete.cli.terminal.Units;
import org.accrete.client.api.BackupApi;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Have the nodes write a data set to a shared folder, as Parquet.",
    footer =
        """

        Exit code 0 means that the backup is complete and on disk. `restore` loads it.

        Example:
          accrete backup sky /shared/backups/sky-monday\
        """)
public final class BackupCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "DATASET", description = "The data set's name.")
  private String dataset;

  @Parameters(
      index = "1",
      paramLabel = "FOLDER",
      description = "A new or empty folder, inside the one that the nodes were given as --backups.")
  private Path folder;

  @Override
  public Integer call() throws IOException {
    BackupApi.Manifest backup =
        connect()
            .backUp(
                dataset,
                folder.toAbsolutePath().toString(),
                terminal().progressListener("Backing up " + dataset));
    return done(
        backup,
        "Wrote %s rows of %s to %s (%s, %s)."
            .formatted(
                Units.count(backup.files().stream().mapToLong(BackupApi.DataFile::rows).sum()),
                dataset,
                folder,
                Units.plural(backup.files().size(), "file"),
                Units.bytes(backup.files().stream().mapToLong(BackupApi.DataFile::bytes).sum())));
  }
}
