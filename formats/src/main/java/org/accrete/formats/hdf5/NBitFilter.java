package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfFilterException;
import io.jhdf.filter.Filter;

/** HDF5's N-bit filter, which keeps only the significant bits of each number. SWIFT uses it. */
final class NBitFilter implements Filter {
  // Positions in the filter's parameters.
  private static final int STORED_AS_IS = 1;
  private static final int ELEMENTS = 2;
  private static final int TYPE_CLASS = 3;
  private static final int SIZE = 4;
  private static final int BIG_ENDIAN = 5;
  private static final int PRECISION = 6;
  private static final int OFFSET = 7;

  private static final int ATOMIC_CLASS = 1;

  @Override
  public int getId() {
    return 5;
  }

  @Override
  public String getName() {
    return "nbit";
  }

  @Override
  public byte[] decode(byte[] packed, int[] parameters) {
    if (parameters[STORED_AS_IS] != 0) {
      return packed;
    }
    int size = parameters[SIZE];
    if (parameters[TYPE_CLASS] != ATOMIC_CLASS || size > Long.BYTES) {
      throw new HdfFilterException("the N-bit filter is supported only for plain numbers");
    }
    int width = parameters[PRECISION];
    byte[] chunk = new byte[Math.multiplyExact(parameters[ELEMENTS], size)];
    for (int index = 0; index < parameters[ELEMENTS]; index++) {
      long value = BitPacking.read(packed, (long) index * width, width) << parameters[OFFSET];
      BitPacking.write(chunk, index, size, parameters[BIG_ENDIAN] != 0, value);
    }
    return chunk;
  }
}
