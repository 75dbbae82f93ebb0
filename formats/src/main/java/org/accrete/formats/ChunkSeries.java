package org.accrete.formats;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.FileSplit;

/**
 * Numbers the rows of chunks such as {@code NAME.0.hdf5} or {@code NAME.0} as those of one file.
 */
final class ChunkSeries {
  private static final Pattern CHUNK = Pattern.compile("(.*)\\.(\\d{1,9})(|\\.[A-Za-z][^/]*)");

  /** AHF numbers its chunks with four digits, and ends each name with a redshift. */
  private static final Pattern AHF_CHUNK =
      Pattern.compile("(.*)\\.(\\d{4})(\\.z-?\\d+\\.\\d+\\.AHF_[^/]*)");

  private static final Pattern AHF_REDSHIFT = Pattern.compile("z-?\\d+\\.\\d+\\.AHF_[^/]*$");

  private ChunkSeries() {}

  /**
   * How many rows precede each chunk. Any other file starts from 0, which would be wrong for a
   * chunk that is named in another way. So such files must differ in their {@code labels}.
   */
  static Map<Path, Long> starts(Map<Path, List<FileSplit>> files, Function<Path, ?> labels) {
    Map<String, SortedMap<Integer, Path>> series = new HashMap<>();
    Map<Object, Path> wholeFiles = new HashMap<>();
    files.forEach((file, splits) -> {
      Matcher name =
          (AHF_REDSHIFT.matcher(file.toString()).find() ? AHF_CHUNK : CHUNK)
              .matcher(file.toString());
      Path rival = null;
      if (name.matches()) {
        rival =
            series
                .computeIfAbsent(name.group(1) + "/" + name.group(3), _ -> new TreeMap<>())
                .put(Integer.valueOf(name.group(2)), file);
      } else if (!splits.isEmpty()) {
        rival = wholeFiles.put(labels.apply(file), file);
      }
      if (rival != null) {
        throw new InputError(
            file.toString(),
            "@joined_row would repeat the numbers that it gives to the rows of " + rival,
            "If these are chunks, name them NAME.0.hdf5, NAME.1.hdf5 and so on. If not, use @row.");
      }
    });
    Map<Path, Long> starts = new HashMap<>();
    for (SortedMap<Integer, Path> chunks : series.values()) {
      long rows = 0;
      for (int chunk = 0; chunk < chunks.size(); chunk++) {
        Path file = chunks.get(chunk);
        if (file == null) {
          throw new InputError(
              chunks.lastEntry().getValue().toString(),
              "chunk " + chunk + " before it is missing, so @joined_row cannot be counted",
              "Load all of the chunks together. If this is not a chunk, use @row.");
        }
        starts.put(file, rows);
        rows += files.getOrDefault(file, List.of()).stream().mapToLong(FileSplit::countRows).sum();
      }
    }
    return starts;
  }
}
