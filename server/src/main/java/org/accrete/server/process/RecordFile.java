package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.accrete.control.port.HistoryPosition;
import org.accrete.core.env.NodeId;

/**
 * Where a {@link CoordinatorRecord} is kept: in the name of an empty file, which a full disk can
 * still change. Clusters may share credentials, so a record holds for one address and one folder.
 */
final class RecordFile {
  private final Path folder;
  private final UUID key;
  private final Pattern names;
  private HistoryPosition written = HistoryPosition.NONE;

  RecordFile(Path credentials, NodeId self, Path data, List<NodeId> seeds) {
    folder = credentials.toAbsolutePath().resolve("founded");
    key = keyOf(self + " " + data);
    // An earlier build had the founders in the key, and recorded only the cluster.
    names =
        Pattern.compile(
            "(?:%s|%s)\\.cluster-([0-9a-f]{16})(?:\\.term-([0-9a-f]{16})\\.version-([0-9]{1,18}))?"
                .formatted(key, keyOf(self + " " + data + " " + seeds)));
  }

  Path folder() {
    return folder;
  }

  Optional<HistoryPosition> read() throws IOException {
    return ownFiles().stream()
        .map(RecordFile::positionOf)
        .max(Comparator.comparingLong(HistoryPosition::version));
  }

  void requireWritable() throws IOException {
    Files.delete(Files.createTempFile(Files.createDirectories(folder), "draft", null));
  }

  /** Returns once the position is durable. For one thread at a time. */
  void write(HistoryPosition position) throws IOException {
    if (position.equals(written)) {
      return;
    }
    Path record = pathOf(position);
    if (written.hasCluster() && Files.exists(pathOf(written))) {
      Files.move(pathOf(written), record, StandardCopyOption.ATOMIC_MOVE);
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
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> names.matcher(file.toFile().getName()))
          .filter(Matcher::matches)
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static HistoryPosition positionOf(Matcher name) {
    return new HistoryPosition(
        HexFormat.fromHexDigitsToLong(name.group(1)),
        HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(name.group(2), "0")),
        Long.parseLong(Objects.requireNonNullElse(name.group(3), "0")));
  }

  private static UUID keyOf(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }
}
