package org.accrete.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/** Folders such as {@code snapshot=3}, in whose names Spark, pyarrow and DuckDB keep a column. */
final class PartitionFolders {
  /** In {@code columns}, this is followed by the folders' key. */
  static final String PREFIX = "@folder=";

  private static final String NULL = "__HIVE_DEFAULT_PARTITION__";

  private PartitionFolders() {}

  /** The Parquet files below a folder that has no others but its writer's. Otherwise the path. */
  static List<Path> expand(Path path) {
    if (!Files.isDirectory(path, NOFOLLOW_LINKS)) {
      return List.of(path);
    }
    try (Stream<Path> below = Files.walk(path)) {
      List<Path> files =
          below
              .filter(each -> !Files.isDirectory(each, NOFOLLOW_LINKS))
              .filter(each -> !path.relativize(each).toString().matches("(?s)(.*/)?[._][^/]*"))
              .sorted()
              .toList();
      boolean isDataSet =
          !files.isEmpty()
              && files.stream()
                  .allMatch(each ->
                      path.relativize(each)
                          .toString()
                          .matches("([^/=]++=[^/]*+/)*+[^/]*\\.parquet"));
      return isDataSet ? files : List.of(path);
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

  /** The directive, with each column that only the file's folders have taken from them. */
  static FileDirective resolve(FileDirective directive, Path file) {
    ColumnNames keys = new ColumnNames(file, List.copyOf(of(file).keySet()));
    List<String> wanted = directive.wantedColumns();
    if (wanted.stream().allMatch(name -> keys.search(name).isEmpty())) {
      return directive;
    }
    FileFormat format = FileFormat.ofInput(file, directive);
    if (format != FileFormat.PARQUET) {
      return directive;
    }
    ColumnNames own = new ColumnNames(file, format.columnNames(file, directive));
    Map<String, String> options = new HashMap<>(directive.options());
    options.put(
        "columns",
        wanted.stream()
            .map(name ->
                own.search(name).isEmpty() && keys.search(name).isPresent()
                    ? PREFIX + keys.names().get(keys.find(name))
                    : name)
            .collect(Collectors.joining(":")));
    return new FileDirective(directive.schema(), options);
  }

  /** The value of a key, as a {@link Number} or a string. */
  static Object value(Path file, String key, Type type) {
    String escaped = of(file).getOrDefault(key, NULL);
    if (escaped.equals(NULL)) {
      throw new InputError(
          file.toString(),
          "its folders give no value of " + key,
          "Write it with one, or leave it out of the pattern.");
    }
    try {
      String text = URLDecoder.decode(escaped.replace("+", "%2B"), UTF_8);
      if (type != Type.SYMBOL && text.matches("(?i)true|false")) {
        return Boolean.parseBoolean(text) ? 1L : 0L;
      }
      return switch (type) {
        case SYMBOL -> text;
        case NUMBER -> (Object) Values.parseNumeric(type, text);
        case FLOAT -> (Object) Double.longBitsToDouble(Values.parseNumeric(type, text));
        case UNSIGNED -> BigInteger.valueOf(Values.parseNumeric(type, text));
      };
    } catch (IllegalArgumentException e) {
      throw new InputError(
          file.toString(),
          "in its folder for " + key + ", " + e.getMessage(),
          "Correct the column's type.");
    }
  }
}
