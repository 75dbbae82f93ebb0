package org.accrete.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.URLDecoder;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.text.NumberSpellings;

/** Folders such as {@code snapshot=3}, in whose names Spark, pyarrow and DuckDB keep a column. */
final class PartitionFolders {
  /** In {@code columns}, this is followed by the folders' key. */
  static final String PREFIX = "@folder=";

  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private PartitionFolders() {}

  /** The Parquet files below a folder that has no others but its writer's. Otherwise the path. */
  static List<Path> expand(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> below = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> files = new ArrayList<>();
      for (Iterator<Path> entries = below.iterator(); entries.hasNext(); ) {
        Path entry = entries.next();
        String name = path.relativize(entry).toString();
        if (Files.isDirectory(entry) || name.matches("(?s)(.*/)?[._][^/]*")) {
          continue;
        } else if (!name.matches("([^/=]++=[^/]*+/)*+[^/]*\\.parquet")) {
          return List.of(path);
        }
        files.add(entry);
      }
      return files.isEmpty() ? List.of(path) : files.stream().sorted().toList();
    } catch (IOException e) {
      throw FileErrors.unreadable(path, e);
    } catch (UncheckedIOException e) {
      throw FileErrors.unreadable(path, Objects.requireNonNull(e.getCause()));
    }
  }

  /** The values in the names of a file's folders, by key. The innermost of equal keys counts. */
  static Map<String, String> of(Path file) {
    Map<String, String> values = new LinkedHashMap<>();
    for (int step = 0; step < file.getNameCount() - 1; step++) {
      String[] parts = file.getName(step).toString().split("=", 2);
      if (parts.length == 2) {
        values.put(parts[0], parts[1]);
      }
    }
    return values;
  }

  /**
   * The directive, with each column that only the file's folders have taken from them. An exact
   * name comes before one that is spelt otherwise, wherever each of them is.
   */
  static FileDirective resolve(FileDirective directive, Path file) {
    ColumnNames keys = new ColumnNames(file, List.copyOf(of(file).keySet()));
    List<String> wanted = directive.wantedColumns();
    if (wanted.stream()
            .allMatch(name -> ColumnNames.isPosition(name) || keys.search(name).isEmpty())
        || FileFormat.ofInput(file, directive) != FileFormat.PARQUET) {
      return directive;
    }
    List<String> own = FileFormat.PARQUET.columnNames(file, directive).names();
    ColumnNames all =
        new ColumnNames(
            file, Stream.concat(own.stream(), keys.names().stream()).distinct().toList());
    List<String> sources = new ArrayList<>();
    for (String name : wanted) {
      sources.add(
          all.search(name).stream()
              .mapToObj(all.names()::get)
              .filter(found -> !own.contains(found) && !ColumnNames.isPosition(name))
              .map(key -> PREFIX + key)
              .findFirst()
              .orElse(name));
    }
    ColumnNames.requireDistinct(file, wanted, sources);
    Map<String, String> options = new HashMap<>(directive.options());
    options.put("columns", String.join(":", sources));
    return new FileDirective(directive.schema(), options);
  }

  /** The value of a key as text, unless it is null. */
  static Optional<String> text(Path file, String key) {
    try {
      return Optional.ofNullable(of(file).get(key))
          .filter(escaped -> !escaped.equals(NULL))
          .map(escaped -> URLDecoder.decode(escaped.replace("+", "%2B"), UTF_8));
    } catch (IllegalArgumentException e) {
      throw badValue(file, key, e);
    }
  }

  /** The value of a key, as a {@link Number} or a string. Empty if the file's rows are skipped. */
  static Optional<Object> value(Path file, String key, DeclaredColumn column) {
    Optional<String> given =
        text(file, key)
            .filter(text -> column.type() == Type.SYMBOL || !NumberSpellings.isMissing(text));
    if (given.isEmpty() && column.nan().equals(DeclaredColumn.SKIP)) {
      return Optional.empty();
    }
    String text =
        given
            .or(column::nan)
            .orElseThrow(() ->
                new InputError(
                    file.toString(), "its folders give no value of " + key, FileErrors.NAN_REMEDY));
    try {
      return Optional.of(
          switch (column.type()) {
            case SYMBOL -> text;
            case NUMBER -> (Object) NumberSpellings.parse(column, text);
            case FLOAT -> (Object) Double.longBitsToDouble(NumberSpellings.parse(column, text));
            case UNSIGNED -> BigInteger.valueOf(NumberSpellings.parse(column, text));
          });
    } catch (NumberFormatException e) {
      throw badValue(file, key, e);
    }
  }

  private static InputError badValue(Path file, String key, IllegalArgumentException cause) {
    return new InputError(
        file.toString(),
        "in its folder for " + key + ", " + cause.getMessage(),
        "Correct the column's type.");
  }
}
