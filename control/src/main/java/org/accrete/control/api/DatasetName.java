package org.accrete.control.api;

import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The name of a data set, such as {@code box}, or of one of its tags, such as {@code box@paper}.
 */
public record DatasetName(String dataset, Optional<String> tag) {
  private static final Pattern WORD = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}");

  public static DatasetName parse(String name) {
    int at = name.indexOf('@');
    return at < 0
        ? new DatasetName(name, Optional.empty())
        : new DatasetName(name.substring(0, at), Optional.of(name.substring(at + 1)));
  }

  public static String ofTag(String dataset, String tag) {
    return dataset + "@" + tag;
  }

  public static boolean isTag(String name) {
    return parse(name).tag.isPresent();
  }

  /** Refuses a name that cannot be that of a data set which changes. */
  public static void checkWritable(String name) {
    if (isTag(name)) {
      throw Refusal.badRequest(
          "%s names a tag, which never changes; name a data set, such as %s"
              .formatted(name, parse(name).dataset));
    }
    checkSpelling(name, "data set");
  }

  public static void checkSpelling(String name, String what) {
    if (!WORD.matcher(name).matches()) {
      throw Refusal.badRequest(
          "'%s' cannot name a %s; use up to 128 letters, digits, '_', '.' and '-'"
              .formatted(name, what));
    }
  }

  /**
   * The name of a data set or a tag, once the data set {@code former} is called {@code present}.
   */
  public static String renamed(String name, String former, String present) {
    return parse(name).dataset().equals(former) ? present + name.substring(former.length()) : name;
  }
}
