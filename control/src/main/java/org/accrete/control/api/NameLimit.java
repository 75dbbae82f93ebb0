package org.accrete.control.api;

/** The limit on names that clients choose, many of which are kept in the replicated state. */
public final class NameLimit {
  public static final int MAX_LENGTH = 1024;

  private NameLimit() {}

  /** Refuses a name that is too long, without quoting it. */
  public static void check(String what, String name) {
    if (name.length() > MAX_LENGTH) {
      throw Refusal.badRequest(what + " may have at most " + MAX_LENGTH + " characters");
    }
  }

  /** The text, or its beginning if it is longer than this. */
  public static String shortened(String text, int length) {
    if (text.length() <= length) {
      return text;
    }
    int end = length - 3;
    return text.substring(0, Character.isHighSurrogate(text.charAt(end - 1)) ? end - 1 : end)
        + "...";
  }
}
