package org.accrete.formats.simulation;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.accrete.formats.hdf5.Hdf5File;
import org.jspecify.annotations.Nullable;

/**
 * The chunks of one snapshot or catalogue. The first header is enough to cut the work into splits,
 * so the others are read only when rows are. Safe for any thread.
 */
final class ChunkSet {
  private final List<Path> paths;
  private final ChunkHeader first;
  private final int snapshotsInLoad;
  private final Map<String, Boolean> datasets = new HashMap<>();
  private @Nullable List<ChunkHeader> headers;

  ChunkSet(ChunkedFile file, int snapshotsInLoad) {
    this.snapshotsInLoad = snapshotsInLoad;
    paths = file.paths();
    first = ChunkHeader.read(paths.getFirst());
  }

  int snapshotsInLoad() {
    return snapshotsInLoad;
  }

  /** The first chunk and the last, or the only one. */
  List<Path> ends() {
    return Stream.of(paths.getFirst(), paths.getLast()).distinct().toList();
  }

  ChunkHeader header() {
    return first;
  }

  /** Every chunk's header. Fails if a chunk is cut short, or belongs to another output. */
  synchronized List<ChunkHeader> allHeaders() {
    if (headers == null) {
      List<ChunkHeader> read = paths.stream().map(ChunkHeader::read).toList();
      for (ChunkHeader header : read) {
        if (header.chunks() != first.chunks()
            || !header.isSimultaneousWith(first)
            || !header.hasBoxOf(first)) {
          throw header.error(
              "it is from another output than " + first.file(), "Copy all of the chunks again.");
        }
      }
      headers = read;
    }
    return headers;
  }

  synchronized boolean anyHas(String dataset) {
    return datasets.computeIfAbsent(
        dataset, _ -> paths.stream().anyMatch(path -> has(path, dataset)));
  }

  private static boolean has(Path chunk, String dataset) {
    try (Hdf5File file = Hdf5File.open(chunk)) {
      return file.root().find(dataset).isPresent();
    }
  }

  /** The particles of one type. */
  JoinedTable particles(int type) {
    return new JoinedTable(this, "PartType" + type, ChunkHeader.Count.PARTICLES, type);
  }

  JoinedTable table(String group, ChunkHeader.Count count) {
    return new JoinedTable(this, group, count, 0);
  }
}
