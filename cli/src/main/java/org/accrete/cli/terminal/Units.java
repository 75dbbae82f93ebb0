package org.accrete.cli.terminal;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Counts, sizes and times as people write them. The parsers throw IllegalArgumentException. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("([0-9]+(?:\\.[0-9]+)?(?:e[0-9]{1,2})?) ?([a-z]*)");

  private Units() {}

  /** Such as 950, 12.5k or 3.1M. */
  public static String count(long count) {
    return scaled(count, 1000, "", "k", "M", "G", "T");
  }

  public static String bytes(long bytes) {
    return scaled(bytes, 1024, " B", " KiB", " MiB", " GiB", " TiB");
  }

  public static String seconds(double seconds) {
    long whole = (long) seconds;
    if (whole >= 7200) {
      return whole / 3600 + " h " + whole / 60 % 60 + " min";
    }
    return whole < 120 ? tenths(seconds) + " s" : whole / 60 + " min " + whole % 60 + " s";
  }

  /** Such as "1 row" or "2 rows". */
  public static String plural(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  public static long parseCount(String text) {
    return parse(
        text,
        "a count such as 5000, 250k, 100M or 2G",
        unit ->
            switch (unit) {
              case "" -> 1;
              case "k" -> 1_000;
              case "m" -> 1_000_000;
              case "g", "b" -> 1_000_000_000;
              default -> 0;
            });
  }

  public static long parseBytes(String text) {
    return parse(
        text,
        "a size such as 512M or 4G",
        unit ->
            switch (unit) {
              case "", "b" -> 1;
              case "k", "kb", "kib" -> 1L << 10;
              case "m", "mb", "mib" -> 1L << 20;
              case "g", "gb", "gib" -> 1L << 30;
              case "t", "tb", "tib" -> 1L << 40;
              default -> 0;
            });
  }

  public static Duration parseTime(String text) {
    return Duration.ofMillis(
        parse(
            text,
            "a time such as 30s, 10m or 2h",
            unit ->
                switch (unit) {
                  case "ms" -> 1;
                  case "", "s" -> 1_000;
                  case "m", "min" -> 60_000;
                  case "h" -> 3_600_000;
                  default -> 0;
                }));
  }

  private interface Scale {
    /** How much one of the unit is, or 0 if there is no such unit. */
    long of(String unit);
  }

  private static long parse(String text, String wanted, Scale scale) {
    Matcher parts = QUANTITY.matcher(text.toLowerCase(Locale.ROOT).replace("_", ""));
    if (parts.matches()) {
      BigDecimal value =
          new BigDecimal(parts.group(1)).multiply(BigDecimal.valueOf(scale.of(parts.group(2))));
      if (value.toBigInteger().signum() > 0 && value.toBigInteger().bitLength() < Long.SIZE) {
        return value.longValue();
      }
    }
    throw new IllegalArgumentException("'" + text + "' is not " + wanted);
  }

  private static String scaled(long value, int step, String... units) {
    double scaled = (double) value;
    int unit = 0;
    for (; scaled >= step && unit < units.length - 1; unit++) {
      scaled /= step;
    }
    return (unit == 0 ? Long.toString(value) : tenths(scaled)) + units[unit];
  }

  private static String tenths(double value) {
    long tenths = Math.round(value * 10);
    return tenths / 10 + "." + tenths % 10;
  }
}
