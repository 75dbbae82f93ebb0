package org.accrete.runtime.harness;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replays the protocol's races, which are the files in {@code src/test/resources/transcripts}. A
 * line that starts with {@code >} is a command, and the lines below it are what it must print.
 * {@code -Dtranscripts.rewrite} writes down what is printed now, to be read as a diff.
 */
final class TranscriptsTest {
  private static final Pattern CLUSTER =
      Pattern.compile("> cluster (\\d+) nodes(?: (\\d+) partitions)?");

  static List<String> transcripts() throws IOException {
    return TestFiles.names("transcripts", ".txt");
  }

  @ParameterizedTest
  @MethodSource("transcripts")
  void replay(String name) throws IOException {
    String file = "transcripts/" + name + ".txt";
    StringBuilder replayed = new StringBuilder();
    Iterator<String> lines = TestFiles.read(file).lines().iterator();
    TranscriptCommands commands = readUpToCluster(lines, replayed);
    lines.forEachRemaining(line -> {
      if (line.isEmpty() || line.startsWith("#") || line.startsWith(">")) {
        replayed.append(line).append('\n');
      }
      if (line.startsWith(">")) {
        commands
            .execute(line.substring(2))
            .forEach(printed -> replayed.append(printed).append('\n'));
      }
    });
    TestFiles.expect(file, replayed.toString());
  }

  private static TranscriptCommands readUpToCluster(
      Iterator<String> lines, StringBuilder replayed) {
    while (true) {
      String line = lines.next();
      replayed.append(line).append('\n');
      Matcher cluster = CLUSTER.matcher(line);
      if (cluster.matches()) {
        String partitions = Objects.requireNonNullElse(cluster.group(2), cluster.group(1));
        return new TranscriptCommands(
            Integer.parseInt(cluster.group(1)), Integer.parseInt(partitions));
      }
    }
  }
}
