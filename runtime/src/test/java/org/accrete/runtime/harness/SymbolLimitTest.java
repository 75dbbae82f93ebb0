package org.accrete.runtime.harness;

import static org.accrete.runtime.harness.PlannedQuery.NODES;
import static org.accrete.runtime.harness.PlannedQuery.PARTITIONS;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.IntConsumer;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.runtime.harness.FakeCoordinators.Failed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault does not reprieve a stage whose symbols fit in all the heaps, but not in their own. */
final class SymbolLimitTest {
  private static final String IN_ONE_PARTITION = "seed(0), i = range(0, 400)";
  private static final String IN_EVERY_PARTITION = "seed(i)";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onePartitionMakesNoMoreThanAHeapHolds(boolean faultComesFirst) {
    requireFailure(IN_ONE_PARTITION, faultComesFirst);
  }

  @Test
  void norDoThePartitionsThatANodeBeganWith() {
    requireFailure(IN_EVERY_PARTITION, false);
  }

  @Test
  void norDoThoseOfANodeThatBeganAfterTheFault() {
    requireFailure(IN_EVERY_PARTITION, true);
  }

  private static void requireFailure(String body, boolean faultComesFirst) {
    String text =
        """
        .decl seed(id: number) .output seed
        seed(0).
        seed(i) :- seed(0), i = range(0, 700).
        seed(strlen(cat(to_string(i), "%s"))) :- %s.
        """
            .formatted("x".repeat(20_000), body);
    Program program = Compiler.compile("flood.dl", text);
    EngineCluster cluster = new EngineCluster(NODES, 1, PARTITIONS, (_, _, _, _) -> List.of());
    cluster.heapBytes = 4 << 20;
    for (int node = 0; node < NODES; node++) {
      cluster.reboot(Names.node(node));
    }
    IntConsumer fault =
        _ -> {
          if (faultComesFirst) {
            cluster.nodes().forEach(node -> cluster.inTransit.drop("orders " + node.id));
          }
          cluster.coordinators.newEpoch();
        };
    assertThrows(
        AssertionError.class,
        () -> new PlannedQuery(cluster).run(program, PlannerThresholds.DEFAULT, fault),
        "the query completed");
    Failed failed = assertInstanceOf(Failed.class, cluster.coordinators.events.getLast());
    assertTrue(failed.failure().reason().contains("need more than 3 MiB;"), failed::toString);
  }
}
