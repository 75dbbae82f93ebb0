package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.core.columns.RowBlock;
import org.accrete.runtime.harness.FakeCoordinators.Event;
import org.accrete.runtime.harness.FakeCoordinators.Sealed;
import org.junit.jupiter.api.Test;

final class SlowSpillsTest {
  private static final int PARTITIONS = 4;
  private static final long SECOND_NANOS = 1_000_000_000;

  /**
   * Each fact is derived so often that one turn fills the other partitions' backlogs. The last rule
   * derives nothing, but probes the store, which therefore pages and cannot flush.
   */
  private static final String PROGRAM =
      """
      .decl r(x: number) .output r
      r(x) :- x = range(0, 50).
      r(y) :- r(x), k = range(0, 200), y = (x * 7 + k * 13) % 1500.
      r(x + y) :- r(x), y = x + 1500, r(y).
      """;

  @Test
  void turnsThatTakeSecondsToReadInAreNotTakenForALostMessage() {
    EngineCluster cluster = new EngineCluster(1, 1, PARTITIONS, (_, _, _, _) -> List.of());
    FakeMemory memory = cluster.node(Names.node(0)).memory;
    memory.isShort = true;
    memory.whilePagingIn = () -> cluster.delay(3 * SECOND_NANOS);
    PlanningContext context =
        new PlanningContext(
            PARTITIONS,
            1,
            Map.of(),
            Map.of(),
            Map.of(),
            Set.of(),
            List.of(),
            Map.of(),
            0,
            PlannerThresholds.DEFAULT);
    NextAction.Run first =
        (NextAction.Run) Planner.next(Compiler.compile("r.dl", PROGRAM), context);
    cluster.coordinators.start(first.stage(), Long.MAX_VALUE);

    List<Event> events = cluster.coordinators.events;
    while (events.isEmpty() && cluster.nanos() < 3600 * SECOND_NANOS) {
      cluster.tick();
    }
    assertEquals(1, events.size(), events::toString);
    Sealed sealed = assertInstanceOf(Sealed.class, events.getFirst());
    assertEquals(
        1500,
        cluster.tables.rows(sealed.stage().firstTable()).stream().mapToInt(RowBlock::rows).sum());
    assertTrue(memory.blocksPagedIn > 2 * PARTITIONS);
  }
}
