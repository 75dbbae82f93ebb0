package org.accrete.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Backs up the folders of nodes that are stopped, and puts them back. */
public final class TestFolders {
  private TestFolders() {}

  public static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  public static void replace(Path folder, Path backup) throws IOException {
    FileUtils.deleteFully(folder);
    copy(backup, folder);
  }
}
