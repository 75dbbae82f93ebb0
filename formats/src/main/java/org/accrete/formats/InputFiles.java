package org.accrete.formats;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.IoDirective;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.common.FileOpener;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.common.InputVersions;
import org.accrete.formats.common.SplitRows;
import org.accrete.formats.parquet.TimeUnits;

/** Finds and opens the files of an {@code .input}. Every failure is an {@link InputError}. */
public final class InputFiles {
  /** Not {@code .csv}: that is what results are called, and one could be taken for an input. */
  private static final List<String> USUAL_ENDINGS =
      List.of(".facts", ".facts.gz", ".parquet", ".hdf5", ".h5");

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
    FileDirective directive = new FileDirective(schema, options);
    TimeUnits units = new TimeUnits();
    List<FileSplit> splits =
        versions.call(() ->
            DefaultColumn.splits(directive, files, each -> cut(files, each, inputBytes, units)));
    return versions.guard(new SplitRows(units.of(schema), splits));
  }

  /** Whether all of the files are pieces with no rows, which need not have the columns. */
  public static boolean areEmptyChunks(
      List<Path> files, RelationSchema schema, Map<String, String> options) {
    FileDirective stored = new ComputedColumns(new FileDirective(schema, options)).storedColumns();
    return files.stream()
        .allMatch(file ->
            FileFormat.ofInput(file, stored).mayBeEmptyChunk(file, stored)
                && FileFormat.objectionToEmptyChunk(file, stored, List.of()).isEmpty());
  }

  /** The parts of a file's path that its rows can depend on: its name and its partition folders. */
  public static String label(Path file) {
    return PartitionFolders.of(file) + "/" + file.getFileName();
  }

  private static List<FileSplit> cut(
      List<Path> files, FileDirective directive, long inputBytes, TimeUnits units) {
    Map<FileDirective, List<Path>> alike =
        files.stream()
            .collect(
                Collectors.groupingBy(
                    file -> PartitionFolders.resolve(directive, file),
                    LinkedHashMap::new,
                    Collectors.toList()));

    SequencedMap<Path, InputError> ofEmptyChunks = new LinkedHashMap<>();
    List<FileSplit> all = new ArrayList<>();
    alike.forEach((resolved, group) -> {
      ComputedColumns computed = new ComputedColumns(resolved);
      FileDirective stored = computed.storedColumns();
      Map<Path, List<FileSplit>> splits = new LinkedHashMap<>();
      for (Path file : group) {
        FileFormat format = FileFormat.ofInput(file, stored);
        try {
          splits.put(file, format.splits(file, stored, inputBytes, units));
        } catch (InputError error) {
          if (!format.mayBeEmptyChunk(file, stored)) {
            throw error;
          }
          ofEmptyChunks.put(file, error);
          splits.put(file, List.of());
        }
      }
      // If no file has the columns, they are misnamed.
      if (ofEmptyChunks.size() == files.size()) {
        throw ofEmptyChunks.firstEntry().getValue();
      }
      List<Path> full = group.stream().filter(file -> !ofEmptyChunks.containsKey(file)).toList();
      for (Path file : group) {
        if (ofEmptyChunks.containsKey(file)) {
          FileFormat.objectionToEmptyChunk(file, stored, full)
              .ifPresent(objection -> {
                throw objection;
              });
        }
      }
      all.addAll(computed.complete(splits));
    });
    return all;
  }

  /**
   * The files that a directive means, in order of name. They may lie outside the folder, so a
   * server must check them before it opens them.
   */
  public static List<Path> files(Path folder, RelationSchema schema, Map<String, String> options) {
    for (String option : options.keySet()) {
      if (!IoDirective.FILE_INPUT_OPTIONS.contains(option)) {
        throw new FileDirective(schema, options)
            .error(
                "an input has no option " + FileErrors.excerpt(option),
                "Choose from " + IoDirective.FILE_INPUT_OPTIONS + ".");
      }
    }
    String pattern = options.get("filename");
    if (pattern != null) {
      List<Path> found = Glob.expand(folder, pattern);
      return found.size() == 1 && found.getFirst().equals(folder.resolve(pattern))
          ? PartitionFolders.expand(found.getFirst())
          : found;
    }
    Stream<Path> usual = USUAL_ENDINGS.stream().map(end -> folder.resolve(schema.relation() + end));
    return usual
        .filter(Glob::exists)
        .limit(1)
        .flatMap(found -> PartitionFolders.expand(found).stream())
        .toList();
  }
}
