package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfException;
import io.jhdf.object.message.DataLayoutMessage;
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
  static final int CONTIGUOUS_BYTES = 256 << 10;

  /** The slice of an unchunked dataset that holds a row. One dimension has the component 0. */
  static Hdf5Slice containing(Hdf5Dataset dataset, int size, long row, int component) {
    long[] shape = dataset.shape();

    int stride = Math.toIntExact(shape.length == 1 ? size : size * shape[1]);
    if (dataset.layout() instanceof DataLayoutMessage.ContiguousDataLayoutMessage contiguous) {
      HdfBackingStorage file = dataset.file();
      long address = contiguous.getAddress();
      if (address < 0
          || BoundedStorage.isUndefined(address, file)
          || shape[0] > (file.size() - address) / stride) {
        throw new HdfException(dataset.path() + " was never written, or is cut short");
      }
      int rows = (int) Math.min(shape[0] - row, Math.ceilDiv(CONTIGUOUS_BYTES, stride));
      ByteBuffer bytes = file.readBufferFromAddress(address + row * stride, rows * stride);
      return new Hdf5Slice(bytes, row, row + rows, component * size, stride);
    }
    ByteBuffer compact =
        ((DataLayoutMessage.CompactDataLayoutMessage) dataset.layout()).getDataBuffer().slice();
    if (shape[0] > compact.capacity() / stride) {
      throw new HdfException(dataset.path() + " is cut short");
    }
    return new Hdf5Slice(compact, 0, shape[0], component * size, stride);
  }

  int position(long row) {
    return Math.toIntExact((row - firstRow) * stride + offset);
  }
}
