package org.accrete.formats.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import java.nio.file.Path;
import java.util.function.IntToLongFunction;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.DeclaredColumn;

/** One column of a Parquet file, a batch at a time. */
final class ParquetColumn {
  private final ColumnSchema schema;
  private final ColumnConversion conversion;
  private IntToLongFunction numbers = _ -> 0;
  private byte[][] strings = {};
  private long firstRow;

  ParquetColumn(Path file, ColumnSchema schema, DeclaredColumn declared) {
    this.schema = schema;
    conversion =
        new ColumnConversion(
            file, schema.fieldPath().toString(), storedType(file, schema), declared);
  }

  int position() {
    return schema.columnIndex();
  }

  String name() {
    return conversion.place();
  }

  /** Takes the reader's current batch, which {@link #copy} then reads. */
  void load(ColumnReader batch, long start) {
    firstRow = start;
    int missing = batch.getLeafValidity().nextNull(0, batch.getValueCount());
    if (missing >= 0 && missing < batch.getValueCount()) {
      throw conversion.error(
          start + missing, "the value is null", "Drop such rows, or fill them in, say with -1.");
    }
    switch (schema.type()) {
      case BOOLEAN -> {
        boolean[] values = batch.getBooleans();
        numbers = row -> values[row] ? 1 : 0;
      }
      case INT32 -> {
        int[] values = batch.getInts();
        long mask = conversion.stored() == Type.UNSIGNED ? 0xFFFFFFFFL : -1L;
        numbers = row -> values[row] & mask;
      }
      case INT64 -> {
        long[] values = batch.getLongs();
        numbers = row -> values[row];
      }
      case FLOAT -> {
        float[] values = batch.getFloats();
        numbers = row -> Double.doubleToRawLongBits(values[row]);
      }
      case DOUBLE -> {
        double[] values = batch.getDoubles();
        numbers = row -> Double.doubleToRawLongBits(values[row]);
      }
      default -> strings = batch.getBinaries();
    }
  }

  void copy(int row, BlockBuilder rows, int column) {
    if (conversion.stored() == Type.SYMBOL) {
      rows.setSymbol(column, strings[row]);
    } else {
      rows.set(column, conversion.apply(numbers.applyAsLong(row), firstRow + row));
    }
  }

  private static Type storedType(Path file, ColumnSchema schema) {
    if (schema.name().contains(".")) {
      // The library would take the name for a path into a nested column.
      throw new InputError(
          file.toString(),
          "the column " + schema.name() + " has a dot in its name",
          "Rename it, or leave it out.");
    }
    LogicalType meaning = schema.logicalType();
    boolean unsigned = meaning instanceof LogicalType.IntType integer && !integer.isSigned();
    InputError unsupported =
        new InputError(
            file.toString(),
            schema.fieldPath() + " holds lists, decimals or values of a fixed length",
            "Write it as plain integers, floats or strings, or leave it out.");
    if (schema.maxRepetitionLevel() > 0 || meaning instanceof LogicalType.DecimalType) {
      throw unsupported;
    }
    return switch (schema.type()) {
      case BOOLEAN, INT32, INT64 -> unsigned ? Type.UNSIGNED : Type.NUMBER;
      case FLOAT, DOUBLE -> Type.FLOAT;
      case BYTE_ARRAY -> Type.SYMBOL;
      case INT96, FIXED_LEN_BYTE_ARRAY -> throw unsupported;
    };
  }
}
