package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.StagePlan;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions by steps mean the same in every plan, and hold only the steps that they need. */
class SteppedRecursionsAgreeTest {
  private static final int VERTICES = 20;

  /** Each step passes the values one vertex along a ring, and adds 1. */
  private static final String RING =
      """
      .decl edge(from: number, to: number) .input edge
      .decl value(step: number, vertex: number, value: number)
      value(0, v, v) :- edge(v, _).
      value(i + 1, v, s + 1) :- value(i, v, _), %s, s = sum x : { edge(u, v), value(i, u, x) }.
      """;

  private final InterpretedQuery query =
      new InterpretedQuery(
          3, new PlannerThresholds(0, 100, 100, 100, 5000, Long.MAX_VALUE), new Random(1));
  private long mostTables;
  private long mostRows;

  SteppedRecursionsAgreeTest() {
    List<List<Value>> ring =
        IntStream.range(0, VERTICES)
            .mapToObj(id -> List.of(Value.of(id), Value.of((id + 1) % VERTICES)))
            .toList();
    query.loadClustered("edge", List.of(Type.NUMBER, Type.NUMBER), ring, 0);
    query.betweenStages =
        () -> {
          var tables = query.context().sealed().values();
          mostTables = Math.max(mostTables, tables.size());
          mostRows =
              Math.max(mostRows, tables.stream().mapToLong(each -> each.statistics().rows()).sum());
        };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i < 40 | ?- value(40, 0, x).",
        "!done(i) | .decl done(step: number) done(i) :- value(i, 0, 40). ?- done(_i), value(_i, 0,"
            + " x).",
        "going(i) | .decl going(step: number) going(i) :- value(i, 0, x), x != 40."
            + " ?- value(_i, 0, x), !going(_i)."
      })
  void stepsThatNothingWillReadAreFreed(String parts) {
    String[] part = parts.split(" \\| ", -1);
    String text =
        RING.formatted(part[0])
            + part[1].replace("?-", ".decl out(x: number) .output out out(x) :-");
    assertEquals(Set.of(List.of(Value.of(40))), answer(text, "out"));
    assertTrue(mostRows <= 7 * VERTICES, () -> mostRows + " rows at once");
    assertTrue(query.stages.size() <= 4 * 40, () -> query.stages.size() + " stages");
  }

  @Test
  void allStepsAreKeptInFewTables() {
    assertEquals(
        301 * VERTICES, answer(RING.formatted("i < 300") + ".output value", "value").size());
    assertTrue(mostTables <= 40, () -> mostTables + " tables at once");
    assertTrue(query.stages.size() <= 2 * 300 + 6, () -> query.stages.size() + " stages");
  }

  @Test
  void emptyStepsBetweenStartsAreSkipped() {
    String text =
        """
        .decl a(step: number, n: number) .output a
        a(0, 5). a(1000000000, 7).
        a(i + 1, n) :- a(i, m), m > 1, n = count : { a(i, _) }.
        """;
    assertEquals(4, answer(text, "a").size());
    assertTrue(query.stages.size() < 16, () -> query.stages.size() + " stages");
  }

  @Test
  void aCounterThatNothingBoundsFailsAfterAThousandSteps() {
    String text =
        ".decl a, b(step: number) .output a a(0).\na(i + 1) :- a(i), !b(i)%s. b(i) :- a(i), i < 0.";
    assertTrue(
        failure(text.formatted(""))
            .startsWith("program.dl:2:1: the recursion of `a` has not stopped after 1000 steps"));
    query.forget();
    assertEquals(1011, answer(text.formatted(", i < 1010"), "a").size());
  }

  @Test
  void anErrorFailsTheQueryAtItsStepUnlessATestLeavesItOut() {
    String text = RING.formatted("i < 9, 5 / (i - 3) < 9%s") + "?- value(9, 0, x).";
    String reason = failure(text.formatted(""));
    assertTrue(reason.startsWith("program.dl:4:1: "), reason);
    assertTrue(query.stages.stream().map(StagePlan::title).noneMatch(it -> it.contains("step 5")));
    query.forget();
    assertEquals(Set.of(), answer(text.formatted(", s < 0"), "answer"));
  }

  /** The same rows could be derived by steps, but each would wait for the last. */
  @Test
  void aCounterThatAFinishedRelationBindsNeedsNoSteps() {
    String text =
        """
        .decl total(i: number, sum: number) .output total
        total(i, i + t) :- i = range(0, 100), t = sum x : { total(i - 1, x) }.
        """;
    assertTrue(answer(text, "total").contains(List.of(Value.of(99), Value.of(4950))));
    assertTrue(query.stages.size() < 12, () -> query.stages.size() + " stages");
  }

  @Test
  void aStepIsDerivedAgainWhicheverTablesAreLost() {
    Example example =
        Example.of(
            RING.formatted("i < 18") + ".output value",
            Map.of("edge", PlansAgreeTest.pairs(0, 1, 1, 2, 2, 0, 0, 2)),
            ExampleSize.STEPS);
    for (int losses = 1; losses < 40; losses += 6) {
      InterpretedQuery lossy =
          new InterpretedQuery(2, PlannerThresholds.DEFAULT, new Random(losses));
      example
          .inputs()
          .forEach((name, rows) -> lossy.load(name, List.of(Type.NUMBER, Type.NUMBER), rows));
      int at = losses;
      Random random = new Random(losses);
      lossy.betweenStages =
          () -> {
            List<String> names = List.copyOf(lossy.context().sealed().keySet());
            if (lossy.stages.size() == at || lossy.stages.size() == at + 3) {
              lossy.drop(names.get(random.nextInt(names.size())));
            }
          };
      PlansAgreeTest.compare(example.expected(), lossy.run(example.program(), 0), lossy);
    }
  }

  @Test
  void onRandomPrograms() {
    OrderedRecursionsAgreeTest.checkRandomPrograms(ExampleSize.STEPS);
  }

  private Set<List<Value>> answer(String text, String output) {
    NextAction end = query.run(Compiler.compile(Example.FILE, text), 0);
    return Objects.requireNonNull(
        query.rows(assertInstanceOf(NextAction.Done.class, end, end::toString)).get(output));
  }

  private String failure(String text) {
    return assertInstanceOf(
            NextAction.Fail.class, query.run(Compiler.compile(Example.FILE, text), 0))
        .reason();
  }
}
