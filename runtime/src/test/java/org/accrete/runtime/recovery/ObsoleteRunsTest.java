package org.accrete.runtime.recovery;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.core.table.Part;
import org.junit.jupiter.api.Test;

final class ObsoleteRunsTest {
  private static final long MINUTE = 60_000_000_000L;

  @Test
  void aRunGoesOnlyAWhileAfterAStreamWithoutItHasBeenConfirmed() {
    Part kept = new Part(1, 0, 1, 1, 1, 1);
    Part merged = new Part(1, 0, 2, 1, 1, 1);
    ObsoleteRuns runs = new ObsoleteRuns();
    runs.list(List.of(kept, merged));
    runs.confirm(0);
    runs.beginStream();
    runs.beginStream();
    runs.list(List.of(kept));
    assertEquals(List.of(), runs.take(MINUTE));

    runs.confirm(MINUTE);
    assertEquals(List.of(), runs.take(MINUTE + 1));
    assertEquals(List.of(merged), runs.take(2 * MINUTE));
    assertEquals(List.of(), runs.take(3 * MINUTE));
  }
}
