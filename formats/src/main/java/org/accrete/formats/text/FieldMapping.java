package org.accrete.formats.text;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/**
 * Which field of a file's rows holds each column of a relation.
 *
 * @param maskOf the field that says whether each column's value is masked, or -1
 * @param width how many fields a row has at least
 * @param mostFields how many it may have, not counting blank ones at its end
 * @param names the header's, if rows must agree with it
 */
record FieldMapping(
    FileDirective directive,
    List<Integer> fieldOf,
    List<Integer> maskOf,
    int width,
    int mostFields,
    List<String> names) {
  /** Versions of consistent-trees have these names for one column. */
  private static final List<String> SNAPSHOT = List.of("Snap_num", "Snap_idx");

  private static final Map<String, List<String>> HALO_FINDER_NAMES =
      Map.of(
          "halo",
          List.of("id", "ID"),
          "descendant",
          List.of("desc_id", "DescID"),
          "host",
          List.of("upid", "hostHalo", "PID"),
          "particles",
          List.of("npart", "Np", "num_p"),
          "mass",
          List.of("mvir", "Mvir"),
          "snapshot",
          SNAPSHOT,
          "np",
          List.of("num_p"),
          "nump",
          List.of("Np"),
          "snapnum",
          SNAPSHOT,
          "snapidx",
          SNAPSHOT);

  static FieldMapping of(
      Path file, FileDirective directive, TextDialect dialect, List<String> names) {
    Optional<List<Integer>> positions = positions(directive, dialect);
    if (positions.isEmpty() && dialect.header() == TextDialect.Header.NONE) {
      throw directive.error(
          "columns are chosen by name, but no header is expected",
          "Add headers=true, or give positions counted from 0, as in columns=\"2:0\".");
    }
    if (positions.isEmpty() && names.size() == 1 && directive.schema().arity() > 1) {
      refuseOtherDelimiter(file, names.getFirst());
    }
    List<Integer> fieldOf =
        positions.orElseGet(
            () -> columnNames(file, dialect, names).findOrCount(directive.wantedColumns()));
    List<Integer> maskOf = fieldOf.stream().map(field -> mask(field, fieldOf, names)).toList();
    int width = fieldOf.stream().mapToInt(field -> field + 1).max().orElse(0);
    if (positions.isPresent() && !dialect.alwaysHasNames()) {
      int most = directive.option("columns").isEmpty() ? width : Integer.MAX_VALUE;
      return new FieldMapping(directive, fieldOf, maskOf, width, most, List.of());
    }
    // A row that disagrees with its header has been cut short, or has its fields out of place.
    int most = Math.max(width, names.size());
    boolean endsWithDelimiter = !dialect.alwaysHasNames() && names.getLast().isEmpty();
    return new FieldMapping(
        directive,
        fieldOf,
        maskOf,
        endsWithDelimiter ? Math.max(width, most - 1) : most,
        most,
        names);
  }

  static ColumnNames columnNames(Path file, TextDialect dialect, List<String> names) {
    return new ColumnNames(
        file,
        names,
        dialect.header() == TextDialect.Header.HALO_FINDER ? HALO_FINDER_NAMES : Map.of());
  }

  private static void refuseOtherDelimiter(Path file, String header) {
    Matcher found = Pattern.compile("[;\t,|]").matcher(header);
    if (found.find()) {
      throw new InputError(
          file.toString(),
          "its header is one field: " + FileErrors.excerpt(header),
          "Give the .input delimiter=\"" + FileErrors.excerpt(found.group()) + "\".");
    }
  }

  /** A mask that is read too is left to the rules. */
  private static int mask(int field, List<Integer> fieldOf, List<String> names) {
    int mask =
        field < names.size() ? names.indexOf(names.get(field) + ColumnConversion.MASK_SUFFIX) : -1;
    return fieldOf.contains(mask) ? -1 : mask;
  }

  /** Each column's field, unless that depends on the header's names. */
  static Optional<List<Integer>> positions(FileDirective directive, TextDialect dialect) {
    if (!dialect.alwaysHasNames() && directive.option("columns").isEmpty()) {
      return Optional.of(IntStream.range(0, directive.schema().arity()).boxed().toList());
    }
    List<String> wanted = directive.wantedColumns();
    return wanted.stream().allMatch(ColumnNames::isPosition)
        ? Optional.of(wanted.stream().map(Integer::valueOf).toList())
        : Optional.empty();
  }

  RelationSchema schema() {
    return directive.schema();
  }

  /** Whether these are mostly the header's names, with one that is read in another place. */
  boolean isReorderedIn(List<String> others) {
    return others.size() == names.size()
        && 2 * others.stream().filter(names::contains).count() > names.size()
        && fieldOf.stream()
            .filter(field -> field < names.size())
            .anyMatch(field ->
                others.contains(names.get(field)) && !others.get(field).equals(names.get(field)));
  }

  boolean isSymbol(int field) {
    return IntStream.range(0, fieldOf.size())
        .anyMatch(
            column -> fieldOf.get(column) == field && schema().types().get(column) == Type.SYMBOL);
  }
}
