package org.accrete.cli.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Whole trees of files. */
public final class Folders {
  private Folders() {}

  /**
   * The folder and all that is in it, each folder before what it holds; nothing if it is absent.
   */
  public static List<Path> tree(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted().toList();
    }
  }

  public static void delete(Path folder) throws IOException {
    for (Path path : tree(folder).reversed()) {
      Files.deleteIfExists(path);
    }
  }
}
