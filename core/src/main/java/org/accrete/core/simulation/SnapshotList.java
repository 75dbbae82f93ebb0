package org.accrete.core.simulation;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.accrete.core.rows.InputError;

/** Some snapshots' numbers, which are written like {@code 0-52,54}. */
public record SnapshotList(List<Range> ranges) {
  public static final SnapshotList ALL = between(0, Integer.MAX_VALUE);

  private static final Pattern RANGE = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?");

  /** Both ends are included. */
  public record Range(int first, int last) {
    public boolean contains(int snapshot) {
      return first <= snapshot && snapshot <= last;
    }

    @Override
    public String toString() {
      return first == last ? Integer.toString(first) : first + "-" + last;
    }
  }

  public static SnapshotList between(int first, int last) {
    return new SnapshotList(List.of(new Range(first, last)));
  }

  /** With as few ranges as possible, in order. */
  public static SnapshotList of(Collection<Integer> snapshots) {
    List<Range> ranges = new ArrayList<>();
    for (int number : new TreeSet<>(snapshots)) {
      boolean follows = !ranges.isEmpty() && ranges.getLast().last() == number - 1;
      ranges.add(new Range(follows ? ranges.removeLast().first() : number, number));
    }
    return new SnapshotList(List.copyOf(ranges));
  }

  public static SnapshotList parse(String text) {
    List<Range> ranges = new ArrayList<>();
    for (String item : text.split(",", -1)) {
      Matcher range = RANGE.matcher(item.strip());
      if (!range.matches()) {
        throw notAList(item);
      }
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (last < first) {
        throw notAList(item);
      }
      ranges.add(new Range(first, last));
    }
    return new SnapshotList(List.copyOf(ranges));
  }

  public boolean contains(int snapshot) {
    return ranges.stream().anyMatch(range -> range.contains(snapshot));
  }

  @Override
  public String toString() {
    return ranges.stream().map(Range::toString).collect(Collectors.joining(","));
  }

  private static InputError notAList(String item) {
    return new InputError(
        "--snapshots",
        "'" + item + "' is neither a number nor FIRST-LAST",
        "Give a list such as 0-52,54.");
  }
}
