package org.accrete.core.plan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class FloodSizeTest {
  @Test
  void noTwoCellsShareANumber() {
    // So many partitions leave each a short range of 16 to 20 numbers.
    FloodSize size = new FloodSize(1 << 24, 100, 3);
    Set<Long> cells = new HashSet<>();
    for (int keys : new int[] {1, 15, 16, 17, 100, 400}) {
      for (long serial = 0; serial < 70L * keys; serial++) {
        long cell = size.cell(keys, keys, serial);
        assertEquals(keys, size.partitionOf(cell));
        assertTrue(cells.add(cell), keys + " keys, serial " + serial);
      }
    }
  }

  @Test
  void theCellsOfThirtyBillionKeysFitAnIntAfterADozenRewinds() {
    int keys = 25_000_000;
    long cell = FloodSize.of(30e9, 1200, 478).cell(1199, keys, 12L * keys + keys / 100);
    assertTrue(cell <= Integer.MAX_VALUE, "cell " + cell);
  }
}
