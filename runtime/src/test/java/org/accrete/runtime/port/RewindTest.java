package org.accrete.runtime.port;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Which partitions a rewind must send the repeated firings to. */
class RewindTest {
  private final Rewind first = Rewind.start(1).next(2, Map.of(0, 9, 1, 9, 2, 4), Set.of(2));

  @Test
  void itGoesBackToTheLeastThatIsCoveredButOnlyForTheRestoredPartition() {
    assertEquals(new Rewind(2, 4, 9, List.of(2)), first);
  }

  /** All now claim generation 4, though partition 2 has yet to be sent what 0 and 1 have. */
  @Test
  void aRestoredPartitionStaysBehindThroughLaterRewinds() {
    assertEquals(List.of(2), first.next(3, Map.of(0, 4, 1, 4, 2, 4), Set.of()).behind());
  }
}
