package org.accrete.cli.command.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.client.api.ClusterStatus;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainTest {
  /** An answer is lost, and no relation. */
  @ParameterizedTest
  @CsvSource({
    "DOWN,     , 0, 0, true",
    "UP,   DISK, 0, 0, true",
    "UP,       , 0, 0, false",
    "DOWN,     , 1, 0, false",
    "UP,   DISK, 0, 1, false"
  })
  void itGivesUpOnlyIfWaitingCannotHelp(
      ClusterStatus.State state,
      ClusterStatus.@Nullable Resource sick,
      int underReplicated,
      int moving,
      boolean givesUp) {
    ClusterStatus.Member node =
        new ClusterStatus.Member(
            "a:1", "a:1", "a", null, 1, "", state, false, false, true, 1, 0, List.of(), 4, sick,
            null);
    List<String> warnings = List.of("part of the answer is on no live node for these queries: 7");
    ClusterStatus status =
        new ClusterStatus(
            "",
            1,
            true,
            8,
            underReplicated,
            moving,
            true,
            2,
            2,
            List.of(node),
            "",
            true,
            3,
            3,
            List.of(),
            warnings,
            null);
    assertEquals(givesUp, ClusterCommand.Drain.isHeldByLostData(node, status));
  }
}
