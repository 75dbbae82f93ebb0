package org.accrete.runtime.progress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.function.LongUnaryOperator;
import org.accrete.runtime.state.FrontierStats;
import org.junit.jupiter.api.Test;

class DeltaSteppingWindowTest {
  private static final int FACTS_PER_RANK = 100;

  private final DeltaSteppingWindow horizon = new DeltaSteppingWindow(24, 0, 0);
  private long nanos;
  private long least;

  @Test
  void theWindowSettlesWhereAFifthOfTheFiringsAreInVain() {
    long window = sweep(300, width -> Math.min(width, width * width / 1_000) * FACTS_PER_RANK);
    assertEquals(200, (double) window, 60);
  }

  @Test
  void thereIsNoHorizonUntilFiringsAreWasted() {
    observe(new FrontierStats(0, 500, 10_000, 100, 0, false, false));
    assertEquals(Long.MAX_VALUE, horizon.horizon());
  }

  @Test
  void withoutWasteTheWindowOpensWide() {
    assertTrue(sweep(80, _ -> 0) > 1_000_000);
  }

  @Test
  void aFrontThatKeepsFallingIsLetGo() {
    narrow();
    for (int wave = 0; wave < 20; wave++) {
      observe(new FrontierStats(-100L * wave, 0, 10_000, 10_000, 0, true, false));
    }
    assertEquals(Long.MAX_VALUE, horizon.horizon());
    assertTrue(horizon.ordersByAge());
  }

  @Test
  void theBestPendingFactIsAlwaysWithinReach() {
    narrow();
    for (long rank :
        new long[] {Long.MIN_VALUE, -5, 1L << 62, Long.MAX_VALUE - 1, Long.MAX_VALUE}) {
      observe(new FrontierStats(rank, Long.MIN_VALUE, 0, 10_000, 0, true, false));
      assertTrue(horizon.horizon() >= rank);
    }
  }

  @Test
  void wavesAreNotHurriedForAStageWithoutLengthsOrOneThatStandsStill() {
    observe(FrontierStats.NONE);
    assertFalse(horizon.binds());
    for (int wave = 0; wave < 10; wave++) {
      observe(new FrontierStats(7, Long.MIN_VALUE, 0, 0, 0, true, false));
    }
    assertFalse(horizon.binds());
  }

  @Test
  void afterMuchWasteTheWindowFollowsTheFrontiersPace() {
    observe(new FrontierStats(0, 50_000, 1_000_000, 500_000, 500_000, false, false));
    for (int wave = 1; wave <= 100; wave++) {
      observe(new FrontierStats(10L * wave, 10L * wave + 9, 10, 0, 0, true, false));
    }
    long reach = horizon.horizon();
    assertEquals(1_000 + 160, reach);
    horizon.observe(new FrontierStats(40_000, Long.MIN_VALUE, 0, 0, 0, true, false), true, nanos);
    assertEquals(reach, horizon.horizon(), "the best fact is in transit");
    observe(new FrontierStats(40_000, Long.MIN_VALUE, 0, 0, 0, true, false));
    assertTrue(horizon.horizon() >= 40_000);
  }

  @Test
  void aFirstBurstOfWasteIsNothingBesideALargeInput() {
    DeltaSteppingWindow large = new DeltaSteppingWindow(24, 100_000_000, 0);
    FrontierStats burst = new FrontierStats(0, 50_000, 1_000_000, 500_000, 500_000, false, false);
    large.observe(burst, true, 1_000_000);
    observe(burst);

    assertTrue(large.horizon() >= 25_000);
    assertEquals(0, horizon.horizon());
  }

  @Test
  void aWideWindowGrowsWithTheFrontierAndOutlastsAnEpoch() {
    observe(new FrontierStats(0, 2_000, 1_000, 1_000, 0, false, false));
    for (int wave = 1; wave <= 100; wave++) {
      horizon.beginEpoch(nanos);
      observe(new FrontierStats(wave, wave, 0, 0, 0, true, false));
      observe(new FrontierStats(wave - 1, wave, 0, 0, 0, true, false));
      observe(new FrontierStats(wave, wave, 10_000, 0, 0, true, false));
    }

    assertFalse(horizon.ordersByAge());
    assertEquals(1_500, (double) horizon.horizon(), 500);
  }

  /** One wave in which nearly all firings were wasted. */
  private void narrow() {
    observe(new FrontierStats(least, least + 10, 1_000, 1_000, 0, false, false));
    assertTrue(horizon.horizon() <= least + 10);
  }

  /** Every wave finds the last window fired. Returns the final window. */
  private long sweep(int waves, LongUnaryOperator wasteByWidth) {
    narrow();
    for (int wave = 0; wave < waves && horizon.horizon() < Integer.MAX_VALUE; wave++) {
      long width = horizon.horizon() - least + 1;
      least += width;
      observe(
          new FrontierStats(
              least,
              least,
              width * FACTS_PER_RANK,
              wasteByWidth.applyAsLong(width),
              0,
              true,
              false));
    }
    return horizon.horizon() - least;
  }

  private void observe(FrontierStats frontier) {
    nanos += 1_000_000;
    horizon.observe(frontier, false, nanos);
  }
}
