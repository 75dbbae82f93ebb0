package org.accrete.server.identity;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.Optional;
import java.util.regex.Pattern;
import org.accrete.control.port.HistoryPosition;
import org.accrete.server.process.DataFolder;
import org.accrete.server.process.FolderListing;
import org.accrete.server.security.Credentials;

/**
 * The move under which a node's folder last ran. It is the name of an empty file in that folder.
 *
 * <p>Invariant: once a coordinator's log has run after a move, it never runs at the earlier
 * addresses, and nor does the log that it was copied from. A node on the original credentials is
 * stopped by the {@link MoveFence}. A node on a copy of them cannot see the move, so its log must
 * itself take part, and is marked.
 *
 * @param address a hash of the address at which the node ran
 * @param inode of the log's folder, or {@link #FENCED}
 */
public record MoveMarker(String cluster, int number, String key, String address, String inode) {
  private static final String FENCED = "fenced";
  private static final Pattern NAME =
      Pattern.compile("move\\.(\\w+)\\.([0-9]{1,9})\\.([\\w-]*)\\.(\\w+)\\.([\\w-]+)");

  /** Marks the folder for a node that is about to run, or refuses it. */
  public static void enter(
      DataFolder folder, Credentials credentials, AddressBook book, String address)
      throws IOException {
    String inode = Files.getAttribute(folder.consensus(), "unix:ino").toString();
    MoveMarker next =
        new MoveMarker(
            HistoryPosition.format(credentials.lineage().cluster()),
            book.number(),
            book.key(),
            Integer.toHexString(address.hashCode()),
            credentials.areOriginal() ? FENCED : inode);
    Optional<MoveMarker> found = read(folder.root());
    if (found.isPresent() && found.get().cluster.equals(next.cluster)) {
      MoveMarker last = found.get();
      if (!new Moves(credentials).include(last.number, last.key)) {
        throw new IOException(
            "it has taken part in a move that the credentials in %s lack; copy them again"
                .formatted(credentials.folder()));
      }
      boolean copiedLog =
          !last.inode.equals(FENCED) && !last.inode.equals(inode) && Survivor.hasLog(folder.root());
      if (copiedLog && last.number < next.number) {
        throw new IOException(
            "it is a copy of a coordinator's folder, whose original could still run at its old"
                + " address. Use the original, or give the copies an identity of their own with"
                + " `accrete recover`");
      } else if (copiedLog && !last.address.equals(next.address)) {
        return; // A start before the move must not make the copy pass for the original.
      }
    }
    next.replace(found, folder.root());
  }

  private void replace(Optional<MoveMarker> last, Path folder) throws IOException {
    if (last.isEmpty()) {
      Files.createFile(fileIn(folder));
    } else if (last.get().equals(this)) {
      return;
    } else {
      Files.move(last.get().fileIn(folder), fileIn(folder), StandardCopyOption.ATOMIC_MOVE);
    }
    Credentials.sync(folder);
  }

  private Path fileIn(Path folder) {
    return folder.resolve(
        String.join(".", "move", cluster, Integer.toString(number), key, address, inode));
  }

  /** The latest, since a backup that is unpacked over a folder leaves two. */
  private static Optional<MoveMarker> read(Path folder) throws IOException {
    return FolderListing.matching(folder, NAME).stream()
        .map(name ->
            new MoveMarker(
                name.group(1),
                Integer.parseInt(name.group(2)),
                name.group(3),
                name.group(4),
                name.group(5)))
        .max(Comparator.comparingInt(MoveMarker::number));
  }
}
