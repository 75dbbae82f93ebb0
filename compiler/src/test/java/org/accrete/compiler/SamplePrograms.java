package org.accrete.compiler;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The sample programs. A file may hold several, with a line of {@code // ---} between them. */
final class SamplePrograms {
  private SamplePrograms() {}

  static List<Path> files(String folder) {
    try (Stream<Path> files = Files.list(Path.of("src/test/resources/programs", folder))) {
      return files.filter(file -> file.toString().endsWith(".dl")).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each program keeps the line numbers that it has in the file. */
  static List<String> programs(Path file) {
    try {
      List<String> programs = new ArrayList<>();
      int linesBefore = 0;
      for (String text : Files.readString(file).split("(?m)^// ---$", -1)) {
        programs.add("\n".repeat(linesBefore) + text);
        linesBefore += (int) text.chars().filter(character -> character == '\n').count();
      }
      return programs;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
