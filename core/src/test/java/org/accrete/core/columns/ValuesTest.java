package org.accrete.core.columns;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ValuesTest {
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void whateverIsPrintedReadsBackToTheSameBits() {
    long[] extremes = {0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 0x7FF0L << 48, 0xFFF0L << 48};
    LongStream.concat(Arrays.stream(extremes), new Random(1).longs(100_000))
        .forEach(bits -> {
          for (Type type : List.of(Type.NUMBER, Type.UNSIGNED, Type.FLOAT)) {
            boolean isFloat =
                bits != Long.MIN_VALUE && !Double.isNaN(Double.longBitsToDouble(bits));
            if (type != Type.FLOAT || isFloat) {
              assertEquals(bits, Values.parseNumeric(type, Values.print(type, bits, symbols)));
            }
          }
        });
  }

  @Test
  void floatsPrintWithNoNeedlessDigits() {
    for (String text :
        List.of(
            "0",
            "3",
            "0.1",
            "1200",
            "0.0001",
            "1e-05",
            "1.5e+17",
            "-inf",
            "5e-324",
            "1e-323",
            "1.5e-323")) {
      assertEquals(text, Values.print(Type.FLOAT, Values.parseNumeric(Type.FLOAT, text), symbols));
    }
  }

  @Test
  void negativeZeroIsReadAsZero() {
    for (String text : List.of("-0", "-0.00", "-1e-400")) {
      assertEquals(0, Values.parseNumeric(Type.FLOAT, text), text);
    }
  }

  @Test
  void whatIsNotAValueIsRefused() {
    for (String text :
        List.of("", "-", "--1", "0x", "0x-1", "1 ", "1.0", "\u0661", "9223372036854775808")) {
      assertThrows(NumberFormatException.class, () -> Values.parseNumeric(Type.NUMBER, text), text);
    }
    assertThrows(NumberFormatException.class, () -> Values.parseNumeric(Type.UNSIGNED, "-1"));
    for (String text : List.of("", ".", "nan", "1f", "1e", "1e999")) {
      assertThrows(NumberFormatException.class, () -> Values.parseNumeric(Type.FLOAT, text), text);
    }
  }
}
