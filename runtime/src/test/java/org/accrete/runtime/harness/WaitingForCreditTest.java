package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.time.Activity;
import org.accrete.core.time.Tally;
import org.junit.jupiter.api.Test;

/** What workers tell the node's meter when their rows do not arrive. */
final class WaitingForCreditTest {
  private static final String PAIRS =
      """
      .decl pair(x: number, y: number)
      .decl pairs(n: number) .output pairs
      pair(0, 0).
      pair(x, y) :- pair(0, 0), x = range(0, 200), y = range(0, 200).
      pairs(n) :- n = count : { pair(_, _) }.
      """;

  private final EngineCluster cluster =
      new EngineCluster(
          PlannedQuery.NODES,
          1,
          PlannedQuery.PARTITIONS,
          (_, _, traffic, _) -> List.of(traffic.name()));

  @Test
  void aSenderWaitsForCreditUntilItsRowsArrive() {
    String answer =
        new PlannedQuery(cluster)
            .run(
                Compiler.compile("pairs.dl", PAIRS),
                PlannerThresholds.DEFAULT,
                stage -> {
                  if (stage == 0) {
                    cluster.inTransit.hold("FACTS");
                    tick(2_000);
                    long before = creditNanos();
                    tick(500);
                    assertTrue(creditNanos() - before >= 499_000_000);
                    cluster.inTransit.release("FACTS");
                  }
                });
    assertEquals("pairs(40000)\n", answer);
    tick(100);
    long atEnd = creditNanos();
    tick(100);
    assertEquals(atEnd, creditNanos());
    long rows =
        cluster.nodes().stream().mapToLong(node -> node.time.read().count(Tally.VECTOR_ROWS)).sum();
    assertTrue(rows >= 40_000, rows + " rows");
  }

  private void tick(int times) {
    for (int i = 0; i < times; i++) {
      cluster.tick();
    }
  }

  private long creditNanos() {
    return cluster.nodes().stream()
        .mapToLong(node -> node.time.read().nanos(Activity.WAITING_FOR_CREDIT))
        .sum();
  }
}
