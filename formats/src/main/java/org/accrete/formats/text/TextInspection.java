package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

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
  private static final int SAMPLED_BYTES = 1 << 20;
  private static final List<String> DELIMITERS = List.of("\t", ";", ",", "|", "");

  /** The first lines, cut at one delimiter. */
  private record Sample(
      TextDialect dialect, List<List<String>> comments, List<List<String>> lines) {
    /** Titles come first, so the last line is a row. */
    int width() {
      return lines.isEmpty() ? 0 : lines.getLast().size();
    }

    List<List<String>> belowTitles() {
      return lines.stream()
          .dropWhile(line -> width() > 1 && HeaderSearch.mayBeTitle(line))
          .toList();
    }

    boolean isRegular() {
      return width() > 1 && belowTitles().stream().allMatch(line -> line.size() == width());
    }
  }

  private TextInspection() {}

  /**
   * The header's names but for pandas's unnamed index, or an empty name for each field of the first
   * row.
   */
  public static List<String> columnNames(Path path, TextDialect dialect) {
    List<String> first =
        sample(TextFile.of(path), dialect, HeaderSearch.MOST_TITLES + 1).belowTitles().stream()
            .findFirst()
            .orElse(List.of());
    List<String> filled = first.reversed().stream().dropWhile(String::isEmpty).toList().reversed();
    return dialect.header() == TextDialect.Header.NONE
        ? Collections.nCopies(filled.size(), "")
        : filled.stream().dropWhile(name -> name.isEmpty() && dialect.alwaysHasNames()).toList();
  }

  public static FileTable table(Path path) {
    TextFile file = TextFile.of(path);
    Sample sample =
        DELIMITERS.stream()
            .flatMap(delimiter -> sampleIfSound(file, delimiter).stream())
            .filter(Sample::isRegular)
            .findFirst()
            .orElseGet(() -> sample(file, dialect("\t")));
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
    Optional<List<String>> names =
        hasHeader
            ? Optional.of(lines.getFirst())
            : sample.comments().reversed().stream()
                .filter(comment ->
                    comment.size() == sample.width()
                        && comment.stream().noneMatch(HeaderChecks::isNumeric))
                .findFirst();
    List<FileTable.Column> columns = new ArrayList<>();
    Map<String, String> options = options(sample.dialect(), names.isPresent());
    if (!sample.comments().isEmpty()) {
      options.put("comment", "#");
    }
    List<String> incomplete = new ArrayList<>();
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
                type));
        if (type != Type.SYMBOL && values.stream().anyMatch(NumberSpellings::isMissing)) {
          incomplete.add(
              columns.getLast().name() + " has missing values. " + FileErrors.NAN_REMEDY);
        }
      }
    }
    return new FileTable("", columns, options, incomplete);
  }

  /** The same for a file of consistent-trees, which has a count of trees above its rows. */
  public static Optional<FileTable> trees(Path path) {
    Sample sample = sample(TextFile.of(path), TextDialect.haloFinder());
    List<String> names = sample.comments().stream().findFirst().orElse(List.of());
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

  /** Quotes that are sound under one delimiter are out of place under another. */
  private static Optional<Sample> sampleIfSound(TextFile file, String delimiter) {
    try {
      return Optional.of(sample(file, dialect(delimiter)));
    } catch (InputError _) {
      return Optional.empty();
    }
  }

  private static Sample sample(TextFile file, TextDialect dialect) {
    return sample(file, dialect, Integer.MAX_VALUE);
  }

  private static Sample sample(TextFile file, TextDialect dialect, int mostLines) {
    return file.read(
        file.firstLineOffset(),
        lines -> {
          Sample sample = new Sample(dialect, new ArrayList<>(), new ArrayList<>());
          FieldTokenizer fields = new FieldTokenizer(dialect);
          while (sample.lines().size() < mostLines
              && lines.offset() < SAMPLED_BYTES
              && lines.hasNext()) {
            int next = lines.tokenizeInto(fields);
            if (fields.count() > 0 && !fields.isIndentedComment()) {
              if (!fields.blankFrom(0)) {
                sample.lines().add(fields.strings());
              }
            } else if (sample.lines().isEmpty()) {
              sample
                  .comments()
                  .add(
                      HeaderSearch.namesIn(
                          new String(lines.text, lines.position, next - lines.position, UTF_8),
                          dialect));
            }
            lines.position = next;
          }
          return sample;
        });
  }
}
