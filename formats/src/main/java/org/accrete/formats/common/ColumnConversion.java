package org.accrete.formats.common;

import java.nio.file.Path;
import java.util.Locale;
import java.util.function.BiFunction;
import org.accrete.core.columns.Type;
import org.accrete.core.rows.InputError;

/**
 * Takes a typed file's column into a relation's. No value is rounded or wrapped unasked: ids that
 * had been would join with the wrong rows, silently.
 *
 * @param place the column's name in the file
 * @param stored the type that holds every value of the file's column
 */
public record ColumnConversion(Path file, String place, Type stored, DeclaredColumn column) {
  /** astropy keeps the mask of the column NAME in the column NAME.mask. */
  public static final String MASK_SUFFIX = ".mask";

  private static final long LARGEST_EXACT_IN_FLOAT = 1L << 53;
  private static final String WRAPPING =
      ". Or, if these are ids, read them with unsigned=\"wrap\", as the negative numbers with the"
          + " same bits";

  public ColumnConversion {
    Type declared = column.type();
    boolean integers = stored == Type.NUMBER || stored == Type.UNSIGNED;
    if (stored != declared && (!integers || declared == Type.SYMBOL)) {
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

  /** Converts the value in a row of the file, counted from 0. */
  public long apply(long value, long row) {
    Type declared = column.type();
    if (stored == Type.FLOAT
        && !column.passesNaN()
        && Double.isNaN(Double.longBitsToDouble(value))) {
      throw error(row, "NaN is not a value", FileErrors.NAN_REMEDY);
    }
    if (stored == declared || (declared == Type.NUMBER && column.wrapsUnsigned())) {
      return value;
    }
    boolean toFloat = declared == Type.FLOAT;
    long least = toFloat && stored == Type.NUMBER ? -LARGEST_EXACT_IN_FLOAT : 0;
    if (value < least || (toFloat && value > LARGEST_EXACT_IN_FLOAT)) {
      String shown = stored == Type.NUMBER ? Long.toString(value) : Long.toUnsignedString(value);
      throw error(
          row,
          shown + " does not fit a column declared " + name(declared),
          "Declare the column " + name(stored) + (declared == Type.NUMBER ? WRAPPING : "") + ".");
    }
    return toFloat ? Double.doubleToRawLongBits((double) value) : value;
  }

  /** What stands for a value that its mask hides: NaN, if the directive says what becomes of it. */
  public long masked(long row) {
    return masked(column, (problem, remedy) -> error(row, problem, remedy));
  }

  /** The same for any reader, which makes its own error of a problem and its remedy. */
  public static long masked(
      DeclaredColumn column, BiFunction<String, String, RuntimeException> error) {
    boolean isFloat = column.type() == Type.FLOAT;
    if (isFloat && column.passesNaN()) {
      return Double.doubleToRawLongBits(Double.NaN);
    }
    throw error.apply(
        "the value is masked",
        isFloat
            ? FileErrors.NAN_REMEDY
            : "Fill it in, say with -1, or also read the column of the same name with "
                + MASK_SUFFIX
                + ", and test that in a rule.");
  }

  public InputError error(long row, String problem, String remedy) {
    return new InputError(file.toString(), place + "[" + row + "]: " + problem, remedy);
  }

  private static String name(Type type) {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
