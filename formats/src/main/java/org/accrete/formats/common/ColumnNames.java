package org.accrete.formats.common;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.accrete.core.rows.InputError;

/**
 * The names that a file gives its columns.
 *
 * @param synonyms groups of names, any of which finds the others
 */
public record ColumnNames(Path file, List<String> names, List<List<String>> synonyms) {
  private static final int MOST_LISTED = 60;

  public ColumnNames(Path file, List<String> names) {
    this(file, names, List.of());
  }

  /**
   * The position of a column. Tools disagree on spelling, so failing an exact match, the only name
   * that differs just in case and underscores will do: {@code halo_id} finds {@code haloId}.
   */
  public int find(String wanted) {
    return search(wanted).orElseThrow(() -> missing(wanted));
  }

  /** As {@link #find}, but empty if no one column has the name. */
  public OptionalInt search(String wanted) {
    if (names.indexOf(wanted) != names.lastIndexOf(wanted)) {
      throw missing(wanted);
    }
    if (names.contains(wanted)) {
      return OptionalInt.of(names.indexOf(wanted));
    }
    int[] alike = alike(wanted);
    if (alike.length == 1) {
      return OptionalInt.of(alike[0]);
    }
    for (List<String> group : synonyms) {
      Optional<String> present = group.stream().filter(names::contains).findFirst();
      if (present.isPresent()
          && group.stream().map(ColumnNames::plain).anyMatch(plain(wanted)::equals)) {
        return OptionalInt.of(names.indexOf(present.get()));
      }
    }
    return OptionalInt.empty();
  }

  private int[] alike(String wanted) {
    return IntStream.range(0, names.size())
        .filter(position -> plain(names.get(position)).equals(plain(wanted)))
        .toArray();
  }

  private InputError missing(String wanted) {
    return new InputError(
        file.toString(),
        (alike(wanted).length == 0 ? "no column is named " : "several columns are named like ")
            + wanted,
        "Name the declaration's columns after the file's, or choose with columns=\"a:b\". It has: "
            + String.join(", ", names.stream().limit(MOST_LISTED).map(FileErrors::excerpt).toList())
            + (names.size() > MOST_LISTED ? ", and more." : "."));
  }

  /** As {@link #find}, but a number is taken for a position, counted from 0 as in Soufflé. */
  public int findOrCount(String wanted) {
    return isPosition(wanted) ? Integer.parseInt(wanted) : find(wanted);
  }

  public static boolean isPosition(String wanted) {
    return wanted.matches("\\d{1,5}");
  }

  private static String plain(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }
}
