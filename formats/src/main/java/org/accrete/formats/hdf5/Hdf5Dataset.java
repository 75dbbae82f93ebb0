package org.accrete.formats.hdf5;

import io.jhdf.object.message.DataLayoutMessage;
import io.jhdf.object.message.DataSpace;
import io.jhdf.object.message.DataSpaceMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.util.Arrays;
import java.util.Optional;

/** A dataset's shape, and how its elements are stored. */
record Hdf5Dataset(
    String path,
    HdfBackingStorage file,
    Hdf5Header header,
    DataSpace space,
    DataLayoutMessage layout) {
  static Hdf5Dataset of(String path, HdfBackingStorage file, Hdf5Header header) {
    return new Hdf5Dataset(
        path,
        file,
        header,
        header.parsed(Hdf5Header.DATASPACE, DataSpaceMessage.class).getFirst().getDataSpace(),
        header.parsed(Hdf5Header.LAYOUT, DataLayoutMessage.class).getFirst());
  }

  long[] shape() {
    return space.getDimensionsAsLong();
  }

  /** Empty if it is not stored in chunks. */
  Optional<int[]> chunkShape() {
    return switch (layout) {
      case DataLayoutMessage.ChunkedDataLayoutMessageV4 chunks ->
          Optional.of(Arrays.copyOf(chunks.getChunkDimensions(), shape().length));
      case DataLayoutMessage.ChunkedDataLayoutMessage chunks ->
          Optional.of(Arrays.copyOf(chunks.getChunkDimensions(), shape().length));
      default -> Optional.empty();
    };
  }
}
