package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.GatheredRecursion;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.TopologicalRecursion;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shapes whose plain evaluation is quadratic take joins in proportion to their input. */
class PlannedWasteTest {
  private static final String EDGES = ".decl edge(x: number, y: number, w: number) .input edge\n";
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER);
  private static final String LONGEST =
      """
      .decl best(x: number, max d: number) .output best
      best(0, 0).
      best(y, d + w) :- best(x, d), edge(x, y, w).
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        LONGEST,
        """
        .decl best(x: number, min d: float) .output best
        best(x, 0) :- edge(x, _, _).
        best(y, d - to_float(w)) :- best(x, d), edge(x, y, w), w > 2.
        best(y, d - 1) :- best(x, d), edge(x, y, _).
        """,
        """
        .decl best(s: number, x: number, max d: number) .output best
        best(s, s, 0) :- edge(s, _, _), s < 3.
        best(s, y, d + w) :- best(s, x, d), edge(x, y, w), y != s + 5.
        """,
        """
        .decl best(x: number, max d: number) .output best
        best(x, x) :- edge(x, _, 1).
        best(y, d + w) :- best(x, d), edge(x, y, w), d > 12.
        """,
        """
        .decl best(x: number, max d: number) .output best
        best(9, 1).
        best(y, d + 12 / (x - 4)) :- best(x, d), edge(x, y, _).
        """,
        """
        .decl best(x: number, max d: number) .output best
        best(0, 9223372036854775790).
        best(y, d + w) :- best(x, d), edge(x, y, w).
        """,
        """
        .decl best(x: number, min d: number) .output best
        best(0, 0).
        best(y, d - w) :- best(x, d), edge(x, y, w).
        best(x, d + 1000) :- best(y, d), edge(x, y, 3), y > 20.
        """
      })
  void topologicalOrderGivesTheFixpointEvenWithCyclesTestsAndErrors(String rules) {
    for (int seed = 0; seed < 4; seed++) {
      Random random = new Random(seed);
      Example example = Example.of(EDGES + rules, Map.of("edge", acyclic(40, random)));
      InterpretedQuery query = over(example.inputs().getOrDefault("edge", List.of()), seed);
      query.observedRows.put(TopologicalRecursion.observationOf("best"), 1L);
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), seed), query);
      assertTrue(hasStage(query, "best.in order"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        .decl best(x: number, min d: number) .output best
        best(0, 0).
        best(y, d + w) :- best(x, d), (edge(x, y, w); edge(y, x, w)), d < 40.
        """,
        """
        .decl best(x: number) .output best
        best(0).
        best(z) :- best(x), edge(x, y, _), edge(y, z, _), !edge(z, _, 9).
        """
      })
  void aGatheredRecursionExchangesNoRows(String rules) {
    Example example = Example.of(EDGES + rules, Map.of("edge", acyclic(60, new Random(1))));
    InterpretedQuery query = over(example.inputs().getOrDefault("edge", List.of()), 1);
    query.observedRows.put(GatheredRecursion.observationOf("best"), 1L);
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
    StagePlan stage = query.stages.stream().filter(StagePlan::recursive).findFirst().orElseThrow();
    assertEquals(
        List.of(new Route.Hashed(List.of())), stage.stores().stream().map(Store::route).toList());
    assertTrue(
        stage.pipelines().stream()
            .flatMap(each -> each.steps().stream())
            .noneMatch(Step.Exchange.class::isInstance));
  }

  @Test
  void topologicalOrderJoinsEachLinkOnce() {
    List<List<Value>> edges = acyclic(2_000, new Random(1));
    InterpretedQuery query = over(edges, 1);
    query.observedRows.put(TopologicalRecursion.observationOf("best"), 1L);
    answer(query, LONGEST);
    assertTrue(query.joined <= edges.size(), query.joined + " joins");
  }

  @Test
  void onlyValuesThatImproveAlongManyLinksAreOrdered() {
    InterpretedQuery query = over(acyclic(8_000, new Random(1)), 1);
    assertEquals(
        List.of(true, true, false, false, false),
        List.of(
            isOrdered(query, LONGEST, 1 << 18),
            isOrdered(query, LONGEST.replace("max", "min").replace("+", "-"), 1 << 18),
            isOrdered(query, LONGEST, 1 << 10),
            isOrdered(query, LONGEST.replace("max", "min"), 1 << 18),
            isOrdered(query, LONGEST.replace("d + w", "min(d, w)"), 1 << 18)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        .decl next(a: number, b: number) .output next
        next(a, b) :- edge(p, a, _), b = min c : { edge(p, c, _), c > a }.
        """,
        """
        .decl next(a: number, min b: number) .output next
        next(a, b) :- edge(p, a, _), edge(p, b, _), a + 1 <= b.
        """,
        """
        .decl later, next(a: number, b: number) .output next
        later(a, b) :- edge(p, a, _), edge(p, b, _), a < b.
        .decl last(b: number, max a: number)
        last(b, a) :- later(a, b).
        next(a, b) :- last(b, a).
        """
      })
  void theNextValueIsFoundBySorting(String rules) {
    assertSorts(rules, 4_000, PlannerThresholds.DEFAULT);
    // By default, a quarter of those pairs are cheaper to join.
    assertSorts(
        rules,
        2_000,
        new PlannerThresholds(1 << 17, 2_000, 1 << 17, 1 << 14, 1 << 18, Long.MAX_VALUE));
  }

  private static void assertSorts(String rules, int rows, PlannerThresholds thresholds) {
    InterpretedQuery query = new InterpretedQuery(3, thresholds, new Random(1));
    query.loadClustered(
        "edge", TYPES, IntStream.range(0, rows).mapToObj(id -> row(7, 3L * id, 0)).toList(), 0);
    assertEquals(
        Set.copyOf(IntStream.range(1, rows).mapToObj(id -> row(3L * id - 3, 3L * id)).toList()),
        answer(query, rules));
    assertTrue(query.joined <= 5L * rows, query.joined + " joins");
  }

  @Test
  void componentsAtSeveralThresholdsAreContracted() {
    int links = 1_500;
    InterpretedQuery query =
        over(IntStream.range(0, links).mapToObj(x -> row(x, x + 1, x == 700 ? 1 : 5)).toList(), 1);
    Set<List<Value>> labels =
        answer(
            query,
            """
            .decl level(t: number) level(0). level(3).
            .decl cluster(t: number, v: number, min label: number) .output cluster
            cluster(t, v, v) :- level(t), (edge(v, _, _); edge(_, v, _)).
            cluster(t, y, c) :- cluster(t, x, c), (edge(x, y, p); edge(y, x, p)), p >= t.
            """);
    List<List<Value>> expected = new ArrayList<>();
    for (int v = 0; v <= links; v++) {
      expected.addAll(List.of(row(0, v, 0), row(3, v, v > 700 ? 701 : 0)));
    }
    assertEquals(Set.copyOf(expected), labels);
    assertTrue(query.joined <= 30L * 2 * links, query.joined + " joins");
  }

  private static boolean isOrdered(InterpretedQuery query, String rules, long joins) {
    return Planner.isWorthReplanning(
        Compiler.compile("p.dl", EDGES + rules),
        query.context(),
        Map.of(TopologicalRecursion.observationOf("best"), joins));
  }

  private static boolean hasStage(InterpretedQuery query, String title) {
    return query.stages.stream().anyMatch(stage -> stage.title().contains(title));
  }

  /** Three edges lead from each vertex to some of the next few, and may join the same two. */
  private static List<List<Value>> acyclic(int vertices, Random random) {
    return IntStream.range(0, 3 * vertices)
        .mapToObj(at -> row(at / 3, at / 3 + 1 + random.nextInt(4), 1 + random.nextInt(9)))
        .distinct()
        .toList();
  }

  private static InterpretedQuery over(List<List<Value>> edges, int seed) {
    InterpretedQuery query = new InterpretedQuery(3, PlannerThresholds.DEFAULT, new Random(seed));
    query.loadClustered("edge", TYPES, edges, 0);
    return query;
  }

  private static Set<List<Value>> answer(InterpretedQuery query, String rules) {
    NextAction end = query.run(Compiler.compile("p.dl", EDGES + rules), 0);
    return List.copyOf(query.rows(assertInstanceOf(NextAction.Done.class, end)).values())
        .getFirst();
  }

  private static List<Value> row(long... values) {
    return LongStream.of(values).<Value>mapToObj(Value::of).toList();
  }
}
