package org.accrete.server.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.accrete.control.api.Refusal;
import org.accrete.core.rows.InputError;
import org.accrete.server.security.AllowedFolders;
import org.accrete.server.security.FileHandle;
import org.accrete.server.security.OwnerOnly;

/** Release 0.1 left its backups open to every user of the machine. */
public final class OldBackups {
  private static final Logger LOG = Logger.getLogger(OldBackups.class.getName());

  private OldBackups() {}

  /** Closes those under the nodes' {@code --backups}. Later ones are open only on purpose. */
  public static void close(AllowedFolders allowed) {
    allowed.realBackupFolder().ifPresent(root -> closeBelow(root, allowed));
  }

  private static void closeBelow(Path folder, AllowedFolders allowed) {
    try (FileHandle held = allowed.holdBackupFolder(folder)) {
      Path manifest = held.path().resolve(BackupFolder.MANIFEST);
      if (!Files.isRegularFile(manifest, LinkOption.NOFOLLOW_LINKS)) {
        try (Stream<Path> entries = Files.list(folder)) {
          entries
              .filter(each -> Files.isDirectory(each, LinkOption.NOFOLLOW_LINKS))
              .forEach(each -> closeBelow(each, allowed));
        }
      } else if (Files.getPosixFilePermissions(held.path())
              .contains(PosixFilePermission.OTHERS_EXECUTE)
          && BackupReader.manifest(folder, allowed).crc32() == null) {
        Files.setPosixFilePermissions(held.path(), OwnerOnly.FOLDER.value());
        LOG.info("closed the backup in " + folder + " to other users");
      }
    } catch (IOException | UncheckedIOException | InputError | Refusal e) {
      LOG.warning("cannot close the backups in " + folder + " to other users: " + e.getMessage());
    }
  }
}
