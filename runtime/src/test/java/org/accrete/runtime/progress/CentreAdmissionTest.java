package org.accrete.runtime.progress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class CentreAdmissionTest {
  private final CentreAdmission centres = new CentreAdmission();

  @Test
  void scoutsThatMultiplyAreLeftAloneUntilTheyHaveNowhereToGo() {
    assertEquals(21, wavesOfScouting(hop -> hop < 20 ? 100L << hop : 0));
  }

  @Test
  void scoutsOnPathsHoldTheOtherCentresForAFewHops() {
    assertEquals(8, wavesOfScouting(_ -> 100));
  }

  @Test
  void scoutsThatDieAtOnceAreGivenTimeToBegin() {
    assertEquals(3, wavesOfScouting(_ -> 0));
  }

  @Test
  void afterTheScoutsOnlyAShortageCounts() {
    var _ = wavesOfScouting(_ -> 0);
    centres.observe(1, 1000, 1000);
    assertTrue(centres.admits());
    centres.observe(-1, 0, 1000);
    assertFalse(centres.admits());
  }

  private int wavesOfScouting(IntToLongFunction frontierAtHop) {
    centres.begin(true, true);
    int waves = 0;
    for (long reached = 0; !centres.admits(); waves++) {
      reached += frontierAtHop.applyAsLong(waves);
      centres.observe(1, frontierAtHop.applyAsLong(waves), reached);
    }
    return waves;
  }
}
