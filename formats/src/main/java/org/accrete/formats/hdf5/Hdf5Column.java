package org.accrete.formats.hdf5;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.jhdf.api.Dataset;
import io.jhdf.object.datatype.CompoundDataType.CompoundDataMember;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.datatype.OrderedDataType;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;

/**
 * One value from each row of a dataset. Numbers are decoded here from the raw bytes of a slice,
 * since the library would make an object of each unsigned 64-bit id.
 */
final class Hdf5Column {
  /** In place of a component, for a dataset with one dimension. */
  static final int WHOLE = -1;

  private static final int STRINGS_PER_SLICE = 4096;

  private final Dataset dataset;
  private final DataType element;
  private final ColumnConversion conversion;
  private final int component;
  private final int memberOffset;
  private Hdf5Slice numbers = Hdf5Slice.NONE;
  private String[] strings = {};
  private long firstString;

  static Hdf5Column dataset(Path file, Dataset dataset, int component, Type declared) {
    return new Hdf5Column(
        file, dataset.getPath(), dataset, dataset.getDataType(), 0, component, declared);
  }

  static Hdf5Column member(
      Path file, Dataset table, CompoundDataMember member, int component, Type declared) {
    String place = table.getPath() + "/" + member.getName();
    return new Hdf5Column(
        file, place, table, member.getDataType(), member.getOffset(), component, declared);
  }

  private Hdf5Column(
      Path file,
      String place,
      Dataset dataset,
      DataType element,
      int memberOffset,
      int component,
      Type declared) {
    this.dataset = dataset;
    this.element = element;
    long[] shape = dataset.getDimensionsAsLong();
    if (component == WHOLE ? shape.length != 1 : (shape.length != 2 || component >= shape[1])) {
      throw new InputError(
          file.toString(),
          place + " has the shape " + Arrays.toString(shape),
          "A column is a dataset with one dimension, or one component of two, such as"
              + " Position[0].");
    }
    this.component = Math.max(0, component);
    this.memberOffset = memberOffset;
    conversion = new ColumnConversion(file, place, storedType(file, place, component), declared);
  }

  String place() {
    return conversion.place();
  }

  long rows() {
    return dataset.getDimensionsAsLong()[0];
  }

  /** Copies the value of a row. Rows must be asked for in rising order. */
  void copy(long row, BlockBuilder rows, int column) {
    if (conversion.stored() == Type.SYMBOL) {
      rows.setSymbol(column, string(row).getBytes(UTF_8));
      return;
    }
    if (row >= numbers.endRow()) {
      numbers = Hdf5Slice.containing(dataset, row, component);
      numbers.bytes().order(((OrderedDataType) element).getByteOrder());
    }
    long value = number(numbers.bytes(), numbers.position(row) + memberOffset);
    rows.set(column, conversion.apply(value, row));
  }

  private String string(long row) {
    if (row >= firstString + strings.length) {
      firstString = row;
      int[] count = {(int) Math.min(STRINGS_PER_SLICE, rows() - row)};
      strings = (String[]) dataset.getData(new long[] {row}, count);
    }
    return strings[(int) (row - firstString)];
  }

  private long number(ByteBuffer bytes, int at) {
    int size = element.getSize();
    if (conversion.stored() == Type.FLOAT && size == Float.BYTES) {
      return Double.doubleToRawLongBits(bytes.getFloat(at));
    }
    long signed =
        switch (size) {
          case 1 -> bytes.get(at);
          case 2 -> bytes.getShort(at);
          case 4 -> bytes.getInt(at);
          default -> bytes.getLong(at);
        };
    return conversion.stored() == Type.UNSIGNED ? signed & (-1L >>> (64 - 8 * size)) : signed;
  }

  private Type storedType(Path file, String place, int component) {
    int size = element.getSize();
    if (element instanceof FixedPoint integer
        && integer.getBitPrecision() == 8 * size
        && Integer.bitCount(size) == 1
        && size <= Long.BYTES) {
      return integer.isSigned() ? Type.NUMBER : Type.UNSIGNED;
    }
    if (element instanceof FloatingPoint && (size == Float.BYTES || size == Double.BYTES)) {
      return Type.FLOAT;
    }
    if (dataset.getJavaType() == String.class && component == WHOLE) {
      return Type.SYMBOL;
    }
    throw new InputError(
        file.toString(),
        place + " holds something other than integers, floats or strings",
        "Choose another dataset, or a numeric member of a compound one, as Dataset/Member.");
  }
}
