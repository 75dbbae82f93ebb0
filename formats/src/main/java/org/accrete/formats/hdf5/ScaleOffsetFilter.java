package org.accrete.formats.hdf5;

import io.jhdf.exceptions.HdfFilterException;
import io.jhdf.filter.Filter;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongUnaryOperator;

/**
 * HDF5's scale-offset filter. A chunk holds its smallest value, and each value's distance from that
 * in as few bits as will do. Floats are first rounded to some decimal places. The arithmetic here
 * is done in the dataset's own precision, so the results have the same bits as h5py's.
 */
final class ScaleOffsetFilter implements Filter {
  // Positions in the filter's parameters.
  private static final int SCALE_TYPE = 0;
  private static final int SCALE_FACTOR = 1;
  private static final int ELEMENTS = 2;
  private static final int SIZE = 4;
  private static final int BIG_ENDIAN = 6;
  private static final int HAS_FILL_VALUE = 7;
  private static final int FILL_VALUE = 8;

  private static final int DECIMAL_FLOATS = 0;
  private static final int INTEGERS = 2;

  // A chunk begins with the width of its values, and the length and bytes of the smallest.
  private static final int MINIMUM_AT = 5;
  private static final int VALUES_AT = 21;

  @Override
  public int getId() {
    return 6;
  }

  @Override
  public String getName() {
    return "scaleoffset";
  }

  @Override
  public byte[] decode(byte[] packed, int[] parameters) {
    int size = parameters[SIZE];
    if (parameters[SCALE_TYPE] == INTEGERS && parameters[SCALE_FACTOR] == 8 * size) {
      return packed;
    }
    ByteBuffer bytes = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
    int width = bytes.getInt(0);
    if (width < 0 || width > 8 * size) {
      throw new HdfFilterException("its values are said to have " + width + " bits");
    }
    LongUnaryOperator restore = restoring(parameters, bytes.getLong(MINIMUM_AT));
    long fill =
        Integer.toUnsignedLong(parameters[FILL_VALUE]) | (long) parameters[FILL_VALUE + 1] << 32;
    byte[] chunk = new byte[Math.multiplyExact(parameters[ELEMENTS], size)];
    for (int index = 0; index < parameters[ELEMENTS]; index++) {
      long value = BitPacking.read(packed, 8L * VALUES_AT + (long) index * width, width);
      if (width == 8 * size) {
        // Nothing could be saved, so the values were copied in the writer's byte order.
        value = Long.reverseBytes(value) >>> (Long.SIZE - width);
      } else if (parameters[HAS_FILL_VALUE] != 0 && value == (1L << width) - 1) {
        value = fill;
      } else {
        value = restore.applyAsLong(value);
      }
      BitPacking.write(chunk, index, size, parameters[BIG_ENDIAN] != 0, value);
    }
    return chunk;
  }

  /** From a distance to the bits of its value. */
  private static LongUnaryOperator restoring(int[] parameters, long minimum) {
    double scale = StrictMath.pow(10, parameters[SCALE_FACTOR]);
    return switch (parameters[SCALE_TYPE]) {
      case INTEGERS -> distance -> distance + minimum;
      case DECIMAL_FLOATS ->
          parameters[SIZE] == Float.BYTES
              ? distance ->
                  Float.floatToRawIntBits(
                      (float) distance / (float) scale + Float.intBitsToFloat((int) minimum))
              : distance ->
                  Double.doubleToRawLongBits(
                      (double) distance / scale + Double.longBitsToDouble(minimum));
      default -> throw new HdfFilterException("only decimal scaling of floats is supported");
    };
  }
}
