package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The files under {@code src/test/resources} that say what a test must print. */
final class TestFiles {
  /** Other modules' tests replay transcripts too. */
  private static final Path ROOT = Path.of("..", "runtime", "src", "test", "resources");

  private TestFiles() {}

  static List<String> names(String folder, String extension) throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve(folder))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(extension))
          .map(name -> name.substring(0, name.length() - extension.length()))
          .sorted()
          .toList();
    }
  }

  static String read(String file) throws IOException {
    return Files.readString(ROOT.resolve(file));
  }

  static void expect(String file, String actual) throws IOException {
    if (Boolean.getBoolean("transcripts.rewrite")) {
      Files.writeString(ROOT.resolve(file), actual);
    }
    assertEquals(read(file), actual, file);
  }
}
