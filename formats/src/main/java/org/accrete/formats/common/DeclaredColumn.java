package org.accrete.formats.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import java.util.function.Function;
import org.accrete.core.columns.Type;
import org.accrete.core.columns.Values;

/**
 * The column of a relation that a file's values go into.
 *
 * @param nan the directive's option, which says what becomes of NaN and of other missing values
 * @param wrapsUnsigned whether a {@code number} takes values of 2^63 and above, as the negative
 *     numbers with the same bits. Different ids then stay different.
 * @param mayRound whether a {@code float} takes any integer, since its values will not be used
 */
public record DeclaredColumn(
    Type type, Optional<String> nan, boolean wrapsUnsigned, boolean mayRound) {
  /** The value of {@code nan} that leaves a row out. */
  public static final Optional<String> SKIP = Optional.of("skip");

  private static final long NAN = Double.doubleToRawLongBits(Double.NaN);

  public DeclaredColumn(Type type, Optional<String> nan, boolean wrapsUnsigned) {
    this(type, nan, wrapsUnsigned, false);
  }

  /** Takes only the values that the type holds. */
  public static DeclaredColumn strict(Type type) {
    return new DeclaredColumn(type, Optional.empty(), false);
  }

  /**
   * Stands in for a missing value, in a row of {@link FileDirective#readTypes}.
   *
   * @param error makes the reader's own error of a remedy, if the directive admits no such value
   */
  public void putMissing(BlockBuilder rows, int column, Function<String, RuntimeException> error) {
    String replacement = nan.orElseThrow(() -> error.apply(FileErrors.NAN_REMEDY));
    if (type == Type.SYMBOL) {
      rows.setSymbol(column, replacement.getBytes(UTF_8));
    }
    if (nan.equals(SKIP)) {
      rows.set(rows.arity() - 1, NAN);
    } else if (type != Type.SYMBOL) {
      try {
        rows.set(column, Values.parseNumeric(type, replacement));
      } catch (NumberFormatException e) {
        throw error.apply("Give nan a value that this column can hold: " + e.getMessage() + ".");
      }
    }
  }
}
