package org.accrete.server.security;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps what Accrete stores from the machine's other users, whatever the umask. */
public final class OwnerOnly {
  /** Mode 0600, for a file that is being created. */
  public static final FileAttribute<Set<PosixFilePermission>> FILE = mode("rw-------");

  /** Mode 0700, for a folder that is being created. */
  public static final FileAttribute<Set<PosixFilePermission>> FOLDER = mode("rwx------");

  private static final int STICKY = 01000;
  private static final int GROUP_AND_OTHERS = 077;
  private static final int OWNER = 0700;

  private OwnerOnly() {}

  /** Makes the folder if it is missing, and takes away every right of its group and of others. */
  public static Path folder(Path folder) throws IOException {
    int mode = (int) Files.getAttribute(Files.createDirectories(folder), "unix:mode");
    if ((mode & STICKY) != 0) {
      throw new IOException("all users share " + folder + ". Choose a new folder inside it.");
    }
    if ((mode & GROUP_AND_OTHERS) != 0) {
      try {
        Files.setAttribute(folder, "unix:mode", mode & OWNER);
      } catch (FileSystemException e) {
        throw new IOException(
            "other users can enter %s, and its mode cannot be set to 0700 (%s). Use a folder that this user owns."
                .formatted(folder, e.getReason()),
            e);
      }
    }
    return folder;
  }

  private static FileAttribute<Set<PosixFilePermission>> mode(String rights) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(rights));
  }
}
