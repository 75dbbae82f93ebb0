package org.accrete.formats.hdf5;

import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.B_TREE_V2_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.EXTENSIBLE_ARRAY_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.FIXED_ARRAY_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.IMPLICIT_INDEX;
import static io.jhdf.object.message.DataLayoutMessage.ChunkedDataLayoutMessageV4.SINGLE_CHUNK_INDEX;

import io.jhdf.Constants;
import io.jhdf.ObjectHeader;
import io.jhdf.api.dataset.ChunkedDataset;
import io.jhdf.btree.BTreeV1;
import io.jhdf.dataset.chunked.Chunk;
import io.jhdf.dataset.chunked.DatasetInfo;
import io.jhdf.dataset.chunked.indexing.BTreeIndex;
import io.jhdf.dataset.chunked.indexing.ChunkImpl;
import io.jhdf.dataset.chunked.indexing.SingleChunkIndex;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.FilterPipelineMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.util.Arrays;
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
  private static final long UNLIMITED = -1;

  /** Finds a chunk by its place in the grid of chunks. */
  private interface Index {
    Optional<Chunk> find(long down, long across);
  }

  private final ChunkedDataset dataset;
  private final HdfBackingStorage file;
  private final int elementBytes;
  private final int height;
  private final int width;
  private final int chunkBytes;
  private final List<FilterPipelineMessage.FilterInfo> filters;
  private final boolean unfilteredEdges;
  private final Index index;

  Hdf5Chunks(ChunkedDataset dataset, int elementBytes, ObjectHeader header) {
    this.dataset = dataset;
    this.elementBytes = elementBytes;
    file = dataset.getHdfFile().getHdfBackingStorage();
    int[] shape = dataset.getChunkDimensions();
    height = shape[0];
    width = shape.length == 1 ? 1 : shape[1];
    chunkBytes = Math.toIntExact(unpackedBytes(dataset, elementBytes));
    filters =
        header.getMessagesOfType(FilterPipelineMessage.class).stream()
            .flatMap(pipeline -> pipeline.getFilters().stream())
            .toList();
    DataLayoutMessage layout = header.getMessageOfType(DataLayoutMessage.class);
    unfilteredEdges =
        layout instanceof DataLayoutMessage.ChunkedDataLayoutMessageV4
            && HeaderMessages.leaveEdgesUnfiltered(file, header);
    index = index(layout);
  }

  static long unpackedBytes(ChunkedDataset dataset, int elementBytes) {
    return Arrays.stream(dataset.getChunkDimensions())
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
              .formatted(dataset.getPath(), first, e.getMessage()));
    }
  }

  private boolean skipsFilters(long firstRow, int firstComponent) {
    long[] shape = dataset.getDimensionsAsLong();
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
    long[] shape = dataset.getDimensionsAsLong();
    if (message instanceof DataLayoutMessage.ChunkedDataLayoutMessage old) {
      return listed(
          old.getBTreeAddress() == Constants.UNDEFINED_ADDRESS
              ? List.of()
              : BTreeV1.createDataBTree(file, old.getBTreeAddress(), shape.length).getChunks());
    }
    var layout = (DataLayoutMessage.ChunkedDataLayoutMessageV4) message;
    long address = layout.getAddress();
    if (address == Constants.UNDEFINED_ADDRESS) {
      return listed(List.of());
    }
    DatasetInfo info = new DatasetInfo(chunkBytes, shape, dataset.getChunkDimensions());
    ChunkArray array = new ChunkArray(file, address, chunkBytes);
    return switch (layout.getIndexingType()) {
      case SINGLE_CHUNK_INDEX -> listed(new SingleChunkIndex(layout, info).getAllChunks());
      case B_TREE_V2_INDEX -> listed(new BTreeIndex(file, address, info).getAllChunks());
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

  /** Arrays number chunks by the largest shape, and an unlimited dimension varies slowest. */
  private long number(long down, long across) {
    long[] largest = dataset.getMaxSize();
    if (largest.length == 1) {
      return down;
    }
    return largest[1] == UNLIMITED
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
