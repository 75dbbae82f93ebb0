package org.accrete.formats.common;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.accrete.core.rows.InputError;

/**
 * The names that a file gives its columns.
 *
 * @param synonyms the names that a plain name stands for, of which the first that is there counts
 */
public record ColumnNames(Path file, List<String> names, Map<String, List<String>> synonyms) {
  private static final int MOST_LISTED = 60;

  public ColumnNames(Path file, List<String> names) {
    this(file, names, Map.of());
  }

  /**
   * The position of a column. Tools disagree on spelling, so failing an exact match, the only name
   * that differs just in case and underscores will do: {@code halo_id} finds {@code haloId}.
   */
  public int find(String wanted) {
    return search(wanted).orElseThrow(() -> missing(wanted));
  }

  /** As {@link #find}, but empty if no column has the name. */
  public OptionalInt search(String wanted) {
    if (names.indexOf(wanted) != names.lastIndexOf(wanted)) {
      throw missing(wanted);
    }
    if (names.contains(wanted)) {
      return OptionalInt.of(names.indexOf(wanted));
    }
    int[] alike = alike(wanted);
    if (alike.length > 1) {
      throw missing(wanted);
    }
    return alike.length == 1
        ? OptionalInt.of(alike[0])
        : synonyms.getOrDefault(plain(wanted), List.of()).stream()
            .filter(names::contains)
            .mapToInt(this::find)
            .findFirst();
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
  public List<Integer> findOrCount(List<String> wanted) {
    List<Integer> found =
        wanted.stream()
            .map(name -> isPosition(name) ? Integer.parseInt(name) : find(name))
            .toList();
    requireDistinct(file, wanted, found);
    return found;
  }

  /** Whoever asks for both {@code z} and {@code Z} means two columns, so they must not find one. */
  public static void requireDistinct(Path file, List<String> wanted, List<?> found) {
    Map<List<?>, String> spellings = new HashMap<>();
    for (int column = 0; column < wanted.size(); column++) {
      String name = wanted.get(column);
      String other = spellings.put(List.of(plain(name), found.get(column)), name);
      if (other != null && !other.equals(name)) {
        throw new InputError(
            file.toString(),
            "one column would be read as both " + other + " and " + name,
            "Leave out the one that the file lacks, or choose with columns=\"a:b\".");
      }
    }
  }

  public static boolean isPosition(String wanted) {
    return wanted.matches("\\d{1,5}");
  }

  /** A name without the case and the underscores on which tools disagree. */
  public static String plain(String name) {
    return name.replace("_", "").toLowerCase(Locale.ROOT);
  }
}
