package org.accrete.formats.simulation;

import java.util.Iterator;
import java.util.Objects;
import java.util.Optional;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileErrors;
import org.accrete.formats.hdf5.Hdf5Column;
import org.accrete.formats.hdf5.Hdf5File;
import org.accrete.formats.hdf5.Hdf5Object;
import org.jspecify.annotations.Nullable;

/** One column of a {@link JoinedTable}, read forwards with one chunk open at a time. */
final class JoinedColumn {
  private final JoinedTable table;
  private final String dataset;
  private final int component;
  private final DeclaredColumn declared;
  private final Iterator<ChunkHeader> laterChunks;
  private @Nullable Hdf5File file;
  private @Nullable Hdf5Column column;
  private long chunkStart;
  private long chunkEnd;

  JoinedColumn(JoinedTable table, String dataset, int component, DeclaredColumn declared) {
    this.table = table;
    this.dataset = table.group() + "/" + dataset;
    this.component = component;
    this.declared = declared;
    laterChunks = table.headers().iterator();
  }

  /** The value in a row of the table. No earlier row can be read afterwards. */
  long get(long row) {
    if (row >= chunkEnd) {
      openChunkOf(row);
    }
    return Objects.requireNonNull(column).value(row - chunkStart);
  }

  void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private void openChunkOf(long row) {
    close();
    ChunkHeader header;
    do {
      header = laterChunks.next();
      chunkStart = chunkEnd;
      chunkEnd += table.rowsIn(header);
    } while (row >= chunkEnd);
    file = Hdf5File.open(header.file());
    Optional<Hdf5Object> found = file.root().find(dataset);
    if (found.isEmpty()) {
      throw header.error(
          "it has no " + dataset,
          "Write the output again with that field, or leave it out with --snapshots.");
    }
    column = Hdf5Column.of(found.get(), component, declared);
    if (column.rows() != chunkEnd - chunkStart) {
      throw header.error(
          "%s has %d rows, but its Header says %d"
              .formatted(dataset, column.rows(), chunkEnd - chunkStart),
          "The chunk was not finished. " + FileErrors.COPY_AGAIN);
    }
  }
}
