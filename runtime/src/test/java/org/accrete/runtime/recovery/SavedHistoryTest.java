package org.accrete.runtime.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.runtime.port.Rewind;
import org.junit.jupiter.api.Test;

class SavedHistoryTest {
  private static final long SECOND = 1_000_000_000L;

  private final SavedHistory history = new SavedHistory();

  @Test
  void anEpochWhoseWavesKnowOfNoCheckpointYetTakesNothingBack() {
    for (int second = 0; second < 60; second++) {
      history.observe(second, second * SECOND);
    }
    for (int second = 60; second < 90; second++) {
      history.observe(Rewind.NOTHING, second * SECOND);
    }
    assertEquals(59, history.longSaved(rewoundTo(59)));
    assertEquals(7, history.longSaved(rewoundTo(7)));
  }

  private static List<Rewind> rewoundTo(int point) {
    return List.of(Rewind.start(1), new Rewind(2, point, point, List.of()));
  }
}
