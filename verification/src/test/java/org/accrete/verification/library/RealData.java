package org.accrete.verification.library;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The published files that ACCRETE_TEST_DATA holds. A test that needs them skips without it. */
final class RealData {
  private RealData() {}

  /** The fields of each line that is not blank or a comment. */
  static List<String[]> lines(String file, String separator) throws IOException {
    String folder = System.getenv().getOrDefault("ACCRETE_TEST_DATA", "");
    assumeFalse(folder.isEmpty(), "tests of real data: name its folder in ACCRETE_TEST_DATA");
    return Files.readAllLines(Path.of(folder, file)).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .map(line -> line.strip().split(separator))
        .toList();
  }
}
