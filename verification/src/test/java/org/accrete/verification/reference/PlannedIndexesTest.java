package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Store;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What one query keeps makes the next one cheaper, and never changes how it ends. */
class PlannedIndexesTest {
  private static final String LINEAGE =
      """
      .decl member(p: number, s: number, h: number) .input member
      .decl start(h: number) .input start
      .decl traced(h: number) .output traced
      .decl shared(h: number, a: number, count p: number) .output shared
      traced(h) :- start(h).
      traced(a) :- shared(_, a, n), n >= 3.
      shared(h, a, p) :- traced(h), member(p, s, h), member(p, s - 1, a).
      shared(h, a, p) :- traced(h), member(p, s, h), !member(p, s - 1, _), member(p, s - 2, a).
      """;

  private static final String TRACING =
      """
      .decl member(p: number, s: number, h: number) .input member
      .decl start(h: number) .input start
      .decl traced(h: number) .output traced
      traced(h) :- start(h).
      """;
  private static final String BACKWARDS =
      "traced(a) :- traced(h), member(p, s + 1, h), member(p, s, a).";

  private InterpretedQuery query = emptyCluster();
  private final Map<String, List<List<Value>>> inputs = new TreeMap<>();

  @Test
  void aLookupBuildsNoViewButUsesOneThatIsThere() {
    Program program = given(LINEAGE, "member", members(), 905);
    run(program, 2);
    assertEquals(0, rowsInKeptJoins());
    start(LongStream.range(900, 912).toArray());
    run(program, 1);
    assertTrue(rowsInKeptJoins() > 0);
    start(905);
    run(program, 1);
    assertTrue(query.joined < members().size(), query.joined + " joins");
  }

  @Test
  void oneSeedWithTheRowsOfManyIsNoLookup() {
    List<List<Value>> members = members();
    LongStream.range(1000, 1400).forEach(particle -> members.add(row(particle, 9L, 905L)));
    run(given(LINEAGE, "member", members, 905), 1);
    assertTrue(rowsInKeptJoins() > 0);
  }

  @Test
  void aScanSendsOnlyTheRowsWithinTheBoundsOfWhatItJoins() {
    String rules = ".decl held(p: number) .output held held(p) :- member(p, _, h), start(h).";
    run(given(LINEAGE, "member", members(), LongStream.range(900, 960).toArray()), 1);
    Program program = Compiler.compile(Example.FILE, TRACING + rules);
    query.forget();
    String plan = Planner.explain(program, query.context());
    assertTrue(plan.contains("keep if h >= 900"), plan);
    run(program, 1);
  }

  @Test
  void aQueryFromManySeedsCountsOnceWithOneIndexOfTheRelation() {
    Program program = given(LINEAGE, "member", members(), LongStream.range(900, 912).toArray());
    run(program, 1);
    assertEquals(1, keptTables(name -> name.contains("(0,1,2)/0,1,2 by")));
    run(program, 1);
    assertTrue(query.joined < members().size(), query.joined + " joins");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "shared(h, a, p) :- traced(h), member(p, s, h), member(p, s - 2, a), s > 4.",
        "shared(h, a, p) :- traced(h), member(p, s, h), member(p, s - 2, a), h < 500.",
        "shared(h, a, p) :- traced(a), member(p, s, h), member(p, s - 2, a).",
        "shared(h, a, s) :- traced(h), member(p, s, h), member(p, s - 1, a).",
        "shared(905, 805, 7). shared(905, 1, 7)."
      })
  void countsAreKeptOnlyIfEveryWitnessIsCountedTogether(String more) {
    run(given(LINEAGE + more, "member", members(), LongStream.range(900, 912).toArray()), 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"min", "max"})
  void theBestCandidateIsTriedFirst(String mark) {
    String text =
        LINEAGE
            + """
            .decl arrival(p: number, %s s: number) .output arrival
            .decl asked(p: number)
            asked(p) :- start(h), member(p, _, h), p < 30.
            arrival(p, s) :- asked(p), member(p, s, a), traced(a), !start(a).
            """
                .formatted(mark);
    run(given(text, "member", members(), LongStream.range(900, 912).toArray()), 2);
    assertTrue(
        query.stages.stream()
            .anyMatch(stage -> stage.title().contains("confirmed candidates for arrival")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"min", "max"})
  void twoHeadsOfOneRuleHaveCandidatesOfTheirOwn(String mark) {
    String text =
        LINEAGE
            + """
            .decl arrival(p: number, q: number, %s s: number) .output arrival
            .decl asked(p: number, q: number)
            asked(p, p + 1000) :- start(h), member(p, _, h), p < 30.
            arrival(p, q, s), arrival(q, p, s) :- asked(p, q), member(p, s, a), traced(a), !start(a).
            """
                .formatted(mark);
    run(given(text, "member", members(), LongStream.range(900, 912).toArray()), 2);
    assertTrue(
        query.stages.stream()
            .anyMatch(stage -> stage.title().contains("confirmed candidates for arrival")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t < s, t >= s - 2",
        "s > t, s - 3 < t",
        "s <= t + 2, s >= t",
        "t > s + 1, t < s + 4"
      })
  void aNarrowBandIsLookedUpAndNotFiltered(String band) {
    String text =
        TRACING + "traced(a) :- traced(h), member(p, s, h), member(p, t, a), " + band + ".";
    run(given(text, "member", members(), 405), 1);
    assertTrue(query.joined < 7L * members().size(), query.joined + " joins");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t < s, t >= s - 2",
        "t < s, t > s - 3",
        "t > s, t <= s + 2",
        "t >= s - 1, t < s + 2"
      })
  void aBandNeitherMakesAFaultNorHidesOne(String band) {
    String text =
        TRACING + "traced(a) :- traced(h), member(p, s, h), member(p, t, a), " + band + ".";
    for (long edge : new long[] {Long.MIN_VALUE, Long.MAX_VALUE - 3}) {
      for (int pair = 0; pair < 16; pair++) {
        List<List<Value>> members = members();
        members.add(row(500, edge + pair / 4, 905));
        members.add(row(500, edge + pair % 4, 7777));
        query = emptyCluster();
        Program program = given(text, "member", members, 905);
        boolean fails =
            !(ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE))
                instanceof Outcome.Fixpoint);
        assertEquals(fails, query.run(program, 0) instanceof NextAction.Fail, edge + " " + pair);
      }
    }
  }

  @Test
  void aSetThatOnlyHandsRowsOnIsNotDerived() {
    String text =
        """
        .decl halo(id: number, next: number) .input halo
        .decl start(id: number) .input start
        .decl step(later: number, earlier: number)
        .decl before(id: number) .output before
        before(h) :- start(h).
        step(n, h) :- before(n), halo(h, n).
        before(h) :- step(_, h), h != 53.
        """;
    run(given(text, "halo", chainsOfTen(2_000), 59), 2);
    assertEquals(
        List.of("before"),
        query.stages.stream().flatMap(stage -> stage.stores().stream()).map(Store::name).toList());
  }

  @Test
  void aRelationThatWouldBeReadWidelyIsScannedAndNotIndexed() {
    String text =
        """
        .decl member(p: number, s: number, h: number) .input member
        .decl start(h: number) .input start
        .decl seen(g: number, h: number) .output seen
        start(906).
        seen(g, h) :- start(g), member(p, _, g), member(p, _, h).
        """;
    run(given(text, "member", members(), 905), 1);
    assertEquals(1, keptTables(_ -> true));
  }

  @ParameterizedTest
  @CsvSource({"1000000, 2", "1000, 1"})
  void indexesShareAStageOnlyIfTheyFitInMemoryTogether(long partitionBytes, int inFirstStage) {
    String text =
        """
        .decl halo(id: number, next: number) .input halo
        .decl start(id: number) .input start
        .decl tied(id: number) .output tied
        tied(h) :- start(h).
        tied(h) :- tied(n), halo(h, n), h != 53.
        tied(n) :- tied(h), halo(h, n).
        """;
    PlannerThresholds thresholds = PlannerThresholds.DEFAULT.withPartitionBytes(partitionBytes);
    query = new InterpretedQuery(3, thresholds, new Random(1));
    run(given(text, "halo", chainsOfTen(2_000), 59), 1);
    assertEquals(inFirstStage, query.stages.getFirst().stores().size());
    assertEquals(2, keptTables(_ -> true));
  }

  @Test
  void aJoinThatGrowsIsNotKeptThoughEstimatesMissIt() {
    List<List<Value>> copies = new ArrayList<>();
    for (long p = 0; p < 40; p++) {
      for (long h = 0; h < 30; h++) {
        copies.add(row(p, p * 10 + h % 3, 900 + h));
      }
    }
    run(given(LINEAGE, "member", copies, LongStream.range(900, 912).toArray()), 2);
    assertEquals(0, rowsInKeptJoins());
  }

  @Test
  void aFaultInAStoredRowFailsEveryQueryThatReachesIt() {
    List<List<Value>> members = members();
    members.add(row(1, Long.MIN_VALUE, 905));
    Program program = given(LINEAGE, "member", members, 905);
    for (int run = 0; run < 3; run++) {
      query.forget();
      assertInstanceOf(NextAction.Fail.class, query.run(program, 0));
    }
  }

  @Test
  void anEquationIsSolvedForTheSideThatIsNotKnownYet() {
    run(given(TRACING + BACKWARDS, "member", members(), 905), 1);
    assertTrue(query.joined < 2L * members().size(), query.joined + " joins");
  }

  @Test
  void solvingAnEquationNeitherMakesAFaultNorHidesOne() {
    List<List<Value>> members = members();
    members.add(row(1, Long.MIN_VALUE, 905));
    run(given(TRACING + BACKWARDS, "member", members, 905), 2);

    members.add(row(1, Long.MAX_VALUE, 7));
    Program program = given(TRACING + BACKWARDS, "member", members, 905);
    query.forget();
    assertInstanceOf(NextAction.Fail.class, query.run(program, 0));
  }

  @Test
  void aLookupReadsThroughAFilterAndScansNothing() {
    String text =
        """
        .decl halo(id: number, next: number) .input halo
        .decl start(id: number) .input start
        .decl link(id: number, next: number)
        .decl before(id: number) .output before
        link(h, n) :- halo(h, n), n != -1.
        before(h) :- start(h).
        before(h) :- before(n), link(h, n).
        """;
    run(given(text, "halo", chainsOfTen(2_000), 59), 2);
    assertEquals(1, query.stages.size());
    assertEquals(9, query.joined);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "found(a) :- start(g), before(g, a).",
        "found(g) :- start(a), before(g, a - 5).",
        "found(a) :- before(59, a). found(g) :- before(g, 3).",
        "found(a) :- start(a), !before(_, a - 1). found(a) :- before(59, a).",
        "found(a) :- before(59, a). found(a) :- halo(a, 58), g = 39, !before(g, a).",
      })
  void aClosureIsDerivedOnlyFromTheValuesThatItsReadersAskFor(String readers) {
    assertTrue(joinedFor(readers) < 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "found(a) :- before(59, a). found(n) :- n = count : before(_, _).",
        "found(a) :- before(59, a). .printsize before"
      })
  void aClosureIsDerivedWholeIfAnyReaderMayNeedIt(String readers) {
    assertTrue(joinedFor(readers) > 500);
  }

  private static InterpretedQuery emptyCluster() {
    return new InterpretedQuery(3, new PlannerThresholds(0, 1 << 20, 0, 0, 10, 10), new Random(1));
  }

  private long joinedFor(String readers) {
    String text =
        """
        .decl halo(id: number, next: number) .input halo
        .decl start(id: number) .input start
        .decl before(later: number, earlier: number)
        .decl found(id: number) .output found
        before(n, h) :- halo(h, n), n != -1.
        before(x, z) :- before(x, y), before(y, z).
        """;
    run(given(text + readers, "halo", chainsOfTen(300), 59), 1);
    return query.joined;
  }

  private static List<List<Value>> chainsOfTen(int rows) {
    return LongStream.range(0, rows).mapToObj(id -> row(id, id % 10 == 9 ? -1 : id + 1)).toList();
  }

  /** Haloes of ten particles in 14 snapshots, with strays, and gaps where a particle is in none. */
  private static List<List<Value>> members() {
    Random random = new Random(1);
    List<List<Value>> members = new ArrayList<>();
    for (long s = -4; s < 10; s++) {
      for (long p = 0; p < 120; p++) {
        long home = random.nextInt(8) == 0 ? random.nextInt(12) : p / 10;
        if (random.nextInt(10) > 0) {
          members.add(row(p, s, s * 100 + home));
        }
      }
    }
    return members;
  }

  @Test
  void aRelationMayHaveANameThatIndexesUse() {
    String text =
        """
        .decl after, halo(id: number, next: number) .input after, halo
        .decl start(id: number) .input start
        .decl step(later: number, earlier: number)
        .decl before(id: number) .output before
        step(x, z) :- after(x, y), halo(y, z).
        before(h) :- start(h).
        before(h) :- before(n), step(h, n).
        before(n) :- before(h), step(h, n), n > 3.
        """;
    given(text, "after", chainsOfTen(300));
    run(given(text, "halo", chainsOfTen(300), LongStream.range(0, 100).toArray()), 2);
    assertTrue(
        keptTables(name -> name.contains("join of after and halo") && name.contains("/")) > 0);
  }

  @Test
  void anAppendIsIndexedByItselfUntilItIsLarge() {
    List<List<Value>> all = members();
    int first = all.size() * 7 / 10;
    Program program = given(TRACING + BACKWARDS, "member", all.subList(0, first), 905);
    run(program, 1);
    long whole = keptTables(name -> !name.contains(" after "));
    append(program, all, first, first + all.size() / 10);
    assertEquals(whole, keptTables(name -> !name.contains(" after ")));
    assertEquals(whole, keptTables(name -> name.contains(" after ")));
    append(program, all, first + all.size() / 10, all.size());
    assertEquals(2 * whole, keptTables(name -> !name.contains(" after ")));
  }

  private void append(Program program, List<List<Value>> all, int from, int to) {
    inputs.put("member", all.subList(0, to));
    query.load("member", program.relation("member").types(), all.subList(from, to));
    run(program, 2);
  }

  private Program given(String text, String relation, List<List<Value>> rows, long... starts) {

    Program program = Compiler.compile(Example.FILE, text);
    inputs.put(relation, rows);

    query.load(relation, program.relation(relation).types(), rows);
    start(starts);
    return program;
  }

  private void start(long... ids) {
    List<List<Value>> start = Arrays.stream(ids).mapToObj(each -> row(each)).toList();
    inputs.put("start", start);
    query.supply("start", List.of(Type.NUMBER), start);
  }

  private void run(Program program, int times) {
    Outcome expected = ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE));
    for (int run = 0; run < times; run++) {
      query.forget();
      NextAction.Done done = assertInstanceOf(NextAction.Done.class, query.run(program, 0));
      assertEquals(expected, new Outcome.Fixpoint(query.rows(done)));
    }
  }

  private long keptTables(Predicate<String> named) {
    return query.context().sealed().keySet().stream()
        .filter(name -> name.startsWith("kept:"))
        .filter(named)
        .count();
  }

  private long rowsInKeptJoins() {
    return query.context().sealed().entrySet().stream()
        .filter(table -> table.getKey().matches(".*\\.(join of|counts over) member"))
        .mapToLong(table -> table.getValue().statistics().rows())
        .sum();
  }

  private static List<Value> row(long... values) {
    return Arrays.stream(values).mapToObj(Value::of).toList();
  }
}
