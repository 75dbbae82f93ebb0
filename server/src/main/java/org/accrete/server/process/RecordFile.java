package org.accrete.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.control.port.HistoryPosition;

/**
 * Where a {@link CoordinatorRecord} is kept: in the name of an empty file, which a full disk can
 * still change. The name begins with the id of the node's folder.
 */
final class RecordFile {
  private static final String POSITION =
      "\\.cluster-([0-9a-f]{16})\\.term-([0-9a-f]{16})\\.version-([0-9]{1,18})";

  private final Path folder;
  private final String key;
  private final Pattern names;
  private HistoryPosition written = HistoryPosition.NONE;

  RecordFile(Path credentials, String key) {
    this.key = key;
    folder = folderIn(credentials);
    names = Pattern.compile(Pattern.quote(key) + POSITION);
  }

  /** The positions under every key that has this ending. */
  static List<HistoryPosition> readAll(Path credentials, String ending) throws IOException {
    Pattern names = Pattern.compile(".*" + Pattern.quote(ending) + POSITION);
    return FolderListing.matching(folderIn(credentials), names).stream()
        .map(RecordFile::positionOf)
        .toList();
  }

  private static Path folderIn(Path credentials) {
    return credentials.toAbsolutePath().resolve("founded");
  }

  Path folder() {
    return folder;
  }

  Optional<HistoryPosition> read() throws IOException {
    return ownFiles().stream()
        .map(RecordFile::positionOf)
        .max(Comparator.comparingLong(HistoryPosition::version));
  }

  /** Returns once the position is durable. For one thread at a time. */
  void write(HistoryPosition position) throws IOException {
    if (position.equals(written) && Files.exists(pathOf(written))) {
      return;
    }
    Path record = pathOf(position);
    if (written.hasCluster() && Files.exists(pathOf(written))) {
      Files.move(pathOf(written), record, StandardCopyOption.ATOMIC_MOVE);
    } else if (written.hasCluster() && Files.notExists(folder.resolveSibling("."))) {
      throw new IOException("the credentials' folder has gone");
    } else {
      create(record);
    }
    FolderSync.names(folder);
    written = position;
  }

  private void create(Path record) throws IOException {
    Files.createDirectories(folder);
    FolderSync.ancestors(folder);
    List<Path> earlier = ownFiles().stream().map(name -> folder.resolve(name.group())).toList();
    if (!earlier.contains(record)) {
      Files.createFile(record);
    }
    for (Path file : earlier) {
      if (!file.equals(record)) {
        Files.delete(file);
      }
    }
  }

  private Path pathOf(HistoryPosition position) {
    return folder.resolve(
        key
            + ".cluster-"
            + HistoryPosition.format(position.cluster())
            + ".term-"
            + HexFormat.of().toHexDigits(position.term())
            + ".version-"
            + position.version());
  }

  private List<Matcher> ownFiles() throws IOException {
    return FolderListing.matching(folder, names);
  }

  private static HistoryPosition positionOf(Matcher name) {
    return new HistoryPosition(
        HexFormat.fromHexDigitsToLong(name.group(1)),
        HexFormat.fromHexDigitsToLong(name.group(2)),
        Long.parseLong(name.group(3)));
  }
}
