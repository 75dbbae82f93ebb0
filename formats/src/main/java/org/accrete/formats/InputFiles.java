package org.accrete.formats;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;

/** Finds and opens the files of an {@code .input}. Every failure is an {@link InputError}. */
public final class InputFiles {
  /** Not {@code .csv}: that is what results are called, and one could be taken for an input. */
  private static final List<String> USUAL_ENDINGS =
      List.of(".facts", ".facts.gz", ".parquet", ".hdf5", ".h5");

  private static final List<String> OPTIONS =
      List.of(
          "IO",
          "filename",
          "format",
          "columns",
          "delimiter",
          "headers",
          "comment",
          "rfc4180",
          "group",
          "nan",
          "unsigned",
          "compress",
          "dataset",
          "relation");

  private InputFiles() {}

  /** The relation's rows, or nothing if the folder has no file for it. */
  public static Optional<RowSource> open(
      Path folder, RelationSchema schema, Map<String, String> options) {
    List<Path> files = files(folder, schema, options);
    return files.isEmpty() ? Optional.empty() : Optional.of(open(files, schema, options));
  }

  /** A source for each of a relation's directives, or none if none of them has a file. */
  public static List<RowSource> openAll(
      Path folder, RelationSchema schema, List<Map<String, String>> directives) {
    List<Optional<RowSource>> sources =
        directives.stream().map(options -> open(folder, schema, options)).toList();
    int missing = sources.indexOf(Optional.empty());
    if (missing >= 0 && sources.stream().anyMatch(Optional::isPresent)) {
      throw partlyMissing(folder, schema, directives.get(missing));
    }
    return sources.stream().flatMap(Optional::stream).toList();
  }

  /** For a directive that has no file, where another of the same relation has. */
  public static InputError partlyMissing(
      Path folder, RelationSchema schema, Map<String, String> options) {
    return new InputError(
        folder.resolve(options.getOrDefault("filename", schema.relation() + ".facts")).toString(),
        "no such file, so some of the rows of " + schema.relation() + " would be missing",
        "Correct its name, or remove its .input.");
  }

  /** Reads exactly these files, and no others. Only their headers are read now. */
  public static RowSource open(
      List<Path> files, RelationSchema schema, Map<String, String> options) {
    return open(files, schema, options, new InputVersions(files, FileOpener.ANY_FILE));
  }

  /** The same, for files whose versions have been noted. */
  public static RowSource open(
      List<Path> files,
      RelationSchema schema,
      Map<String, String> options,
      InputVersions versions) {
    long inputBytes = files.stream().mapToLong(file -> versions.of(file).size()).sum();
    return open(files, schema, options, versions, inputBytes);
  }

  /** The same, for some files of an input of {@code inputBytes}, which sets the size of blocks. */
  public static RowSource open(
      List<Path> files,
      RelationSchema schema,
      Map<String, String> options,
      InputVersions versions,
      long inputBytes) {
    return versions.guard(versions.call(() -> cut(files, schema, options, inputBytes)));
  }

  private static RowSource cut(
      List<Path> files, RelationSchema schema, Map<String, String> options, long inputBytes) {
    ComputedColumns computed = new ComputedColumns(new FileDirective(schema, options));
    FileDirective stored = computed.storedColumns();
    Set<Path> empty =
        files.stream()
            .filter(file -> FileFormat.of(file, stored).lacksEveryColumn(file, stored))
            .collect(Collectors.toSet());
    Map<Path, List<FileSplit>> splits = new LinkedHashMap<>();
    for (Path file : files) {
      // If no file has the columns, they are misnamed, and reading one says so.
      boolean skipped = empty.contains(file) && empty.size() < files.size();
      splits.put(
          file, skipped ? List.of() : FileFormat.of(file, stored).splits(file, stored, inputBytes));
    }
    return new SplitRows(schema, computed.complete(splits));
  }

  /**
   * The files that a directive means, in order of name. They may lie outside the folder, so a
   * server must check them before it opens them.
   */
  public static List<Path> files(Path folder, RelationSchema schema, Map<String, String> options) {
    for (String option : options.keySet()) {
      if (!OPTIONS.contains(option)) {
        throw new FileDirective(schema, options)
            .error(
                "an input has no option " + FileErrors.excerpt(option),
                "Choose from " + OPTIONS + ".");
      }
    }
    String pattern = options.get("filename");
    if (pattern != null) {
      return Glob.expand(folder, pattern);
    }
    Stream<Path> usual = USUAL_ENDINGS.stream().map(end -> folder.resolve(schema.relation() + end));
    return usual.filter(Glob::exists).limit(1).toList();
  }
}
