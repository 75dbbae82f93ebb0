package org.accrete.cli.command;

import java.time.Duration;
import java.util.function.Function;
import org.accrete.cli.terminal.Units;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the values of options, or says what is wrong with them. */
public final class OptionConverters {
  private OptionConverters() {}

  /** For options that take a size. */
  public static final class Bytes implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return OptionConverters.convert(text, Units::parseBytes);
    }
  }

  /** For options that take a size, or 0 for none. */
  public static final class BytesOrZero implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return text.equals("0") ? 0L : OptionConverters.convert(text, Units::parseBytes);
    }
  }

  /** For options that take a large count. */
  public static final class Count implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      return OptionConverters.convert(text, Units::parseCount);
    }
  }

  /** For options that take a small count. */
  public static final class Positive implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      if (!text.matches("[1-9][0-9]{0,5}")) {
        throw new TypeConversionException("'" + text + "' is not a whole number from 1 to 999999");
      }
      return Integer.valueOf(text);
    }
  }

  /** For every option that takes a time. */
  public static Duration time(String text) {
    return convert(text, Units::parseTime);
  }

  private static <T> T convert(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
