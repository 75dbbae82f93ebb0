package org.accrete.formats.simulation;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.InputError;
import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.FileSplit;
import org.accrete.formats.hdf5.Hdf5Column;
import org.accrete.formats.hdf5.Hdf5File;
import org.accrete.formats.hdf5.Hdf5Object;

/**
 * One HDF5 group's datasets, each joined over the chunks in order. The headers say how many rows
 * each chunk has, and one with none need not have the group.
 *
 * @param index which element of the header's count applies
 */
record JoinedTable(ChunkSet chunks, String group, ChunkHeader.Count count, int index) {
  static final String UNFINISHED_REMEDY =
      "Load it once it is finished, or leave it out with --snapshots.";

  private static final int FEWEST_SPLIT_ROWS = 1 << 17;
  private static final int MOST_SPLITS = 1 << 16;

  /** Adds the rows that follow from a range of the table's. */
  interface RangeReader {
    void read(long from, long to, OpenColumns columns, BlockBuilder rows);

    /** What it takes beyond {@link #readingBytes}. */
    default long extraHeapBytes() {
      return 0;
    }
  }

  private record Range(
      JoinedTable table, RelationSchema schema, RangeReader reader, long from, long to)
      implements FileSplit {
    @Override
    public void read(Consumer<RowBlock> blocks) {
      try (OpenColumns columns = new OpenColumns()) {
        BlockBuilder rows = new BlockBuilder(schema.types(), blocks);
        reader.read(from, to, columns, rows);
        rows.flush();
      }
    }

    @Override
    public long heapBytes() {
      return table.readingBytes() + reader.extraHeapBytes();
    }
  }

  /** Particles have the large chunks. Their ids are read with at most as much again. */
  long readingBytes() {
    return inFirstChunk(
            "ParticleIDs",
            ids ->
                Hdf5Column.heapBytes(
                    Collections.nCopies(2, Hdf5Column.of(ids, Hdf5Column.WHOLE, OpenColumns.IDS))))
        .orElse(0L);
  }

  long rows() {
    return chunks.header().inAllChunks(count, index);
  }

  /** Cuts the table into ranges. They have at least {@code fewestRows}, but for the last. */
  List<FileSplit> splits(RelationSchema schema, long fewestRows, RangeReader reader) {
    long rowsInLoad = rows() * chunks.snapshotsInLoad();
    long usual =
        RowSource.splitSize(rowsInLoad, FEWEST_SPLIT_ROWS, RowSource.blockRows(schema.arity()));
    long splitRows = Math.max(Math.max(usual, fewestRows), Math.ceilDiv(rows(), MOST_SPLITS));
    return LongStream.range(0, Math.ceilDiv(rows(), splitRows))
        .<FileSplit>mapToObj(split ->
            new Range(
                this, schema, reader, split * splitRows, Math.min(rows(), (split + 1) * splitRows)))
        .toList();
  }

  /** Whether the first chunk that has rows has this dataset. */
  boolean has(String dataset) {
    return inFirstChunk(dataset, Hdf5Object::path).isPresent();
  }

  /**
   * Whether any chunk has this dataset. Reading it then fails at one that has rows and lacks it.
   */
  boolean hasAnywhere(String dataset) {
    return rows() > 0 && chunks.anyHas(group + "/" + dataset);
  }

  /** How many components a dataset has in the first chunk that has rows, or 0 if it is absent. */
  long components(String dataset) {
    return inFirstChunk(dataset, Hdf5Column::components).orElse(0L);
  }

  <T> Optional<T> inFirstChunk(String dataset, Function<Hdf5Object, T> use) {
    for (ChunkHeader header : rowsIn(chunks.header()) > 0 ? List.of(chunks.header()) : headers()) {
      if (rowsIn(header) > 0) {
        try (Hdf5File file = Hdf5File.open(header.file())) {
          return file.root().find(group + "/" + dataset).map(use);
        }
      }
    }
    return Optional.empty();
  }

  /** Looks at the table's group in the last chunk, if that has rows of it. */
  <T> Optional<T> inLastChunk(Function<Hdf5Object, T> use) {
    Path last = chunks.ends().getLast();
    if (rows() == 0 || rowsIn(ChunkHeader.read(last)) == 0) {
      return Optional.empty();
    }
    try (Hdf5File file = Hdf5File.open(last)) {
      return file.root().find(group).map(use);
    }
  }

  /** The chunks' headers, whose counts must add up. */
  List<ChunkHeader> headers() {
    List<ChunkHeader> headers = chunks.allHeaders();
    long found = headers.stream().mapToLong(this::rowsIn).sum();
    if (found != rows()) {
      throw chunks
          .header()
          .error(
              "its Header promises %d rows of %s, but the %d chunks have %d"
                  .formatted(rows(), group, headers.size(), found),
              "A chunk is from another run, or was not finished. Copy all of them again.");
    }
    return headers;
  }

  /** For a type of particle whose membership the snapshot does not give. */
  InputError incomplete(String problem) {
    return chunks
        .header()
        .error(
            problem + ", so its haloes would lack their particles of type " + index,
            "Leave out that type with --types, or this snapshot with --snapshots.");
  }

  /** For particles of which several have the id 0, which is what HDF5 gives for unwritten rows. */
  InputError unwritten() {
    return chunks
        .header()
        .error(
            "some particles of " + group + " have not been written: their ids are 0",
            UNFINISHED_REMEDY);
  }

  long rowsIn(ChunkHeader header) {
    return header.inThisChunk(count, index);
  }
}
