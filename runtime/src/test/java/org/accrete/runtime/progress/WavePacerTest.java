package org.accrete.runtime.progress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class WavePacerTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void stagesTakeTurnsWhenWavesAreSlow() {
    assertEquals(200, gapMillis(10_000, 6, 40));
  }

  @Test
  void butAYoungStageHardlyWaits() {
    assertEquals(20, gapMillis(320, 6, 40));
  }

  @Test
  void aStageThatIsAloneDoesNotWaitForSlowness() {
    assertEquals(gapMillis(10_000, 1, 1), gapMillis(10_000, 1, 40));
  }

  @Test
  void aWaveIsNotGivenUpBeforeItCouldBeBack() {
    WavePacer pacer = new WavePacer(100 * MILLISECOND, 24, 0);
    pacer.sent(0);
    pacer.sent(1_000 * MILLISECOND);
    pacer.returned(0, 1, 2_500 * MILLISECOND);
    pacer.sent(3_000 * MILLISECOND);
    assertEquals(4_500 * MILLISECOND, pacer.nanosToNext(3_000 * MILLISECOND));
  }

  private static long gapMillis(long ageMillis, int stages, long tripMillis) {
    WavePacer pacer = new WavePacer(100 * MILLISECOND, 24, 0);
    long now = ageMillis * MILLISECOND;
    pacer.sent(now - tripMillis * MILLISECOND);
    pacer.returned(now, stages, now);
    return pacer.nanosToNext(now) / MILLISECOND;
  }
}
