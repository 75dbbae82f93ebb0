package org.accrete.formats.simulation;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A snapshot or a catalogue as the codes write it: {@code STEM.0.hdf5}, {@code STEM.1.hdf5} and so
 * on, or the one file {@code STEM.hdf5}.
 *
 * @param stem a path without the chunk's number and the extension
 * @param chunks how many there are, or 0 for one file with no number
 */
public record ChunkedFile(String stem, String extension, int chunks) {
  static final int MOST_CHUNKS = 1 << 16;

  public ChunkedFile {
    Objects.checkIndex(chunks, MOST_CHUNKS + 1);
  }

  List<Path> paths() {
    return chunks == 0
        ? List.of(Path.of(stem + extension))
        : IntStream.range(0, chunks)
            .mapToObj(chunk -> Path.of(stem + "." + chunk + extension))
            .toList();
  }
}
