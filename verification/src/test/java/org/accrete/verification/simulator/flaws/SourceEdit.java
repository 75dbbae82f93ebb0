package org.accrete.verification.simulator.flaws;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Replaces one piece of code, however it is laid out.
 *
 * @param file from the root of the repository
 */
record SourceEdit(String file, String sound, String flawed) {
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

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
        () -> file + " should hold `" + sound + "` once; bring the flaw up to date with the code");
    return code.matcher(source).replaceFirst(Matcher.quoteReplacement(flawed));
  }
}
