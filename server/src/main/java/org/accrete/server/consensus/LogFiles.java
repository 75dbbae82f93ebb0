package org.accrete.server.consensus;

import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that never take a file that they cannot read for one that is missing. */
final class LogFiles {
  private LogFiles() {}

  /** Nothing, if there is no such folder. */
  static List<Path> list(Path folder) throws IOException {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** No bytes, if there is no such file. A channel would need direct memory for all of them. */
  static byte[] read(Path file) throws IOException {
    if (Files.notExists(file)) {
      return new byte[0];
    }
    try (FileInputStream in = new FileInputStream(file.toFile())) {
      return in.readAllBytes();
    }
  }

  /** Leaves the old contents or the new, whatever fails. */
  static void replace(Path file, byte[] contents) throws IOException {
    Path draft = file.resolveSibling("draft");
    try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
      out.write(contents);
      out.getFD().sync();
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    sync(file.resolveSibling("."));
  }

  /** Makes durable a file's bytes, or the names in a folder. */
  static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static void syncTree(Path path) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path child : list(path)) {
        syncTree(child);
      }
    }
    sync(path);
  }
}
