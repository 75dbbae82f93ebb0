package org.accrete.formats.hdf5;

import io.jhdf.api.Dataset;
import io.jhdf.api.dataset.ChunkedDataset;
import io.jhdf.api.dataset.ContiguousDataset;
import io.jhdf.dataset.DatasetBase;
import io.jhdf.exceptions.HdfException;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;

/**
 * The raw bytes of some of a dataset's rows. The library's own slices will not do: they take a
 * system call for each value, and give zeros for chunks that are missing.
 *
 * @param offset where the wanted component lies in the first row
 * @param stride the bytes from one row to the next
 */
record Hdf5Slice(ByteBuffer bytes, long firstRow, long endRow, int offset, int stride) {
  static final Hdf5Slice NONE = new Hdf5Slice(ByteBuffer.allocate(0), 0, 0, 0, 0);
  private static final int CONTIGUOUS_BYTES = 256 << 10;

  /** A slice that holds the given row and component; the latter is 0 for one dimension. */
  static Hdf5Slice containing(Dataset dataset, long row, int component) {
    long[] shape = dataset.getDimensionsAsLong();
    int size = dataset.getDataType().getSize();
    if (dataset instanceof ChunkedDataset chunked) {
      return chunk(chunked, row, component);
    }
    int stride = Math.toIntExact(shape.length == 1 ? size : size * shape[1]);
    if (dataset instanceof ContiguousDataset contiguous) {
      HdfBackingStorage file = dataset.getHdfFile().getHdfBackingStorage();
      long address = contiguous.getDataAddress();
      if (address < 0 || shape[0] > (file.size() - address) / stride) {
        throw new HdfException(dataset.getPath() + " was never written, or is cut short");
      }
      int rows = (int) Math.min(shape[0] - row, Math.ceilDiv(CONTIGUOUS_BYTES, stride));
      ByteBuffer bytes = file.readBufferFromAddress(address + row * stride, rows * stride);
      return new Hdf5Slice(bytes, row, row + rows, component * size, stride);
    }
    ByteBuffer compact = ((DatasetBase) dataset).getDataBuffer().slice();
    if (shape[0] > compact.capacity() / stride) {
      throw new HdfException(dataset.getPath() + " is cut short");
    }
    return new Hdf5Slice(compact, 0, shape[0], component * size, stride);
  }

  int position(long row) {
    return Math.toIntExact((row - firstRow) * stride + offset);
  }

  private static Hdf5Slice chunk(ChunkedDataset dataset, long row, int component) {
    int[] shape = dataset.getChunkDimensions();
    int size = dataset.getDataType().getSize();
    int width = shape.length == 1 ? 1 : shape[1];
    int first = Math.toIntExact(row - row % shape[0]);
    int[] corner =
        shape.length == 1 ? new int[] {first} : new int[] {first, component - component % width};
    try {
      ByteBuffer bytes = ByteBuffer.wrap(dataset.getDecompressedChunk(corner));
      if (bytes.capacity() != (long) shape[0] * width * size) {
        throw new HdfException("it has " + bytes.capacity() + " bytes");
      }
      return new Hdf5Slice(
          bytes, first, (long) first + shape[0], (component % width) * size, width * size);
    } catch (HdfException e) {
      throw new HdfException(
          "the chunk of %s at row %d was never written, or cannot be unpacked (%s)"
              .formatted(dataset.getPath(), first, e.getMessage()));
    }
  }
}
