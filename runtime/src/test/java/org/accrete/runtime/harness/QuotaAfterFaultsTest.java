package org.accrete.runtime.harness;

import static org.accrete.runtime.harness.PlannedQuery.AS_IF_LARGE;
import static org.accrete.runtime.harness.PlannedQuery.NODES;
import static org.accrete.runtime.harness.PlannedQuery.PARTITIONS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import org.accrete.compiler.Compiler;
import org.accrete.runtime.harness.FakeCoordinators.Rewound;
import org.accrete.runtime.port.StageProgress;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows that pass an exchange are sent to every partition again after a rewind. */
final class QuotaAfterFaultsTest {
  private static final int ROWS = 6_000;
  private static final String JOIN =
      """
      .pragma "disable-passes" "inline-relations"
      .decl e(a: number, b: number)
      .decl r(a: number, c: number, x: float) .output r
      e(a, (a * 1003 + 7) %% %1$d) :- a = range(0, %1$d).
      r(a, c, sin(to_float(a + c))) :- e(a, b), e(b, d), e(d, c).
      """
          .formatted(ROWS);

  private long peakBytes;
  private int faults;
  private boolean checkpoints;

  @ParameterizedTest
  @ValueSource(
      strings = {"crash", "leader's crash", "leader's crash after checkpoints", "handover"})
  void aFaultNeitherUsesUpTheQuotaNorLiftsIt(String kind) {
    checkpoints = kind.endsWith("checkpoints");
    Consumer<EngineCluster> fault =
        switch (kind) {
          case "crash" -> cluster -> cluster.crash(Names.node(1));
          case "leader's crash", "leader's crash after checkpoints" ->
              cluster -> cluster.crash(Names.node(0));
          default -> cluster -> cluster.coordinators.handOver(1);
        };
    String expected = run(Long.MAX_VALUE, _ -> {});
    long needed = peakBytes;

    assertEquals(expected, run(needed * 12 / 10, fault));
    AssertionError failure = assertThrows(AssertionError.class, () -> run(needed * 8 / 10, fault));
    assertTrue(String.valueOf(failure.getMessage()).contains("relation r grew"), failure::toString);
    assertEquals(3, faults);
  }

  /** The fault comes once {@code r} has six tenths of its rows. */
  private String run(long quotaBytes, Consumer<EngineCluster> fault) {
    EngineCluster cluster = new EngineCluster(NODES, 1, PARTITIONS, (_, _, _, _) -> List.of());
    PlannedQuery query = new PlannedQuery(cluster);
    query.quotaBytes = quotaBytes;
    int faultsBefore = faults;
    return query.run(
        Compiler.compile("join.dl", JOIN),
        AS_IF_LARGE,
        _ -> {
          cluster.tick();
          cluster.delay(checkpoints ? 40_000_000_000L : 0);
          while (cluster.coordinators.events.stream().allMatch(Rewound.class::isInstance)) {
            StageProgress seen = cluster.progress().orElse(null);
            if (seen != null && seen.joined() > 0) {
              peakBytes = Math.max(peakBytes, seen.memoryBytes());
              if (faults == faultsBefore && seen.rowsByStore().getFirst() > ROWS * 6 / 10) {
                faults++;
                fault.accept(cluster);
              }
            }
            cluster.delay(checkpoints ? 10_000_000 : 0);
            cluster.tick();
          }
        });
  }
}
