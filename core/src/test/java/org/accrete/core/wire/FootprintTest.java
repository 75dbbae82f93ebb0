package org.accrete.core.wire;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class FootprintTest {
  @Test
  void aStringCountsAsNoLessThanItsJson() {
    assertTrue(Footprint.of("\u0001".repeat(1000)) >= 6000);
    assertTrue(Footprint.of("\"\\\n\t".repeat(1000)) >= 8000);
    assertTrue(Footprint.of("x".repeat(1000)) < 1100);
  }
}
