package org.accrete.cli.terminal;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @Test
  void countsAreDecimalAndSizesBinary() {
    assertEquals(1_500_000, Units.parseCount("1.5M"));
    assertEquals(100_000_000, Units.parseCount("1e8"));
    assertEquals(4L << 30, Units.parseBytes("4g"));
    assertEquals(512L << 20, Units.parseBytes("512MiB"));
    assertEquals(Duration.ofSeconds(90), Units.parseTime("1.5m"));
    assertEquals("12.5k", Units.count(12_499));
    assertEquals("1.5 GiB", Units.bytes(3L << 29));
  }

  @Test
  void longTimesAreInLargerUnits() {
    assertEquals("90.0 s", Units.seconds(90));
    assertEquals("119 min 59 s", Units.seconds(7199));
    assertEquals("24 h 1 min", Units.seconds(86_460));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0", "-1G", "4 parsecs", "99999999999T"})
  void refusesWhatIsNotASize(String text) {
    assertThrows(IllegalArgumentException.class, () -> Units.parseBytes(text));
  }
}
