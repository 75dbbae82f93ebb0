package org.accrete.formats.text;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A file's fields, as comments may have listed them.
 *
 * @param isCertain whether numbers, a label or the rows' delimiter show that this is no remark
 * @param hasPositions whether each entry stands at its field's position, and not just in order
 */
record FieldList(List<LegendEntry> entries, boolean isCertain, boolean hasPositions) {
  /** A declared column, and the entry that has it. */
  record Misplaced(int column, int field) {}

  /** A remark may mention one column out of place, but seldom two. */
  Optional<Misplaced> misplaced() {
    if (!hasPositions) {
      return outOfOrder();
    }
    List<Misplaced> all =
        IntStream.range(0, entries.size())
            .boxed()
            .flatMap(field ->
                entries.get(field).mentioned().stream()
                    .filter(column -> !mentions(column, column) && !isNamed(field, field))
                    .map(column -> new Misplaced(column, field)))
            .sorted((first, second) -> first.column - second.column)
            .toList();
    boolean areSeveral =
        all.stream().map(Misplaced::column).distinct().count() >= 2
            && all.stream().map(Misplaced::field).distinct().count() >= 2;
    return all.stream()
        .filter(each -> areSeveral || (isCertain && isNamed(each.field, each.column)))
        .findFirst();
  }

  /** Whether it names just the declared columns, in their order. */
  boolean confirms(int columns) {
    return entries.size() == columns
        && IntStream.range(0, columns).allMatch(column -> isNamed(column, column));
  }

  private Optional<Misplaced> outOfOrder() {
    int latest = -1;
    for (int field = 0; field < entries.size(); field++) {
      for (int column : entries.get(field).named()) {
        if (column < latest) {
          return Optional.of(new Misplaced(column, field));
        }
        latest = column;
      }
    }
    return Optional.empty();
  }

  private boolean isNamed(int field, int column) {
    return entries.get(field).named().contains(column);
  }

  private boolean mentions(int field, int column) {
    return field < entries.size() && entries.get(field).mentioned().contains(column);
  }
}
