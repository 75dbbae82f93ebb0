package org.accrete.cli.command;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which folders, besides its own, a node may use. */
public final class NodeFolderOptions {
  // Makes `load --on-nodes` possible; its gain over an upload was not measured. Off by default
  // because analysts can then load any file in the folder. Set it to where the simulations are, if
  // every node sees them. See journal/runs/scale-runs.md.
  @Option(
      names = "--allow",
      paramLabel = "FOLDER",
      description = "Let `load --on-nodes` read here.")
  private List<Path> allowed = new ArrayList<>();

  // Makes backups possible (30 million edges took 4.1 s). Off by default because it lets requests
  // write files, and needs a folder that all nodes share. Set it wherever data cannot be loaded
  // again. See journal/decisions/release.md.
  @Option(
      names = "--backups",
      paramLabel = "FOLDER",
      description = "Let `backup` write, and `restore` read, inside this shared folder.")
  private @Nullable Path backups;

  public List<Path> allowed() {
    return allowed;
  }

  public Optional<Path> backups() {
    return Optional.ofNullable(backups);
  }
}
