package org.accrete.formats.text;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordBoundariesTest {
  private static final TextDialect CSV =
      new TextDialect(",", "#", false, true, TextDialect.Header.NONE);
  private static final List<String> QUOTED = List.of("\n", "\r\n", "\r", "\"\"", ",", "#", "1");
  private static final List<String> PLAIN = List.of("", "1", "5\"", "a\"\"b");

  @Test
  void whatIsFoundAtAnyOffsetOfASoundFileBeginsARecord(@TempDir Path folder) throws IOException {
    int found = 0;
    int unknown = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      StringBuilder text = new StringBuilder();
      Set<Long> starts = new HashSet<>();
      while (text.length() < 80) {
        text.append(random.nextInt(8) == 0 ? "# \"a" : field(random) + "," + field(random));
        starts.add((long) text.append(random.nextBoolean() ? "\n" : "\r\n").length());
      }
      RecordBoundaries boundaries =
          new RecordBoundaries(TextFile.of(Files.writeString(folder.resolve("r"), text)), CSV);
      for (int offset = 1; offset < text.length(); offset++) {
        OptionalLong start = boundaries.near(offset);
        assertTrue(start.stream().allMatch(starts::contains), "seed " + seed + " at " + offset);
        found += start.isPresent() ? 1 : 0;
        unknown += start.isEmpty() ? 1 : 0;
      }
    }
    assertTrue(unknown > 0 && found > 5 * unknown, found + " found, and " + unknown + " not");
  }

  private static String field(Random random) {
    if (random.nextInt(3) == 0) {
      return PLAIN.get(random.nextInt(PLAIN.size()));
    }
    StringBuilder field = new StringBuilder("\"");
    random.ints(random.nextInt(5), 0, QUOTED.size()).forEach(at -> field.append(QUOTED.get(at)));
    return field.append('"').toString();
  }
}
