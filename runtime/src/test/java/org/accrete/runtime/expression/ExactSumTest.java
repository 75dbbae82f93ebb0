package org.accrete.runtime.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;

class ExactSumTest {
  @Test
  void floatsOfAnySizeAreSummedInPartsAndRoundedOnce() {
    Random random = new Random(1);
    for (int trial = 0; trial < 3000; trial++) {
      int lowest = random.nextInt(-1130, 900);
      int terms = random.nextInt(1, 12);
      BigDecimal expected = BigDecimal.ZERO;
      ExactSum total = new ExactSum(Type.FLOAT);
      for (int term = 0; term < terms; term++) {
        double value = Math.scalb((double) (random.nextLong() >> 10), lowest + random.nextInt(60));
        expected = expected.add(new BigDecimal(value));
        ExactSum part = new ExactSum(Type.FLOAT);
        part.add(Double.doubleToLongBits(value));
        for (int limb = 0; limb < part.limbs() - 1; limb++) {
          total.addLimb(limb, part.limb(limb));
        }
      }
      assertEquals(expected.doubleValue(), total.dividedBy(1));
      BigDecimal mean = expected.divide(BigDecimal.valueOf(terms), new MathContext(1200));
      assertEquals(mean.doubleValue(), total.dividedBy(terms));
    }
  }

  @Test
  void floatsOfFewDigitsAreRoundedOnce() {
    Random random = new Random(2);
    for (int trial = 0; trial < 10_000; trial++) {
      int lowest = random.nextInt(-1074, 900);
      int terms = random.nextInt(1, 8);
      BigDecimal expected = BigDecimal.ZERO;
      ExactSum sum = new ExactSum(Type.FLOAT);
      for (int term = 0; term < terms; term++) {
        int shift = List.of(0, 1, 20, 52, 53, 54, 73, 74, 107).get(random.nextInt(9));
        double value = Math.scalb((double) random.nextInt(-3, 4), lowest + shift);
        expected = expected.add(new BigDecimal(value));
        sum.add(Double.doubleToLongBits(value));
      }
      assertEquals(expected.doubleValue(), sum.dividedBy(1));
      BigDecimal mean = expected.divide(BigDecimal.valueOf(terms), 1200, RoundingMode.HALF_EVEN);
      assertEquals(mean.doubleValue(), sum.dividedBy(terms), 0);
    }
  }

  @Test
  void billionsOfValuesDoNotOverflowALimb() {
    long values = (1L << 31) + 5;
    ExactSum part = new ExactSum(Type.NUMBER);
    for (long i = 0; i < values; i++) {
      part.add(-1);
    }
    assertEquals(-values, part.integer().longValueExact());
    ExactSum total = new ExactSum(Type.NUMBER);
    for (int limb = 0; limb < part.limbs(); limb++) {
      total.addLimb(limb, part.limb(limb));
    }
    assertEquals(-values, total.integer().longValueExact());
  }

  @Test
  void aSumMayPassThroughOverflowOnItsWay() {
    ExactSum sum = new ExactSum(Type.NUMBER);
    for (long value : new long[] {Long.MAX_VALUE, Long.MAX_VALUE, Long.MIN_VALUE, -5}) {
      sum.add(value);
    }
    assertEquals(Long.MAX_VALUE - 6, sum.integer().longValueExact());
  }
}
