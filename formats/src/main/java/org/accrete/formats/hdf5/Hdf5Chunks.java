package org.accrete.formats.hdf5;

import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.B_TREE_V2_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.EXTENSIBLE_ARRAY_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.FIXED_ARRAY_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.IMPLICIT_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.SINGLE_CHUNK_INDEX;

import io.jhdf.Utils;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.DatasetInfo;
import io.jhdf.dataset.chunked.indexing.ChunkImpl;
import io.jhdf.dataset.chunked.indexing.SingleChunkIndex;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.FilterPipelineMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Finds and unpacks the chunks of a dataset of one or two dimensions. jHDF would read a chunk that
 * was never written, and undo filters that a chunk has skipped.
 */
final class Hdf5Chunks {

  /**
   * A flag of the layout: chunks that reach past the edge skip every filter, whatever their masks.
   */
  private static final int UNFILTERED_EDGES = 1;

  /** Finds a chunk by its place in the grid of chunks. */
  private interface Index {
    Optional<Chunk> find(long down, long across);
  }

  private final Hdf5Dataset dataset;
  private final HdfBackingStorage file;
  private final int elementBytes;
  private final int height;
  private final int width;
  private final int chunkBytes;
  private final List<FilterPipelineMessage.FilterInfo> filters;
  private final boolean unfilteredEdges;
  private final Index index;

  Hdf5Chunks(Hdf5Dataset dataset, int elementBytes) {
    this.dataset = dataset;
    this.elementBytes = elementBytes;
    file = dataset.file();
    int[] shape = dataset.chunkShape().orElseThrow();
    height = shape[0];
    width = shape.length == 1 ? 1 : shape[1];
    chunkBytes = Math.toIntExact(unpackedBytes(dataset, elementBytes));
    filters =
        dataset.header().parsed(Hdf5Header.FILTERS, FilterPipelineMessage.class).stream()
            .flatMap(pipeline -> pipeline.getFilters().stream())
            .toList();
    DataLayoutMessage layout = dataset.layout();
    unfilteredEdges =
        layout instanceof DataLayoutMessage.ChunkedDataLayoutMessageV4
            && (dataset.header().bodies(Hdf5Header.LAYOUT).getFirst().get(2) & UNFILTERED_EDGES)
                != 0;
    index = index(layout);
  }

  static long unpackedBytes(Hdf5Dataset dataset, int elementBytes) {
    return Arrays.stream(dataset.chunkShape().orElseThrow())
        .asLongStream()
        .reduce(elementBytes, Math::multiplyExact);
  }

  Hdf5Slice containing(long row, int component) {
    long first = row - row % height;
    try {
      Chunk chunk =
          index
              .find(row / height, component / width)
              .orElseThrow(() -> new HdfException("it is not in the index"));
      return new Hdf5Slice(
          ByteBuffer.wrap(unpack(chunk, skipsFilters(first, component - component % width))),
          first,
          first + height,
          (component % width) * elementBytes,
          width * elementBytes);
    } catch (HdfException e) {
      throw new HdfException(
          "the chunk of %s at row %d was never written, or cannot be unpacked (%s)"
              .formatted(dataset.path(), first, e.getMessage()));
    }
  }

  private boolean skipsFilters(long firstRow, int firstComponent) {
    long[] shape = dataset.shape();
    return unfilteredEdges
        && (firstRow + height > shape[0]
            || (shape.length > 1 && firstComponent + width > shape[1]));
  }

  private byte[] unpack(Chunk chunk, boolean skipsFilters) {
    // A filter may add a little to what the filter before it made.
    int mostBytes = Math.toIntExact(chunkBytes + chunkBytes / 16 + 4096L);
    if (chunk.getSize() > 2L * mostBytes
        || chunk.getAddress() < 0
        || chunk.getSize() > file.size() - chunk.getAddress()) {
      throw new HdfException("its place or its size is impossible");
    }
    byte[] bytes = new byte[chunk.getSize()];
    file.readBufferFromAddress(chunk.getAddress(), bytes.length).get(bytes);
    for (int filter = filters.size() - 1; filter >= 0; filter--) {
      if (!skipsFilters && !chunk.getFilterMask().get(filter)) {
        bytes = ChunkFilters.undo(filters.get(filter), bytes, mostBytes);
      }
    }
    if (bytes.length != chunkBytes) {
      throw new HdfException("it has " + bytes.length + " bytes");
    }
    return bytes;
  }

  private Index index(DataLayoutMessage message) {
    long[] shape = dataset.shape();
    if (message instanceof DataLayoutMessage.ChunkedDataLayoutMessage old) {
      ChunkTree tree = new ChunkTree(file, old.getBTreeAddress());
      return BoundedStorage.isUndefined(tree.root(), file)
          ? listed(List.of())
          : (down, across) ->
              tree.find(Arrays.copyOf(new long[] {down * height, across * width}, shape.length));
    }
    var layout = (DataLayoutMessage.ChunkedDataLayoutMessageV4) message;
    long address = layout.getAddress();
    if (BoundedStorage.isUndefined(address, file)) {
      return listed(List.of());
    }
    DatasetInfo info = new DatasetInfo(chunkBytes, shape, dataset.chunkShape().orElseThrow());
    ChunkArray array = new ChunkArray(file, address, chunkBytes);
    return switch (layout.getIndexingType()) {
      case SINGLE_CHUNK_INDEX -> listed(new SingleChunkIndex(layout, info).getAllChunks());
      case B_TREE_V2_INDEX ->
          listed(
              RecordTree.records(new BoundedStorage(file), address).stream()
                  .map(this::chunkOf)
                  .toList());
      case FIXED_ARRAY_INDEX -> (down, across) -> array.inFixedArray(number(down, across));
      case EXTENSIBLE_ARRAY_INDEX ->
          (down, across) -> array.inExtensibleArray(number(down, across));
      case IMPLICIT_INDEX ->
          (down, across) ->
              Optional.of(
                  new ChunkImpl(
                      address + number(down, across) * chunkBytes, chunkBytes, new long[0]));
      default -> throw new HdfException("its chunks have an unknown kind of index");
    };
  }

  /** An address, for a filtered chunk its size and the filters that it skipped, and its place. */
  private Chunk chunkOf(ByteBuffer entry) {
    long address = Utils.readBytesAsUnsignedLong(entry, file.getSizeOfOffsets());
    long[] corner = new long[dataset.shape().length];
    int extraBytes = entry.remaining() - corner.length * Long.BYTES;
    int size =
        extraBytes == 0
            ? chunkBytes
            : Utils.readBytesAsUnsignedInt(entry, extraBytes - Integer.BYTES);
    BitSet skipped = BitSet.valueOf(Hdf5Header.take(entry, extraBytes == 0 ? 0 : Integer.BYTES));
    Arrays.setAll(corner, axis -> entry.getLong() * (axis == 0 ? height : width));
    return new ChunkImpl(address, size, corner, skipped);
  }

  /** Arrays number chunks by the largest shape, and an unlimited dimension varies slowest. */
  private long number(long down, long across) {
    long[] largest = dataset.space().getMaxSizes();
    if (largest.length == 1) {
      return down;
    }
    return BoundedStorage.isUnset(largest[1], file.getSizeOfLengths())
        ? across * Math.ceilDiv(largest[0], height) + down
        : down * Math.ceilDiv(largest[1], width) + across;
  }

  private Index listed(Collection<Chunk> chunks) {
    record Corner(long row, long component) {
      static Corner of(long[] offset) {
        return new Corner(offset[0], offset.length == 1 ? 0 : offset[1]);
      }
    }
    Map<Corner, Chunk> byCorner =
        chunks.stream()
            .collect(Collectors.toMap(chunk -> Corner.of(chunk.getChunkOffset()), chunk -> chunk));
    return (down, across) ->
        Optional.ofNullable(byCorner.get(new Corner(down * height, across * width)));
  }
}
