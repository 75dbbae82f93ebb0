package org.accrete.compiler.syntax;

import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;
import org.accrete.compiler.program.ProgramError;
import org.accrete.core.query.Cancellation;

/** Errors for names that were never declared, with the nearest one that was. */
public final class NameSuggestions {
  private static final int LONGEST_COMPARED = 64;

  private NameSuggestions() {}

  public static ProgramError unknown(
      String noun, Token name, Collection<String> known, String directive) {
    String declare = "declare it with `" + directive + "`";
    String remedy =
        nearest(name.text(), known)
            .map(near -> "did you mean `" + near + "`? If not, " + declare)
            .orElse(declare);
    return name.span().error(noun + " `" + name.text() + "` is not declared", remedy);
  }

  /** The known name that this one is most probably a misspelling of. */
  public static Optional<String> nearest(String name, Collection<String> known) {
    int tolerated = name.length() / 3;
    return known.stream()
        .filter(each -> each.length() <= LONGEST_COMPARED && name.length() <= LONGEST_COMPARED)
        .filter(each -> distance(name, each) <= tolerated)
        .min(Comparator.comparingInt(each -> distance(name, each)));
  }

  /** The fewest insertions, deletions and replacements between two names, ignoring case. */
  private static int distance(String from, String to) {
    Cancellation.check();
    int[] previous = IntStream.rangeClosed(0, to.length()).toArray();
    for (int i = 0; i < from.length(); i++) {
      int[] current = new int[previous.length];
      current[0] = i + 1;
      for (int j = 0; j < to.length(); j++) {
        int replace = previous[j] + (from.regionMatches(true, i, to, j, 1) ? 0 : 1);
        current[j + 1] = Math.min(replace, 1 + Math.min(current[j], previous[j + 1]));
      }
      previous = current;
    }
    return previous[to.length()];
  }
}
