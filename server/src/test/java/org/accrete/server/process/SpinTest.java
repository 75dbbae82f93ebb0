package org.accrete.server.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.accrete.core.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SpinTest {
  /** These percentages were measured on real nodes, one of which had pauses of 9 ms. */
  @Test
  void aNodeThatKeepsBeingStoppedIsFourTimesSlowerThanABusyPeer() {
    double stopped = new Spin(4, 53).speed(29, 100);
    double busy = new Spin(30, 0).speed(61, 100);
    assertTrue(4 * stopped < busy, stopped + " against " + busy);
  }

  /** Measured with four such processes on two cores. */
  @Test
  void andThanAStarvedPeer() {
    double stopped = new Spin(19, 71).speed(50, 100);
    double starved = new Spin(19, 0).speed(48, 100);
    ExpectedFailure.of(
        "bugs/short-pauses-go-unnamed.md",
        "it passes",
        () -> assertTrue(4 * stopped < starved, "it passes: " + stopped + " against " + starved));
  }

  @Test
  void aNodeThatIsNeverStoppedKeepsItsWholeShare() {
    assertEquals(0.5, new Spin(10, 0).plus(new Spin(15, 0)).speed(100, 100));
  }
}
