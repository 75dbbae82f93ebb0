package org.accrete.formats.text;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileTable;

/** Works out a text file's layout from its first lines, for a user to check and then declare. */
public final class TextInspection {
  private static final List<String> DELIMITERS = List.of("\t", ";", ",", "|", "");

  private TextInspection() {}

  /**
   * The header's names but for pandas's unnamed index, or an empty name for each field of the first
   * row.
   */
  public static List<String> columnNames(Path path, TextDialect dialect) {
    List<String> first =
        TextSample.of(TextFile.of(path), dialect, HeaderSearch.MOST_TITLES + 1)
            .belowTitles()
            .stream()
            .findFirst()
            .orElse(List.of());
    List<String> filled = first.reversed().stream().dropWhile(String::isEmpty).toList().reversed();
    return dialect.header() == TextDialect.Header.NONE
        ? Collections.nCopies(filled.size(), "")
        : filled.stream().dropWhile(name -> name.isEmpty() && dialect.alwaysHasNames()).toList();
  }

  public static FileTable table(Path path) {
    TextFile file = TextFile.of(path);
    TextSample sample =
        DELIMITERS.stream()
            .flatMap(delimiter -> sampleIfRegular(file, dialect(delimiter)).stream())
            .findFirst()
            .orElseGet(() -> TextSample.withoutTrailingComments(file, dialect("\t")));
    List<List<String>> lines =
        sample.belowTitles().stream().filter(line -> line.size() == sample.width()).toList();
    if (lines.isEmpty()) {
      throw new InputError(
          path.toString(), "it has no rows to inspect", "Inspect a file that has some.");
    }
    boolean hasHeader =
        lines.getFirst().stream().noneMatch(HeaderChecks::isNumeric)
            && lines.stream().flatMap(List::stream).anyMatch(HeaderChecks::isNumeric);
    List<List<String>> rows = lines.subList(hasHeader ? 1 : 0, lines.size());
    List<List<String>> headers = hasHeader ? lines.subList(0, 1) : sample.commentedHeaders();
    Optional<List<String>> names = headers.stream().findFirst().filter(_ -> headers.size() == 1);
    List<String> remarks = new ArrayList<>();
    if (!hasHeader && !headers.isEmpty()) {
      remarks.add(
          names.isPresent()
              ? "The names come from a comment. Check that it is the header."
              : "Several comments could be the header, so the columns are numbered.");
    }
    List<FileTable.Column> columns = new ArrayList<>();
    Map<String, String> options = options(sample.dialect(), names.isPresent());
    if (!sample.comments().isEmpty() || sample.hasTrailingComments()) {
      options.put("comment", "#");
    }
    for (int field = 0; field < sample.width(); field++) {
      int position = field;
      List<String> values = rows.stream().map(row -> row.get(position)).toList();
      String name = names.map(all -> all.get(position)).orElse("");
      Type type = typeOf(values);
      boolean isFound =
          name.matches("[\\p{L}_][^:,\"\\\\]*")
              && Collections.frequency(names.orElseThrow(), name) == 1;
      if (!name.isEmpty() || !values.stream().allMatch(String::isEmpty)) {
        columns.add(
            new FileTable.Column(
                name.isEmpty() ? "column" + field : name,
                isFound ? name : Integer.toString(field),
                type,
                values.stream().allMatch(value -> value.matches("(?i)true|false"))));
        if (type != Type.SYMBOL && values.stream().anyMatch(NumberSpellings::isMissing)) {
          remarks.add(columns.getLast().name() + " has missing values. " + FileErrors.NAN_REMEDY);
        }
      }
    }
    if (sample.hasTrailingComments()
        && !sample.dialect().delimiter().isEmpty()
        && typeOf(rows.stream().map(List::getLast).toList()) == Type.SYMBOL) {
      remarks.add("A # within the last field begins no comment, since that field is a symbol.");
    }
    return new FileTable("", columns, options, remarks);
  }

  /** The same for a file of consistent-trees, which has a count of trees above its rows. */
  public static Optional<FileTable> trees(Path path) {
    TextSample sample =
        TextSample.of(TextFile.of(path), TextDialect.haloFinder(), Integer.MAX_VALUE);
    List<String> names =
        sample.comments().stream().map(CommentedHeader::names).findFirst().orElse(List.of());
    if (!names.containsAll(List.of("scale", "desc_id"))) {
      return Optional.empty();
    }
    FileDirective none = new FileDirective(RelationSchema.ofNumbers(""), Map.of());
    List<String> exact = TextHeader.read(TextFile.of(path), none, sample.dialect()).names();
    List<List<String>> rows =
        sample.lines().stream().filter(line -> line.size() == exact.size()).toList();
    List<FileTable.Column> columns =
        IntStream.range(0, exact.size())
            .mapToObj(field ->
                new FileTable.Column(
                    exact.get(field),
                    Integer.toString(field),
                    typeOf(rows.stream().map(row -> row.get(field)).toList())))
            .toList();
    return Optional.of(new FileTable("", columns, Map.of("format", "consistent-trees"), List.of()));
  }

  private static Map<String, String> options(TextDialect dialect, boolean hasNames) {
    Map<String, String> options = new LinkedHashMap<>();
    if (hasNames) {
      options.put("format", "csv");
    }
    if (hasNames != dialect.quoted()) {
      options.put("rfc4180", Boolean.toString(dialect.quoted()));
    }
    if (!dialect.delimiter().equals(hasNames || dialect.quoted() ? "," : "\t")) {
      options.put("delimiter", dialect.delimiter().isEmpty() ? "whitespace" : dialect.delimiter());
    }
    return options;
  }

  /** A whole number that is written as a float is taken for a quantity. */
  private static Type typeOf(List<String> values) {
    List<String> present =
        values.stream().filter(value -> !NumberSpellings.isMissing(value)).toList();
    boolean hasPoint =
        present.stream().anyMatch(value -> HeaderChecks.isNumeric(value) && value.contains("."));
    return Stream.of(Type.NUMBER, Type.UNSIGNED, Type.FLOAT)
        .filter(type -> (type == Type.FLOAT || !hasPoint) && holds(type, present))
        .findFirst()
        .orElse(Type.SYMBOL);
  }

  private static boolean holds(Type type, List<String> values) {
    try {
      values.forEach(value -> NumberSpellings.parse(type, value));
      return true;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private static TextDialect dialect(String delimiter) {
    return new TextDialect(delimiter, "#", false, !delimiter.equals("\t"), TextDialect.Header.NONE);
  }

  /**
   * A # is taken for data if the rows are regular only so, unless the delimiter occurs nowhere but
   * after one. Quotes that are sound under one delimiter are out of place under another.
   */
  private static Optional<TextSample> sampleIfRegular(TextFile file, TextDialect dialect) {
    try {
      TextSample cut = TextSample.withoutTrailingComments(file, dialect);
      boolean mayBeData =
          !cut.isRegular() && cut.lines().stream().skip(1).anyMatch(line -> line.size() > 1);
      return Optional.of(mayBeData ? TextSample.of(file, dialect, Integer.MAX_VALUE) : cut)
          .filter(TextSample::isRegular);
    } catch (InputError _) {
      return Optional.empty();
    }
  }
}
