package org.accrete.verification.simulator.flaws;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds classes of the simulated modules by their simple names, wherever they live. */
final class SourceFiles {
  private static final List<String> MODULES =
      List.of("core", "compiler", "runtime", "storage", "control");

  private SourceFiles() {}

  /** {@code tree} is "main" or "test". */
  static Path find(String tree, String type) throws IOException {
    List<Path> found = new ArrayList<>();
    for (String module : MODULES) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src", tree, "java"))) {
        files.filter(file -> file.endsWith(type + ".java")).forEach(found::add);
      }
    }
    assertEquals(1, found.size(), () -> "one class should be called " + type + ": " + found);
    return found.getFirst();
  }

  static String moduleOf(Path file) {
    return file.getName(1).toString();
  }

  static String qualifiedName(Path file) {
    return file.toString().replaceAll(".*/java/|\\.java$", "").replace('/', '.');
  }

  /** Where the build puts the modules' compiled tests. */
  static List<Path> testClasses() {
    return MODULES.stream().map(module -> Path.of("..", module, "target", "test-classes")).toList();
  }
}
