package org.accrete.core.plan;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;

/**
 * The regular expressions of {@link ScalarOperator#MATCH}. RE2 matches in linear time, and bounding
 * the automaton here bounds its memory and its stack, so no pattern can hang or kill a worker.
 */
public final class MatchPatterns {
  public static final int MOST_STATES = 2_000;

  /** A match cannot be suspended, and takes up to 20 ns for each byte and state. */
  private static final long MOST_MATCH_STEPS = 1 << 24;

  /** Each has hundreds of ranges, and merging them takes quadratic time. */
  private static final int MOST_UNICODE_CLASSES = 100;

  private static final java.util.regex.Pattern UNICODE_CLASS =
      java.util.regex.Pattern.compile("\\\\[pP]");

  private static final java.util.regex.Pattern REPEAT =
      java.util.regex.Pattern.compile("\\{(\\d{1,4})(?:,(\\d{1,4})?)?}");

  private static final Pattern ESCAPE =
      Pattern.compile("(?s)\\\\Q.*?(?:\\\\E|$)|\\\\[pPx]\\{[^}]*\\}|\\\\.");

  private static final Pattern ESCAPE_OR_CLASS =
      Pattern.compile(ESCAPE.pattern() + "|\\[\\^?\\]?(?:\\[:\\^?[a-z]+:\\]|\\\\.|[^\\]])*\\]");

  static {
    CaseFolding.mend();
  }

  private MatchPatterns() {}

  /** Whether matching a symbol of so many bytes is within the bound on one match. */
  public static boolean mayMatch(Pattern pattern, int bytes) {
    return (long) pattern.programSize() * bytes <= MOST_MATCH_STEPS;
  }

  /** Throws {@link IllegalArgumentException}, saying why, if the text is not a usable pattern. */
  public static Pattern compile(String text) {
    // Only a parser can tell where a class with `[:` in it ends, so then classes count as text.
    Pattern blanked = text.contains("[:") ? ESCAPE : ESCAPE_OR_CLASS;
    if (text.length() > MOST_STATES
        || states(outline(text, blanked)) > MOST_STATES
        || UNICODE_CLASS.matcher(text).results().count() > MOST_UNICODE_CLASSES) {
      throw new IllegalArgumentException("it is too long, or repeats too often");
    }
    requireWellFormedRepeats(outline(text, ESCAPE_OR_CLASS));
    try {
      return Pattern.compile(text);
    } catch (PatternSyntaxException e) {
      throw new IllegalArgumentException(e.getDescription(), e);
    }
  }

  /** The pattern with an x for each such part or quoted character, so that no brace misleads. */
  private static String outline(String text, Pattern blanked) {
    StringBuilder outline = new StringBuilder();
    Matcher part = blanked.matcher(text);
    while (part.find()) {
      String found = part.group();
      int quoted = found.length() - (found.length() >= 4 && found.endsWith("\\E") ? 4 : 2);
      part.appendReplacement(outline, found.startsWith("\\Q") ? "x".repeat(quoted) : "x");
    }
    return part.appendTail(outline).toString();
  }

  /**
   * At least as many as the automaton has, where {@code x{n}} becomes n copies of x. A repeated
   * group is taken to be all that comes before it, so the pattern need not be parsed.
   */
  private static long states(String text) {
    java.util.regex.Matcher repeat = REPEAT.matcher(text);
    long states = 0;
    boolean afterGroup = false;
    for (int at = 0; at < text.length() && states <= MOST_STATES; at++) {
      if (repeat.region(at, text.length()).lookingAt()) {
        long copies = Math.max(1, Long.parseLong(repeat.group(repeat.group(2) == null ? 1 : 2)));
        states = afterGroup ? states * copies : states + copies;
        at = repeat.end() - 1;
        afterGroup = true;
      } else {
        states++;
        // RE2 also lets a repeat follow another.
        afterGroup = ")*+?".indexOf(text.charAt(at)) >= 0;
      }
    }
    return states;
  }

  /**
   * RE2 reads a brace that starts no repeat as itself, which hides a slip such as {@code a{,3}}.
   */
  private static void requireWellFormedRepeats(String text) {
    String braces = REPEAT.matcher(text).replaceAll("");
    if (braces.contains("{")) {
      throw new IllegalArgumentException(
          "a `{` must start a repeat such as {2,5}, or be written [{]");
    }
  }
}
