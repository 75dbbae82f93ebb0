package org.accrete.cluster.consensus;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class HeadwayTest {
  private static final long LONG = Headway.PATIENCE.toNanos() + 1;

  @Test
  void onlyOneThatHasALeaderAndTakesNoStepIsGivenUp() throws IOException {
    Headway headway = new Headway(0);
    headway.check(standing(false, true), 0, LONG);
    headway.check(standing(true, false), 0, 2 * LONG);
    headway.check(standing(false, false), 1, 3 * LONG);
    headway.check(standing(false, false), 1, 3 * LONG + 1);

    assertThrows(IOException.class, () -> headway.check(standing(false, false), 1, 4 * LONG));
  }

  private static Standing standing(boolean proven, boolean leaderless) {
    return new Standing(1, true, proven, 2, 2, 9, leaderless);
  }
}
