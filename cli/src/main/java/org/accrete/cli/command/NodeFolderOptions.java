package org.accrete.cli.command;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which folders, besides its own, a node may use. */
public final class NodeFolderOptions {
  @Option(
      names = "--allow",
      paramLabel = "FOLDER",
      description = "Let `load --on-nodes` read here.")
  private List<Path> allowed = new ArrayList<>();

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
