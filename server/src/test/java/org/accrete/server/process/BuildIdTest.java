package org.accrete.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BuildIdTest {
  private static final Set<String> TOOLS = Set.of("verification", "benchmarks");

  @TempDir Path folder;

  /** Read from the build, so that a module that is added or renamed is tested too. */
  static List<String> modules() throws IOException {
    return Pattern.compile("<module>(\\w+)</module>")
        .matcher(Files.readString(Path.of("../pom.xml")))
        .results()
        .map(module -> module.group(1))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("modules")
  void aChangedClassChangesTheIdUnlessItIsATools(String module) throws IOException {
    assertEquals(TOOLS.contains(module), id(modules(), "", 0).equals(id(modules(), module, 0)));
  }

  @Test
  void theOrderOfTheJarsAndTheTimeOfPackingDoNotMatter() throws IOException {
    assertEquals(id(modules(), "", 0), id(modules().reversed(), "", 1_000_000_000_000L));
  }

  private String id(List<String> modules, String changed, long packedMillis) throws IOException {
    Path lib = Files.createTempDirectory(folder, "lib");
    List<String> jars = new ArrayList<>();
    for (String module : modules) {
      Path jar = lib.resolve("accrete-" + module + "-0.1.0.jar");
      try (ZipOutputStream zip = new ZipOutputStream(Files.newOutputStream(jar))) {
        ZipEntry entry = new ZipEntry("org/accrete/" + module + "/Example.class");
        entry.setTime(packedMillis);
        zip.putNextEntry(entry);
        zip.write((module.equals(changed) ? "changed" : module).getBytes(UTF_8));
      }
      jars.add(jar.toString());
    }
    return BuildId.of(String.join(File.pathSeparator, jars));
  }
}
