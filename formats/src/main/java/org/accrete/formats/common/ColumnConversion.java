package org.accrete.formats.common;

import java.nio.file.Path;
import java.util.Locale;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;

/**
 * Takes a typed file's column into a relation's. No value is rounded or wrapped unasked: ids that
 * had been would join with the wrong rows, silently.
 *
 * @param place the column's name in the file
 * @param stored the type that holds every value of the file's column
 * @param significantBits those of the file's floats, if it has floats
 */
public record ColumnConversion(
    Path file, String place, Type stored, int significantBits, DeclaredColumn column) {
  /** astropy keeps the mask of the column NAME in the column NAME.mask. */
  public static final String MASK_SUFFIX = ".mask";

  private static final long LARGEST_EXACT_IN_FLOAT = 1L << 53;
  private static final String WRAPPING =
      ". Or, if these are ids, read them with unsigned=\"wrap\", as the negative numbers with the"
          + " same bits";

  public ColumnConversion {
    Type declared = column.type();
    if (stored != declared && (stored == Type.SYMBOL || declared == Type.SYMBOL)) {
      throw new InputError(
          file.toString(),
          place
              + " holds "
              + name(stored)
              + " values, but its column is declared "
              + name(declared),
          "Declare the column " + name(stored) + ", and convert it in a rule if need be.");
    }
  }

  public ColumnConversion(Path file, String place, Type stored, DeclaredColumn column) {
    this(file, place, stored, Double.PRECISION, column);
  }

  /** Sets a column of the row being built to a number of the file, or to what stands in for NaN. */
  public void put(long value, long row, BlockBuilder rows, int into) {
    if (stored == Type.FLOAT && Double.isNaN(Double.longBitsToDouble(value))) {
      putMissing("NaN is not a value", row, rows, into);
    } else {
      rows.set(into, stored == column.type() ? value : apply(value, row));
    }
  }

  /**
   * The same for as many consecutive values as go over unchanged, or else for one. Returns how
   * many.
   */
  public int putAll(long[] values, int from, int most, long row, BlockBuilder rows, int into) {
    int count = 0;
    if (stored == Type.FLOAT && column.type() == Type.FLOAT) {
      while (count < most && !Double.isNaN(Double.longBitsToDouble(values[from + count]))) {
        count++;
      }
    } else if (stored == column.type()
        || (keepsBits() && column.type() == Type.NUMBER && column.wrapsUnsigned())) {
      count = most;
    } else if (keepsBits()) {
      while (count < most && values[from + count] >= 0) {
        count++;
      }
    }
    if (count == 0) {
      put(values[from], row, rows, into);
      return 1;
    }
    rows.setAll(into, values, from, count);
    return count;
  }

  /** Whether ordinary values go over unchanged. */
  public boolean keepsBits() {
    return (stored == Type.FLOAT) == (column.type() == Type.FLOAT);
  }

  /** Stands in for a value that the file lacks. The problem is reported if nothing stands in. */
  public void putMissing(String problem, long row, BlockBuilder rows, int into) {
    column.putMissing(rows, into, remedy -> error(row, problem, remedy));
  }

  /** Converts the value in a row of the file, counted from 0. */
  public long apply(long value, long row) {
    Type declared = column.type();
    if (stored == Type.FLOAT
        && column.nan().isEmpty()
        && Double.isNaN(Double.longBitsToDouble(value))) {
      throw error(row, "NaN is not a value", FileErrors.NAN_REMEDY);
    }
    if (stored == Type.FLOAT && declared != Type.FLOAT) {
      return whole(Double.longBitsToDouble(value), row);
    }
    if (stored == declared || (declared == Type.NUMBER && column.wrapsUnsigned())) {
      return value;
    }
    boolean toFloat = declared == Type.FLOAT;
    long least = toFloat && stored == Type.NUMBER ? -LARGEST_EXACT_IN_FLOAT : 0;
    if (!column.mayRound() && (value < least || (toFloat && value > LARGEST_EXACT_IN_FLOAT))) {
      String shown = stored == Type.NUMBER ? Long.toString(value) : Long.toUnsignedString(value);
      throw error(
          row,
          shown + " does not fit a column declared " + name(declared),
          "Declare the column " + name(stored) + (declared == Type.NUMBER ? WRAPPING : "") + ".");
    }
    return toFloat ? Double.doubleToRawLongBits((double) value) : value;
  }

  /** numpy and pandas keep integers as floats, beside other floats or a missing value. */
  private long whole(double value, long row) {
    if (value != Math.rint(value) || (value < 0 && column.type() == Type.UNSIGNED)) {
      throw error(
          row,
          value + " does not fit a column declared " + name(column.type()),
          "Declare the column float, and convert it in a rule if need be.");
    } else if (Math.abs(value) >= Math.scalb(1.0, significantBits)) {
      throw error(row, value + FileErrors.MAY_BE_ROUNDED, FileErrors.ROUNDING_REMEDY);
    }
    return (long) value;
  }

  public InputError error(long row, String problem, String remedy) {
    return new InputError(file.toString(), place + "[" + row + "]: " + problem, remedy);
  }

  private static String name(Type type) {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
