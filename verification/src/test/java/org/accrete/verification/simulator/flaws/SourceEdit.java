package org.accrete.verification.simulator.flaws;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Replaces some code, however it is laid out.
 *
 * @param type the simple name of a class of the product, wherever it lives
 */
record SourceEdit(String type, String sound, String flawed) {

  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  static SourceEdit edit(String type, String sound, String flawed) {
    return new SourceEdit(type, sound, flawed);
  }

  /** The class's source file. */
  Path file() throws IOException {
    return SourceFiles.find("main", type);
  }

  String applyTo(String source) {
    Pattern code =
        Pattern.compile(
            TOKEN
                .matcher(sound)
                .results()
                .map(token -> Pattern.quote(token.group()))
                .collect(joining("\\s*")));
    assertEquals(
        1,
        code.matcher(source).results().count(),
        () -> type + " should hold `" + sound + "` once; bring the flaw up to date with the code");
    return code.matcher(source).replaceFirst(Matcher.quoteReplacement(flawed));
  }
}
