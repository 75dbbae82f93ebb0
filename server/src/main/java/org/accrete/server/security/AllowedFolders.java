package org.accrete.server.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.accrete.control.api.Refusal;

/**
 * The only folders whose files a request may have this node read, and the one of them in which it
 * may have a backup written. No request writes any other file.
 */
public record AllowedFolders(List<Path> realFolders, Optional<Path> realBackupFolder) {
  public static final AllowedFolders NONE = new AllowedFolders(List.of(), Optional.empty());

  public static AllowedFolders of(List<Path> folders, Optional<Path> backupFolder)
      throws IOException {
    List<Path> real = new ArrayList<>();
    for (Path folder : folders) {
      real.add(folder.toRealPath());
    }
    if (backupFolder.isPresent()) {
      real.add(backupFolder.get().toRealPath());
    }
    return new AllowedFolders(List.copyOf(real), backupFolder.map(_ -> real.getLast()));
  }

  /** As {@link #check}, for a folder to be written. Only its parent needs to exist. */
  public Path checkBackupTarget(Path folder) {
    Path parent = folder.getParent();
    try {
      Path real =
          Files.exists(folder, LinkOption.NOFOLLOW_LINKS) || parent == null
              ? folder.toRealPath()
              : parent.toRealPath().resolve(folder.getFileName());
      if (realBackupFolder
          .filter(root -> real.startsWith(root) && !real.equals(root))
          .isPresent()) {
        return real;
      }
    } catch (IOException _) {
      // Refused below.
    }
    throw new Refusal(
        Refusal.Kind.FORBIDDEN,
        realBackupFolder
            .map(root -> "a backup goes in a folder inside " + root + " (the nodes' --backups)")
            .orElse("the nodes may write no backups; the operator names a folder with --backups"));
  }

  /**
   * Returns where a path really leads, with every link followed. A path that does not exist is
   * refused in the same words as one that is outside, so a refusal says nothing about the disk.
   */
  public Path check(Path path) {
    try {
      Path real = path.toRealPath();
      if (realFolders.stream().anyMatch(real::startsWith)) {
        return real;
      }
    } catch (IOException _) {
      // Refused below.
    }
    throw outside(path);
  }

  /** Refuses a glob that would have other folders listed. What it matches must still be checked. */
  public void checkPattern(Path pattern) {
    if (pattern.toString().contains("../") || realFolders.stream().noneMatch(pattern::startsWith)) {
      throw outside(pattern);
    }
  }

  private Refusal outside(Path path) {
    return new Refusal(
        Refusal.Kind.FORBIDDEN,
        "%s is not in a folder that the nodes may read %s; the operator names them with --allow"
            .formatted(path, realFolders));
  }
}
