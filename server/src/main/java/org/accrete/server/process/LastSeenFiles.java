package org.accrete.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.control.port.HistoryPosition;
import org.accrete.control.port.LastSeen;
import org.accrete.core.wire.MalformedMessage;
import org.accrete.core.wire.StoredCodec;

/**
 * How far a node has followed its cluster, which keeps old coordinators from deleting its tables.
 *
 * <p>The position is in the file {@code last-seen}, which may be damaged or lost. So it is also the
 * name of an empty file, which can be renamed on a full disk too.
 */
final class LastSeenFiles {
  private static final Pattern MARKER =
      Pattern.compile("position\\.term-([0-9a-f]{16})\\.version-([0-9]{1,18})");

  private final Path root;
  private final Path file;

  LastSeenFiles(Path root) {
    this.root = root;
    file = root.resolve("last-seen");
  }

  /**
   * Reads the later of the two.
   *
   * @throws IOException if the node has been in a cluster, and neither says how far it got
   */
  LastSeen read(long cluster) throws IOException {
    Optional<HistoryPosition> named =
        markers().stream()
            .map(marker -> positionOf(cluster, marker))
            .max(Comparator.comparingLong(HistoryPosition::version));
    LastSeen stored;
    try {
      stored = StoredCodec.decode(LastSeen.class, ChecksummedFile.read(file));
    } catch (NoSuchFileException deleted) {
      stored = LastSeen.only(cluster);
    } catch (IOException | MalformedMessage damaged) {
      if (named.isEmpty() && cluster != 0) {
        throw new IOException(
            ("%s cannot be read (%s). Once the coordinators are known to be on the right folders,"
                    + " delete it")
                .formatted(file, damaged.getMessage()));
      }
      stored = LastSeen.only(cluster);
    }
    if (cluster == 0) {
      return LastSeen.only(cluster);
    }
    LastSeen own = stored.position().cluster() == cluster ? stored : LastSeen.only(cluster);
    return named
        .filter(position -> position.version() > own.position().version())
        .map(position -> new LastSeen(position, own.coordinators()))
        .orElse(own);
  }

  /** If both fail, an older position is still a true one, and only checks less strictly. */
  void write(LastSeen seen) {

    try {
      rename(seen.position());
    } catch (IOException refused) {
      // The file may yet be written.
    }
    writeFile(seen);
  }

  private void writeFile(LastSeen seen) {
    try {
      // This syncs the folder, and with it the marker's name.
      ChecksummedFile.write(file, StoredCodec.encode(LastSeen.class, seen));
    } catch (IOException full) {
      syncMarker();
    }
  }

  private void rename(HistoryPosition position) throws IOException {
    Path marker =
        root.resolve(
            "position.term-"
                + HexFormat.of().toHexDigits(position.term())
                + ".version-"
                + position.version());
    List<Matcher> earlier = markers();
    if (earlier.isEmpty()) {
      Files.createFile(marker);
    } else {
      Files.move(root.resolve(earlier.getFirst().group()), marker, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private void syncMarker() {
    try {
      FolderSync.names(root);
    } catch (IOException refused) {
      // The next position is another chance.
    }
  }

  LastSeen forget(long cluster) throws IOException {
    Files.deleteIfExists(file);
    for (Matcher marker : markers()) {
      Files.delete(root.resolve(marker.group()));
    }
    FolderSync.names(root);
    return LastSeen.only(cluster);
  }

  private List<Matcher> markers() throws IOException {
    return FolderListing.matching(root, MARKER);
  }

  private static HistoryPosition positionOf(long cluster, Matcher marker) {
    return new HistoryPosition(
        cluster, HexFormat.fromHexDigitsToLong(marker.group(1)), Long.parseLong(marker.group(2)));
  }
}
