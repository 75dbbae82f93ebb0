package org.accrete.formats.text;

import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.core.columns.Type;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;

/**
 * Checks the lines before the rows when columns are found by position. Nothing else would notice
 * that a row was taken for the header, or that the header has another order.
 */
record HeaderChecks(FileDirective directive, TextDialect dialect) {
  static final String HEADER_OR_ROW =
      "If it is a row, say headers=false. If it is the header, say headers=\"skip\".";

  private static final Pattern NUMBER =
      Pattern.compile("(?i)[-+]?(\\.?\\d[-+.\\da-fpx]*|nan|inf|infinity)");

  /** A number or a unit after a name, as in {@code id(1)} and {@code mass [Msun]}. */
  private static final Pattern ANNOTATION = Pattern.compile("(?<=\\w) ?[(\\[][^()\\[\\]]*[)\\]]");

  /** What introduces the names in a comment, as in {@code # Columns: id mass}. */
  private static final Pattern LABEL = Pattern.compile("^\\W*\\w+:\\s");

  /** Whether a field could stand in a numeric column, if only as a mark for a missing value. */
  static boolean mayBeNumeric(String field) {
    return NUMBER.matcher(field).matches()
        || NumberSpellings.isMissing(field)
        || NumberSpellings.isBoolean(field);
  }

  /** The same without the letters T and F, which are as often names. */
  static boolean isValue(String field) {
    return mayBeNumeric(field) && !field.matches("[A-Za-z]");
  }

  static boolean isNumeric(String field) {
    return NUMBER.matcher(field).matches();
  }

  /** The text of a comment, without a label before its names or the units after them. */
  static String bareNames(String comment) {
    return withoutAnnotations(LABEL.matcher(comment).replaceFirst(""));
  }

  /** Whether the first line with fields is the header, whatever it holds. */
  boolean mustSkip() {
    return directive.option("headers").orElse("").equals(TextDialect.SKIP);
  }

  void checkHeader(List<String> names, boolean isFirstLine) {
    if (mustSkip()) {
      return;
    }
    if (mayBeRow(names, isFirstLine)) {
      throw new BadFieldException(
          0,
          "this may be the header or a row, since it "
              + (isFirstLine ? "holds numbers" : "follows a comment or a blank line"),
          HEADER_OR_ROW);
    }
    List<String> bare =
        names.stream()
            .map(name -> withoutAnnotations(name).replaceAll("^[#%\" ]+|\"$", ""))
            .toList();
    boolean markIsField = names.size() > directive.schema().arity() && bare.getFirst().isEmpty();
    checkOrder(markIsField && !names.getFirst().isEmpty() ? bare.subList(1, bare.size()) : bare);
    ColumnLegend legend = new ColumnLegend(directive, dialect);
    legend.add(String.join(dialect.delimiter().isEmpty() ? " " : dialect.delimiter(), names));
    legend.end();
  }

  private static String withoutAnnotations(String names) {
    return ANNOTATION.matcher(names).replaceAll("");
  }

  private void checkOrder(List<String> names) {
    if (dialect.alwaysHasNames() || directive.option("columns").isPresent()) {
      return;
    }
    List<String> columns = directive.schema().columns();
    boolean differInSpelling = declared().stream().distinct().count() == columns.size();
    List<String> wanted = differInSpelling ? declared() : columns;
    List<String> found = differInSpelling ? plain(names) : names;
    for (int column = 0; column < wanted.size(); column++) {
      int field = found.indexOf(wanted.get(column));
      if (field >= 0 && !(column < found.size() && found.get(column).equals(wanted.get(column)))) {
        throw new BadFieldException(
            field,
            "the header has another order: %s is field %d here, but column %d of %s"
                .formatted(
                    columns.get(column), field + 1, column + 1, directive.schema().relation()),
            "Say which field each column takes: by position, as in columns=\"1:0\", or by name,"
                + " with headers=true, columns=\"%s\".".formatted(String.join(":", columns)));
      }
    }
  }

  /** Any name is a symbol, so symbols alone are in doubt only after other lines. */
  boolean mayBeRow(List<String> line, boolean isFirstLine) {
    if (isFirstLine && directive.option("headers").isPresent() && countsFromZero(line)) {
      return false;
    }
    boolean hasOnlySymbols = directive.schema().types().stream().allMatch(Type.SYMBOL::equals);
    return holdsValues(line) || (hasOnlySymbols && !isFirstLine && !doubtfulFields(line).isEmpty());
  }

  /** Whether the line has numbers, booleans or marks for missing values where a row would. */
  boolean holdsValues(List<String> line) {
    List<String> values = doubtfulFields(line);
    List<String> numeric =
        IntStream.range(0, values.size())
            .filter(column -> directive.schema().types().get(column) != Type.SYMBOL)
            .mapToObj(values::get)
            .toList();
    boolean isOnlyPandasIndex = numeric.equals(List.of("")) && line.lastIndexOf("") == 0;
    return (numeric.isEmpty() || isOnlyPandasIndex)
        ? !values.isEmpty() && line.stream().anyMatch(field -> !field.isEmpty() && isValue(field))
        : numeric.stream().allMatch(HeaderChecks::mayBeNumeric)
            && (numeric.stream().anyMatch(HeaderChecks::isValue)
                || !directive.schema().types().contains(Type.FLOAT));
  }

  /** The fields that are chosen by position, unless they are just the declared names. */
  private List<String> doubtfulFields(List<String> line) {
    List<Integer> fieldOf = FieldMapping.positions(directive, dialect).orElse(List.of());
    if (fieldOf.isEmpty() || Collections.max(fieldOf) >= line.size()) {
      return List.of();
    }
    List<String> values = fieldOf.stream().map(line::get).toList();
    return plain(values).equals(declared()) ? List.of() : values;
  }

  /** That is how pandas heads columns that have no names. Its index has an empty one. */
  static boolean countsFromZero(List<String> names) {
    List<String> given = names.stream().dropWhile(String::isEmpty).toList();
    return given.equals(IntStream.range(0, given.size()).mapToObj(Integer::toString).toList());
  }

  private List<String> declared() {
    return plain(directive.schema().columns());
  }

  private static List<String> plain(List<String> names) {
    return names.stream().map(ColumnNames::plain).toList();
  }
}
