package org.accrete.formats.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;
import org.accrete.formats.common.BlockBuilder;
import org.accrete.formats.common.ColumnConversion;
import org.accrete.formats.common.ColumnNames;
import org.accrete.formats.common.DeclaredColumn;
import org.accrete.formats.common.FileDirective;
import org.accrete.formats.common.FileErrors;

/**
 * A column of the file that a relation wants, and how its values become the relation's.
 *
 * @param element which of a list's elements is wanted; 0 if the column is no list
 * @param mask the column that masks its values
 */
record ParquetField(
    ColumnSchema schema, int element, ColumnConversion conversion, Optional<ParquetField> mask) {
  private static final Pattern ELEMENT = Pattern.compile("(?s)(.*)\\[(\\d{1,6})]");

  /** What writers put between a list and its elements. */
  private static final Pattern LIST_STEPS =
      Pattern.compile("\\.(?:(?:list|bag)\\.[^.]+|array)(?=\\.|$)");

  private static final int MOST_DECIMAL_BYTES = 32;
  private static final int MOST_DECIMAL_PLACES = 76;
  private static final int HALF_PRECISION = 11;

  /** The fields that a directive names, as {@code mass}, or {@code position[0]} for a list. */
  static List<ParquetField> choose(Path file, List<ColumnSchema> stored, FileDirective directive) {
    ParquetEncoder.requireColumns(directive);
    ColumnNames names = new ColumnNames(file, stored.stream().map(ParquetField::nameOf).toList());
    List<String> wanted = new ArrayList<>();
    List<OptionalInt> elements = new ArrayList<>();
    for (String name : directive.wantedColumns()) {
      Matcher parts = ELEMENT.matcher(name);
      boolean isElement = parts.matches() && names.search(name).isEmpty();
      wanted.add(isElement ? parts.group(1) : name);
      elements.add(
          isElement ? OptionalInt.of(Integer.parseInt(parts.group(2))) : OptionalInt.empty());
    }
    List<Integer> found = names.findOrCount(wanted);
    List<ParquetField> fields = new ArrayList<>();
    for (int position : found) {
      ColumnSchema column = stored.get(position);
      int mask = names.names().indexOf(nameOf(column) + ColumnConversion.MASK_SUFFIX);
      OptionalInt element = elements.get(fields.size());
      boolean isMasked = mask >= 0 && !found.contains(mask);
      if (isMasked && stored.get(mask).type() != PhysicalType.BOOLEAN) {
        throw FileErrors.unfitMask(file, names.names().get(mask));
      }
      Optional<ParquetField> masking =
          isMasked
              ? Optional.of(
                  of(
                      file,
                      stored.get(mask),
                      stored.get(mask).maxRepetitionLevel() > 0 ? element : OptionalInt.empty(),
                      DeclaredColumn.strict(Type.NUMBER),
                      Optional.empty()))
              : Optional.empty();
      fields.add(of(file, column, element, directive.declared(fields.size()), masking));
    }
    return fields;
  }

  static ParquetField of(
      Path file,
      ColumnSchema schema,
      OptionalInt element,
      DeclaredColumn declared,
      Optional<ParquetField> mask) {
    String name = nameOf(schema);
    Type stored =
        typeOf(schema)
            .map(type -> holdsOnlyNulls(schema) ? declared.type() : type)
            .orElseThrow(() ->
                new InputError(
                    file.toString(),
                    name
                        + (schema.maxRepetitionLevel() > 1
                            ? " holds lists of lists"
                            : " holds values that are neither numbers nor strings"),
                    "Write it as plain integers, floats or strings, or leave it out."));
    if (element.isPresent() != (schema.maxRepetitionLevel() > 0)) {
      throw new InputError(
          file.toString(),
          name + (element.isPresent() ? " holds no lists" : " holds lists"),
          "A column takes a plain value, or one element of a list, as in columns=\"position[0]\".");
    }
    int significantBits =
        schema.type() == PhysicalType.FLOAT
            ? Float.PRECISION
            : schema.logicalType() instanceof LogicalType.Float16Type
                ? HALF_PRECISION
                : Double.PRECISION;
    return new ParquetField(
        schema,
        element.orElse(0),
        new ColumnConversion(file, name, stored, significantBits, declared),
        mask);
  }

  static String nameOf(ColumnSchema schema) {
    String path = schema.fieldPath().toString();
    return schema.maxRepetitionLevel() == 0 ? path : LIST_STEPS.matcher(path).replaceAll("");
  }

  static boolean holdsBytes(ColumnSchema schema) {
    return schema.type() == PhysicalType.BYTE_ARRAY
        || schema.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY;
  }

  /** pyarrow gives this type to a column of objects in which it finds no value. */
  private static boolean holdsOnlyNulls(ColumnSchema schema) {
    return schema.logicalType() instanceof LogicalType.NullType;
  }

  /** The type that suits the column's values, if any does. */
  static Optional<Type> typeOf(ColumnSchema schema) {
    LogicalType meaning = schema.logicalType();
    if (schema.maxRepetitionLevel() > 1) {
      return Optional.empty();
    } else if (holdsOnlyNulls(schema)) {
      return Optional.of(Type.SYMBOL);
    } else if (meaning instanceof LogicalType.DecimalType decimal) {
      return Optional.of(decimal.scale() == 0 ? Type.NUMBER : Type.FLOAT)
          .filter(_ -> decimal.scale() >= 0 && decimal.scale() <= MOST_DECIMAL_PLACES);
    }
    boolean unsigned = meaning instanceof LogicalType.IntType integer && !integer.isSigned();
    return switch (schema.type()) {
      case BOOLEAN, INT32, INT64 -> Optional.of(unsigned ? Type.UNSIGNED : Type.NUMBER);
      case FLOAT, DOUBLE -> Optional.of(Type.FLOAT);
      case BYTE_ARRAY -> Optional.of(Type.SYMBOL);
      case FIXED_LEN_BYTE_ARRAY ->
          Optional.of(Type.FLOAT).filter(_ -> meaning instanceof LogicalType.Float16Type);
      case INT96 -> Optional.empty();
    };
  }

  /** Sets a column of the row being built to a value that the file holds as a number. */
  void put(long value, long row, BlockBuilder rows, int column) {
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      putDecimal(BigDecimal.valueOf(value, decimal.scale()), row, rows, column);
    } else {
      conversion.put(value, row, rows, column);
    }
  }

  /** The same for a value that it holds as bytes. */
  void put(byte[] value, long row, BlockBuilder rows, int column) throws IOException {
    if (conversion.stored() == Type.SYMBOL) {
      rows.setSymbol(column, value);
    } else if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
      ParquetFooter.require(value.length <= MOST_DECIMAL_BYTES, "a decimal is too long");
      putDecimal(new BigDecimal(new BigInteger(value), decimal.scale()), row, rows, column);
    } else {
      float half =
          Float.float16ToFloat(ByteBuffer.wrap(value).order(ByteOrder.LITTLE_ENDIAN).getShort());
      conversion.put(Double.doubleToRawLongBits(half), row, rows, column);
    }
  }

  /** A fraction becomes the nearest float, as it does in text. */
  private void putDecimal(BigDecimal value, long row, BlockBuilder rows, int column) {
    DeclaredColumn declared = conversion.column();
    if (declared.type() == Type.FLOAT && value.scale() > 0) {
      rows.set(column, Double.doubleToRawLongBits(value.doubleValue()));
      return;
    }
    BigInteger whole = value.toBigInteger();
    boolean isUnsigned = whole.signum() > 0 && whole.bitLength() == Long.SIZE;
    if (value.compareTo(new BigDecimal(whole)) != 0
        || (whole.bitLength() >= Long.SIZE && !isUnsigned)) {
      throw conversion.error(
          row,
          value + " is not an integer of 64 bits",
          "Declare a column of fractions float. Write larger integers as strings or floats.");
    }
    Type stored = isUnsigned ? Type.UNSIGNED : Type.NUMBER;
    new ColumnConversion(conversion.file(), conversion.place(), stored, declared)
        .put(whole.longValue(), row, rows, column);
  }
}
