package org.accrete.formats.hdf5;

import io.jhdf.object.datatype.ArrayDataType;
import io.jhdf.object.datatype.DataType;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * A vector is either a dataset's second dimension, or an array in each element. They read alike.
 */
final class Hdf5Shapes {
  private Hdf5Shapes() {}

  /** A dataset's dimensions, and then those of the array that each element or member holds. */
  static long[] shapeOf(long[] dataset, DataType held) {
    int[] within =
        held instanceof ArrayDataType array ? array.getArrayTypeDimensions() : new int[0];
    return LongStream.concat(Arrays.stream(dataset), Arrays.stream(within).asLongStream())
        .toArray();
  }

  static DataType valueType(DataType held) {
    return held instanceof ArrayDataType array ? array.getBaseType() : held;
  }

  static void requireComponent(Hdf5Object dataset, String place, long[] shape, int component) {
    if (component == Hdf5Column.WHOLE
        ? shape.length != 1
        : (shape.length != 2 || component >= shape[1])) {
      throw dataset.error(
          place + " has the shape " + Arrays.toString(shape),
          "A column is a dataset with one dimension, or one component of two, such as"
              + " Position[0].");
    }
  }
}
