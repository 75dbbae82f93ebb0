package org.accrete.core.plan;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A pattern that never compiles cannot be interrupted, so each test has a thread of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MatchPatternsTest {
  @Test
  void everyLetterCanIgnoreItsCase() {
    for (int letter = 0; letter <= Character.MAX_CODE_POINT; letter++) {
      if (Character.toLowerCase(letter) != letter || Character.toUpperCase(letter) != letter) {
        String text = Character.toString(letter);
        for (String form : List.of("(?i)%s", "(?i:[%s])")) {
          assertTrue(MatchPatterns.compile(form.formatted(text)).matches(text), text);
        }
      }
    }
    assertTrue(MatchPatterns.compile("(?i)[a-z\\x{c0}-\\x{ffff}]+").matches("Ångström"));
    assertFalse(MatchPatterns.compile("(?i)\\p{Cyrillic}\\p{Ll}\\PL").matches("abc"));
  }

  @Test
  void bracesInEscapesAndClassesAreNoRepeats() {
    for (String pattern :
        List.of(
            "a|\\x{2014}",
            "(a)|[){9999}]",
            "a|\\Q){9999}\\E",
            "a|\\p{L}{999}",
            "[[:alpha:]{]|\\x{2014}")) {
      assertTrue(MatchPatterns.compile(pattern).matches("a"), pattern);
    }
  }

  @Test
  void patternsThatAreCostlyToCompileAreRefused() {
    for (String pattern :
        List.of(
            "(a{99})\\Q\\E{99}",
            "(\\Q" + "a".repeat(99) + "\\E){99}",
            "([a]{99}){99}",
            // The class is a range that ends in a bracket, and six more characters.
            "[%-[:alpha:](a{99}){99}]",
            "\\pL|".repeat(400))) {
      assertThrows(IllegalArgumentException.class, () -> MatchPatterns.compile(pattern), pattern);
    }
  }
}
