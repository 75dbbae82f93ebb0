package org.accrete.runtime.harness;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The engine gives the same labels whether cells are broadcast, grouped, or never grown. */
class ComponentsPlansTest {
  /** Paths, a star and pairs, with leaves and with vertices that have no edge. */
  private static final String GRAPH =
      """
      .decl edge(x: number, y: number)
      edge(x * 37 % 1009, (x + 1) * 37 % 1009) :- x = range(0, 900), x % 70 != 69.
      edge(0, x) :- x = range(2000, 2060).
      edge(x, x + 1) :- x = range(3000, 3020, 2).
      .decl node(x: number)
      node(x) :- x = range(0, 3100, 97).
      """;

  private static final String OVER_EDGES =
      """
      .decl cc(x: number, max label: number)
      cc(y, c) :- cc(x, c), (edge(x, y) ; edge(y, x)).
      """;

  private static final String LOOKED_UP =
      """
      .decl same(x: number, c: number) .output same
      same(x, c) :- cc(x, c), cc(x + 1, c).
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        OVER_EDGES + "cc(x, x), cc(y, y) :- edge(x, y). .output cc",
        OVER_EDGES + "cc(x, x) :- node(x). .output cc",
        OVER_EDGES + "cc(x, x % 13), cc(x, -x) :- node(x). .output cc",
        OVER_EDGES + LOOKED_UP + "cc(x, x), cc(y, y) :- edge(x, y).",
        OVER_EDGES + LOOKED_UP + "cc(x, 5), cc(x + 1, 5) :- node(x).",
        """
        .decl link(g: symbol, x: number, y: number)
        link(g, x, y), link(g, y, x) :- edge(x, y), (g = "all" ; g = "some", x % 40 != 0).
        .decl cc(g: symbol, x: number, min label: number) .output cc
        cc(g, x, x) :- link(g, x, _).
        cc(g, y, c) :- cc(g, x, c), link(g, x, y).
        """,
        """
        .decl link(x: symbol, y: symbol)
        link(to_string(x), to_string(y)) :- edge(x, y).
        .decl cc(x: symbol, min label: symbol) .output cc
        cc(x, x), cc(y, y) :- link(x, y).
        cc(y, c) :- cc(x, c), (link(x, y) ; link(y, x)).
        """
      })
  void everyPlanGivesTheLabelsThatPropagationDoes(String rules) {
    Program program = Compiler.compile("components.dl", GRAPH + rules);
    String propagated = run(program, Long.MAX_VALUE / 1024, 0);
    assertTrue(propagated.lines().count() > 10, propagated);
    assertEquals(propagated, run(program, 0, 0), "grouped");
    assertEquals(propagated, run(program, 0, Long.MAX_VALUE), "broadcast");
  }

  private static String run(Program program, long propagatedEdges, long maxRequiredRatio) {
    EngineCluster cluster =
        new EngineCluster(
            PlannedQuery.NODES, 2, PlannedQuery.PARTITIONS, (_, _, _, _) -> List.of());
    String answer =
        new PlannedQuery(cluster)
            .run(
                program,
                new PlannerThresholds(0, 40, 2, propagatedEdges, 4, maxRequiredRatio),
                _ -> {});
    cluster.requireNoMemoryInUse();
    return answer;
  }
}
