package org.accrete.formats.text;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;

/**
 * Which field of a file's rows holds each column of a relation.
 *
 * @param width how many fields a row has at least
 * @param exact whether more fields than that are an error
 */
record FieldMapping(FileDirective directive, List<Integer> fieldOf, int width, boolean exact) {
  private static final List<List<String>> CONSISTENT_TREES_NAMES =
      List.of(
          List.of("halo", "id"),
          List.of("descendant", "desc_id"),
          List.of("host", "upid"),
          List.of("mass", "mvir", "Mvir"),
          List.of("snapshot", "Snap_num", "Snap_idx"));

  static FieldMapping of(
      Path file, FileDirective directive, TextDialect dialect, List<String> names) {
    RelationSchema schema = directive.schema();
    boolean byName =
        dialect.header() == TextDialect.Header.NAMES
            || dialect.header() == TextDialect.Header.CONSISTENT_TREES;
    if (!byName && directive.option("columns").isEmpty()) {
      List<Integer> inOrder = IntStream.range(0, schema.arity()).boxed().toList();
      return new FieldMapping(directive, inOrder, schema.arity(), true);
    }
    List<List<String>> synonyms =
        dialect.header() == TextDialect.Header.CONSISTENT_TREES
            ? CONSISTENT_TREES_NAMES
            : List.of();
    List<String> wanted = directive.wantedColumns();
    if (dialect.header() == TextDialect.Header.NONE
        && !wanted.stream().allMatch(ColumnNames::isPosition)) {
      throw directive.error(
          "columns are chosen by name, but no header is expected",
          "Add headers=true, or give positions counted from 0, as in columns=\"2:0\".");
    }
    List<Integer> fieldOf =
        wanted.stream().map(new ColumnNames(file, names, synonyms)::findOrCount).toList();
    int width = fieldOf.stream().mapToInt(field -> field + 1).max().orElse(0);
    // A row that disagrees with its header has been cut short, or has its fields out of place.
    return new FieldMapping(
        directive, fieldOf, byName ? Math.max(width, names.size()) : width, byName);
  }

  RelationSchema schema() {
    return directive.schema();
  }

  /** Whether a row is just the relation's columns, in order. */
  boolean isWholeRow() {
    return width == fieldOf.size() && IntStream.range(0, width).allMatch(i -> fieldOf.get(i) == i);
  }
}
