package org.accrete.formats.text;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileTable;

/** Works out a text file's layout from its first lines, for a user to check and then declare. */
public final class TextInspection {
  private static final List<String> DELIMITERS = List.of(";", ",", "|", "");

  private TextInspection() {}

  public static FileTable table(Path path) {
    TextFile file = TextFile.of(path);
    TextDialect tabs = withQuotesIfSound(file, dialect("\t", true));
    TextSample sample =
        Stream.concat(
                Stream.of(tabs), DELIMITERS.stream().map(delimiter -> dialect(delimiter, true)))
            .flatMap(dialect -> sampleIfRegular(file, dialect).stream())
            .sorted(Comparator.comparing(TextSample::hasShortTitles))
            .findFirst()
            .orElseGet(() -> TextSample.withoutTrailingComments(file, tabs));
    if (sample.lines().isEmpty()) {
      throw new InputError(
          path.toString(), "it has no rows to inspect", "Inspect a file that has some.");
    }
    HeaderGuess header = HeaderGuess.of(sample);
    List<String> remarks = new ArrayList<>(header.remark().stream().toList());
    List<FileTable.Column> columns = columns(sample, header, remarks);
    Optional<String> comment = commentMark(sample, header, remarks);
    if (sample.hasQuotes() && sample.dialect().equals(tabs)) {
      remarks.add(
          tabs.quoted()
              ? "Quotes round a field are removed. To keep them, say rfc4180=false."
              : "Some quotes do not enclose a field, so all are kept.");
    }
    return new FileTable("", columns, options(sample, header, columns, comment), remarks);
  }

  private static List<FileTable.Column> columns(
      TextSample sample, HeaderGuess header, List<String> remarks) {
    Optional<List<String>> names = header.names();
    List<FileTable.Column> columns = new ArrayList<>();
    for (int field = 0; field < sample.width(); field++) {
      int position = field;
      List<String> values = HeaderGuess.column(header.rows(), field);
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
        } else if (type == Type.SYMBOL
            && values.stream().allMatch(value -> value.matches("-?\\d*"))) {
          remarks.add(
              columns.getLast().name()
                  + " has integers that no one type holds. For ids beside -1, declare it number and"
                  + " say unsigned=\"wrap\".");
        }
      }
    }
    return columns;
  }

  /**
   * The option {@code comment}, where it is needed. Without it, a reader refuses any line that may
   * be a comment or a row, also beyond the sample.
   */
  private static Optional<String> commentMark(
      TextSample sample, HeaderGuess header, List<String> remarks) {
    List<Type> types =
        IntStream.range(0, sample.width())
            .mapToObj(field -> typeOf(HeaderGuess.column(header.rows(), field)))
            .toList();
    int aboveRows =
        header
            .names()
            .map(names ->
                header.isComment()
                    ? sample.comments().stream()
                            .map(CommentedHeader::names)
                            .toList()
                            .lastIndexOf(names)
                        + 1
                    : sample.comments().size())
            .orElse(0);
    List<List<String>> doubtful =
        sample.marked().stream()
            .skip(aboveRows)
            .filter(line -> line.size() == types.size())
            .filter(line ->
                IntStream.range(0, types.size())
                    .allMatch(at ->
                        types.get(at) == Type.SYMBOL || HeaderChecks.mayBeNumeric(line.get(at))))
            .toList();
    boolean endsWithSymbol = types.getLast() == Type.SYMBOL;
    if (sample.hasTrailingComments()) {
      remarks.add(
          endsWithSymbol && !sample.dialect().delimiter().isEmpty()
              ? "A # within the last field begins no comment, since that field is a symbol."
              : "A # after the last field begins a comment.");
    }
    if (doubtful.isEmpty()) {
      return Optional.of("#").filter(_ -> sample.hasTrailingComments() && endsWithSymbol);
    }
    remarks.add(
        "Some lines begin with #, and may be rows. comment=\"\" reads them, and comment=\"#\" skips"
            + " them.");
    boolean hasComments =
        doubtful.size() < sample.marked().size()
            || doubtful.stream().anyMatch(line -> line.getFirst().startsWith("# "));
    return Optional.of("").filter(_ -> !hasComments);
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

  private static Map<String, String> options(
      TextSample sample,
      HeaderGuess header,
      List<FileTable.Column> columns,
      Optional<String> comment) {
    boolean hasNames = header.names().isPresent();
    boolean hasComments = !sample.marked().isEmpty() || sample.hasTrailingComments();
    boolean isCsv = hasNames || (hasComments && comment.isEmpty());
    boolean usesNames =
        columns.stream().anyMatch(column -> !ColumnNames.isPosition(column.source()));
    boolean quoted =
        sample.dialect().quoted()
            && (isCsv || sample.hasQuotes() || !sample.dialect().delimiter().equals("\t"));
    Map<String, String> options = new LinkedHashMap<>();
    if (isCsv) {
      options.put("format", "csv");
    }
    if (isCsv && !usesNames) {
      options.put("headers", hasNames && !header.isComment() ? "true" : "false");
    }
    if (isCsv != quoted) {
      options.put("rfc4180", Boolean.toString(quoted));
    }
    String delimiter = sample.dialect().delimiter();
    if (!delimiter.equals(isCsv || quoted ? "," : "\t")) {
      options.put("delimiter", delimiter.isEmpty() ? "whitespace" : delimiter);
    }
    comment.ifPresent(mark -> options.put("comment", mark));
    return options;
  }

  /** A whole number that is written as a float is taken for a quantity. */
  public static Type typeOf(List<String> values) {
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
      values.forEach(value -> NumberSpellings.parse(DeclaredColumn.strict(type), value));
      return true;
    } catch (NumberFormatException _) {
      return false;
    }
  }

  private static TextDialect dialect(String delimiter, boolean quoted) {
    return new TextDialect(delimiter, "#", false, quoted, TextDialect.Header.NONE);
  }

  /**
   * R and pandas quote fields between tabs. In Soufflé's files, a quote is a part of its symbol.
   */
  private static TextDialect withQuotesIfSound(TextFile file, TextDialect quoted) {
    try {
      return TextSample.withoutTrailingComments(file, quoted).dialect();
    } catch (InputError _) {
      return dialect(quoted.delimiter(), false);
    }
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
