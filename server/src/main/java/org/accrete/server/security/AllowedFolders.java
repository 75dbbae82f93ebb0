package org.accrete.server.security;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.accrete.control.api.Refusal;
import org.accrete.formats.common.FileOpener;

/**
 * The only folders whose files a request may have this node read, and the one of them in which it
 * may have a backup written. No request writes any other file.
 */
public record AllowedFolders(List<Path> realFolders, Optional<Path> realBackupFolder)
    implements FileOpener {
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

  /** Checks the file that the name leads to, and lets that very file be used. */
  @Override
  public <T> T with(Path name, Use<T> use) throws IOException {
    try (FileHandle file =
        hold(name, real -> realFolders.stream().anyMatch(real::startsWith))
            .orElseThrow(() -> outside(name))) {
      return use.of(file.path());
    }
  }

  @Override
  public boolean lacks(Path name) {
    try {
      return with(name, _ -> false);
    } catch (IOException | Refusal _) {
      return realFolders.stream().anyMatch(name.normalize()::startsWith);
    }
  }

  /** Holds the folder for backups, or a folder inside it. */
  public FileHandle holdBackupFolder(Path folder) {
    return hold(folder, real -> realBackupFolder.filter(real::startsWith).isPresent())
        .orElseThrow(this::notABackupTarget);
  }

  private static Optional<FileHandle> hold(Path path, Predicate<Path> permitted) {
    FileHandle file = null;
    try {
      file = FileHandle.of(path);
      if (permitted.test(file.location())) {
        return Optional.of(file);
      }
    } catch (IOException _) {
      // Refused like a path that is outside.
    }
    if (file != null) {
      file.close();
    }
    return Optional.empty();
  }

  public Refusal notABackupTarget() {
    return new Refusal(
        Refusal.Kind.FORBIDDEN,
        realBackupFolder
            .map(root -> "a backup goes in a folder inside " + root + " (the nodes' --backups)")
            .orElse("the nodes may write no backups; the operator names a folder with --backups"));
  }

  /**
   * Returns where a path really leads, with every link followed. A path that does not exist is
   * refused in the same words as one that is outside, so a refusal says nothing about the disk. The
   * path may lead elsewhere a moment later, so a file is read only through {@link #with}.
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

  public Refusal outside(Path path) {
    return new Refusal(
        Refusal.Kind.FORBIDDEN,
        "%s is not in a folder that the nodes may read %s; the operator names them with --allow"
            .formatted(path, realFolders));
  }
}
