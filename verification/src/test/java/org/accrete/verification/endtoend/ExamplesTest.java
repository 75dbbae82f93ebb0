package org.accrete.verification.endtoend;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Follows pages as a reader would. A block after "Save this as `NAME`:" becomes that file, and the
 * {@code sh} blocks run in order, in one shell. A {@code text} block shows the last lines that the
 * commands before it print; or, if it has any "...", some pieces of what they print.
 */
class ExamplesTest {
  private static final Pattern BLOCK =
      Pattern.compile("(?s)(?:Save\\sthis\\sas\\s`([\\w.-]+)`:\\s+)?```(\\w*)\n(.*?)```");
  private static final String OUTPUT_SHOWN = "-- the page shows the output so far --\n";

  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/tutorial.md", "docs/fast-rules.md", "docs/backup.md"})
  void theCommandsSucceedAndPrintWhatThePageShows(String page, @TempDir Path folder)
      throws Exception {
    Shell shell = new Shell(folder);
    StringBuilder script = new StringBuilder();
    List<String> shown = new ArrayList<>();
    for (MatchResult block :
        BLOCK.matcher(Files.readString(Path.of("..", page))).results().toList()) {
      if (block.group(1) != null) {
        shell.write(block.group(1), block.group(3));
      } else if (block.group(2).equals("sh")) {
        script.append(block.group(3));
      } else if (block.group(2).equals("text")) {
        script.append("printf %s '" + OUTPUT_SHOWN + "'\n");
        shown.add(block.group(3));
      }
    }
    assertTrue(script.toString().contains("accrete"), page + " has no commands");

    try {
      String[] printed = shell.script(script.toString()).expect(0).out().split(OUTPUT_SHOWN, -1);
      assertEquals(shown.size() + 1, printed.length);
      for (int i = 0; i < shown.size(); i++) {
        assertTrue(
            matches(shown.get(i), printed[i]),
            "%s shows%n%sbut the commands print%n%s".formatted(page, shown.get(i), printed[i]));
      }
    } finally {
      shell.run("cluster stop");
    }
  }

  private static boolean matches(String shown, String printed) {
    if (!shown.contains("...")) {
      return ("\n" + printed).endsWith("\n" + shown);
    }
    String pieces =
        Stream.of(shown.split("\\.\\.\\.|\n", -1))
            .map(piece -> Pattern.quote(piece.strip()))
            .collect(joining(")(?>.*?", "(?s)(?>.*?", ")"));
    return Pattern.compile(pieces).matcher(printed).lookingAt();
  }
}
