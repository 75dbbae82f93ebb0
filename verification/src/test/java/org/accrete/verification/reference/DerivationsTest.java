package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Fact;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Term;
import org.accrete.compiler.why.Explanation;
import org.accrete.compiler.why.ExplanationText;
import org.accrete.compiler.why.WhyQuestion;
import org.accrete.core.columns.RowBlock;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/** Explanations, found by the planner's stages, pass the {@link DerivationChecker}. */
class DerivationsTest {
  private static final String PARTY =
      """
      .decl friend(a: number, b: number) .decl comes(a: number) .decl coming(a: number, count b: number)
      .output comes
      friend(3, 1). friend(3, 2). friend(3, 4). friend(4, 1). friend(4, 3).
      comes(1). comes(2).
      coming(a, b) :- friend(a, b), comes(b).
      comes(a) :- coming(a, n), n >= 2.
      """;

  private static final String ROADS =
      """
      .decl edge(x: number, y: number, w: number) .decl closed(x: number)
      .decl distance(x: number, min d: number) .output distance
      edge(1, 2, 5). edge(2, 1, 0). edge(1, 3, 9). edge(2, 3, 1). edge(3, 4, 1). closed(4).
      distance(1, 0).
      distance(y, d + w) :- distance(x, d), edge(x, y, w), !closed(y).
      """;

  @Test
  void onRandomPrograms() {
    int first = Integer.getInteger("why.first", 0);
    IntStream.range(first, first + Integer.getInteger("why.count", 32))
        .parallel()
        .forEach(DerivationsTest::explainSomeRows);
  }

  @Test
  void onRandomRecursionsThatAggregate() {
    int first = Integer.getInteger("why.first", 0);
    IntStream.range(first, first + Integer.getInteger("why.count", 3))
        .parallel()
        .forEach(seed -> explainSomeRows(seed, ExampleSize.TREES));
  }

  @Test
  void onRandomRecursionsBySteps() {
    int first = Integer.getInteger("why.first", 0);
    IntStream.range(first, first + Integer.getInteger("why.count", 3))
        .parallel()
        .forEach(seed -> explainSomeRows(seed, ExampleSize.STEPS));
  }

  @Test
  void aSumAlongATreeIsFollowedToItsLeaves() {
    String totals =
        """
        .decl halo(id: number, descendant: number, mass: number)
        .decl total(halo: number, mass: number)
        .output total
        halo(1, -1, 100). halo(2, 1, 20). halo(3, 1, 3). halo(4, 2, 7). halo(9, -1, 9).
        total(h, m + t) :- halo(h, _, m), t = sum x : { halo(p, h, _m), total(p, x) }.
        """;
    assertEquals(
        Set.of("total(1, 130)", "total(2, 27)", "total(3, 3)", "total(4, 7)"),
        explain(totals, "total(1, 130)").steps().stream()
            .filter(step -> step.rule().isPresent())
            .map(Explanation.Step::fact)
            .collect(Collectors.toSet()));
  }

  @Test
  void aCountThatItsOwnConsequenceRaisedIsCitedAsItWas() {
    assertEquals(
        List.of("coming(3, 2)"),
        explain(PARTY, "coming(3, 3)").steps().stream()
            .filter(Explanation.Step::superseded)
            .map(Explanation.Step::fact)
            .toList());
  }

  @Test
  void aValueThatRestsOnItsKeysEarlierValuesNeedsThemAll() {
    String halving =
        """
        .decl least(k: number, min v: number) .output least
        least(0, 1000000). least(k, v bshr 1) :- least(k, v).
        """;
    assertEquals(21, explain(halving, "least(0, 0)").steps().size());
  }

  @Test
  void aShortestPathIsShownWithItsRulesAndConditions() {
    assertEquals(
        """
        distance(3, 6) holds, by 2 steps from 3 input rows.

        distance(3, 6)
          by    distance(y, d + w) :- distance(x, d), edge(x, y, w), !closed(y).
          from  distance(2, 5)
                edge(2, 3, 1)  (input)
          with  !closed(3)
                6 = 5 + 1

        distance(2, 5)
          by    distance(y, d + w) :- distance(x, d), edge(x, y, w), !closed(y).
          from  distance(1, 0)  (input)
                edge(1, 2, 5)  (input)
          with  !closed(2)
                5 = 0 + 5
        """,
        ExplanationText.of(explain(ROADS, "distance(3, 6)"), true));
  }

  @Test
  void aMissingRowGetsWhatStopsEachRule() {
    assertEquals("there is a row closed(4)", reason(explain(ROADS, "distance(4, 7)")));
    assertEquals("there is no edge(x, 5, w)", reason(explain(ROADS, "distance(5, 7)")));
    assertEquals("the input has no such row", reason(explain(ROADS, "closed(1)")));
    assertEquals("1 >= 2 is false", reason(explain(PARTY + "friend(5, 1).", "comes(5)")));
    Explanation worse = explain(ROADS, "distance(3, 9)");
    assertEquals("it gives this value, but the key has a better one", reason(worse));
    assertEquals(Optional.of("distance(3, 6)"), worse.instead());
  }

  @Test
  void aPartOfABodyThatDividesByZeroDoesNotHideTheObstacle() {
    String guarded =
        """
        .decl n, safe, out(x: number) .output out
        n(0). n(5). safe(5).
        out(x) :- n(x), safe(x), tenth = 10 / x, tenth > 1.
        """;
    assertTrue(reason(explain(guarded, "out(0)")).startsWith("no values satisfy n(0), safe(0)"));
  }

  @Test
  void aRowBeyondALimitIsToldFromOneWithinIt() {
    String top = ".decl n(x: number) n(1). n(2). n(3). ?- n(x) order by x desc limit 2.";
    assertEquals(2, explain(top, "answer(2)").steps().size());
    assertEquals(
        "it gives the row, but the row is beyond the limit", reason(explain(top, "answer(1)")));
  }

  @Test
  void anAggregateCitesEveryMatchUnlessTheyAreVeryMany() {
    String total = ".decl n(x: number) n(x) :- x = range(0, %d). ?- t = sum x : n(x).";
    Explanation.Step few = explain(total.formatted(100), "answer(4950)").steps().getLast();
    Explanation.Step many = explain(total.formatted(2000), "answer(1999000)").steps().getLast();
    assertEquals(List.of(100L, 0L), List.of((long) few.because().size(), few.omitted()));
    assertEquals(List.of(1L, 1999L), List.of((long) many.because().size(), many.omitted()));
  }

  @Test
  void matchesThatManyStepsShareAreCountedForEach() {
    String shared =
        """
        .decl seed, n(x: number) .output n
        seed(x) :- x = range(0, 100).
        n(0). n(x + 1) :- n(x), x < count : seed(_).
        """;
    assertEquals(0, explainInAMegabyte(shared, "n(2)").steps().getLast().omitted());
    assertEquals(99, explainInAMegabyte(shared, "n(100)").steps().getLast().omitted());
  }

  @Test
  void aLongRuleOrSymbolIsCountedEachTimeThatItIsShown() {
    String text = "a".repeat(2000);
    String longRule =
        ".decl n(x: number) .output n n(0). n(x + 1) :- n(x), x < 100, \"%s\" != \"\"."
            .formatted(text);
    assertEquals(3, explainInAMegabyte(longRule, "n(2)").steps().size());
    assertThrows(WhyQuestion.Failure.class, () -> explainInAMegabyte(longRule, "n(100)"));
    String repeated =
        ".decl s(t: symbol) s(\"%s\"). ?- s(_t), x = 1, strlen(cat(%s_t)) > 0."
            .formatted(text, "_t, ".repeat(80));
    assertThrows(WhyQuestion.Failure.class, () -> explainInAMegabyte(repeated, "answer(1)"));
  }

  @Test
  void aChainOfNineHundredStepsIsFoldedToAPage() {
    Explanation chain =
        explain(".decl n(x: number) .output n n(0). n(x + 1) :- n(x), x < 900.", "n(900)");
    String folded = ExplanationText.of(chain, true);
    assertEquals(901, chain.steps().size());
    assertTrue(folded.contains("888 by n(x + 1) :- n(x), x < 900."), folded);
    assertTrue(folded.contains("n(0)  (input)") && folded.lines().count() < 80, folded);
    assertTrue(ExplanationText.of(chain, false).contains("\nn(450)\n"));
  }

  @Test
  void aNonLinearClosureIsExplainedOneLinkAtATime() {
    String closure =
        """
        .decl reaches(x: number, y: number) .output reaches
        reaches(x, x + 1) :- x = range(0, 16).
        reaches(x, z) :- reaches(x, y), reaches(y, z).
        """;
    List<Explanation.Step> steps = explain(closure, "reaches(0, 16)").steps();
    assertEquals(
        List.of("reaches(0, 15)", "reaches(15, 16)"),
        steps.getLast().because().stream().map(at -> steps.get(at).fact()).toList());
  }

  @Test
  void aRuleThatNeedsTwoDerivedPremisesHasThem() {
    String fibonacci =
        """
        .decl f(n: number, v: number) .output f
        f(0, 0). f(1, 1). f(n + 2, a + b) :- f(n, a), f(n + 1, b), n < 20.
        """;
    assertEquals(21, explain(fibonacci, "f(20, 6765)").steps().size());
  }

  @Test
  void rowsOfAHundredColumnsThatDifferOnlyInTheLastAreExplained() {
    String columns =
        IntStream.range(1, 100).mapToObj(at -> "c" + at).collect(Collectors.joining(": number, "));
    String wide =
        """
        .decl halo(id: number, %1$s: number) .decl pair(n: number) .output pair
        halo(1, %2$s 7). halo(1, %2$s 8). halo(2, %2$s 9).
        pair(n) :- halo(id: h), halo(id: h + 1), n = count : { halo(id: h) }.
        """
            .formatted(columns, "0, ".repeat(98));
    assertEquals(4, explain(wide, "pair(2)").steps().size());
    assertEquals("3 = 2 is false", reason(explain(wide, "pair(3)")));
  }

  @Test
  void aWitnessInsideACountDoesNotMultiplyItsMatches() {
    String nested =
        """
        .decl e(x: number, y: number, z: number) e(1, 2, 3). e(1, 2, 4).
        ?- n = count : { _least = min x : { e(x, y, _) }, y > 0 }.
        """;
    assertEquals(3, explain(nested, "answer(1)").steps().size());
    assertEquals("2 = 1 is false", reason(explain(nested, "answer(2)")));
  }

  @Test
  void norThoseThatAreLeftOut() {
    String nested =
        """
        .decl e(x: number, y: number, z: number) e(1, y, z) :- y = range(0, %d), z = range(0, 2).
        ?- n = count : { _least = min x : { e(x, y, _) }, y >= 0 }.
        """;
    assertEquals(1999, explain(nested.formatted(2000), "answer(2000)").steps().getLast().omitted());
    assertEquals(0, explain(nested.formatted(3), "answer(3)").steps().getLast().omitted());
  }

  @Test
  void theOverflowOfASupersededValueDoesNotCount() {
    String costs =
"""
.decl road(x: number, y: number, toll: number) road(1, 2, 5). road(2, 3, 1).
.decl cost(x: number, min c: number) .output cost
cost(y, 9223372036854775807) :- road(_, y, _).
cost(1, 0).
cost(y, c + t) :- cost(x, c), road(x, y, t).
cost(3, c / 2) :- cost(3, c).
""";
    assertEquals(
        3,
        explain(costs, "cost(3, 0)").steps().stream().filter(Explanation.Step::superseded).count());
  }

  @Test
  void anAggregateThatIsNotChosenCitesNothing() {
    String text =
"""
.decl e(x: number, y: number) e(1, 2). e(2, 3). e(3, 1).
?- e(x, _y), m = if(x = 1, max z : { e(_y, z) }, 0), n = if(x = 1, count : { e(_, x) }, 0).
""";
    assertEquals(3, explain(text, "answer(1, 3, 1)").steps().getLast().because().size());
    assertEquals(1, explain(text, "answer(2, 0, 0)").steps().getLast().because().size());
    assertEquals(List.of(), explain(text, "answer(2, 1, 0)").steps());
  }

  @Test
  void aRowWithAnInfinityCanBeAskedAbout() {
    Program program =
        Compiler.compile(Example.FILE, ".decl m(x: float) m(0). ?- m(_x), a = log(_x), b = -a.");
    assertEquals(
        List.of("m(0)", "answer(-inf, inf)"),
        explain(program, Map.of(), "answer(-inf, inf)", new Random(1)).steps().stream()
            .map(Explanation.Step::fact)
            .toList());
  }

  @Test
  void theCheckerRefusesEveryStepThatHasBeenTamperedWith() {
    DerivationChecker checker = new DerivationChecker(ROADS, Map.of());
    Explanation sound = explain(ROADS, "distance(3, 6)");
    List<Explanation.Step> steps = sound.steps();
    Explanation.Step last = steps.getLast();
    List<Explanation.Step> forged =
        List.of(
            new Explanation.Step(last.fact(), Optional.empty(), List.of(), List.of(), 0, false),
            new Explanation.Step(
                last.fact(), Optional.of("a()."), last.because(), List.of(), 0, false),
            new Explanation.Step(last.fact(), last.rule(), List.of(2, 3, 4), List.of(), 0, false),
            new Explanation.Step(
                last.fact(), last.rule(), last.because(), List.of("!closed(4)"), 0, false),
            new Explanation.Step(last.fact(), last.rule(), last.because(), List.of(), 0, true));
    for (int at = 0; at < steps.size(); at++) {
      Explanation.Step other =
          new Explanation.Step("edge(1, 3, 9)", Optional.empty(), List.of(), List.of(), 0, false);
      for (Explanation.Step wrong : at == steps.size() - 1 ? forged : List.of(other)) {
        List<Explanation.Step> tampered = new ArrayList<>(steps);
        tampered.set(at, wrong);
        Explanation claim = new Explanation(sound.fact(), tampered, List.of(), Optional.empty());
        assertThrows(
            AssertionError.class, () -> checker.check(sound.fact(), claim), wrong::toString);
      }
    }
  }

  private static String reason(Explanation explanation) {
    return explanation.obstacles().getLast().reason();
  }

  /** Asks about a row of each relation, and about a row that is pieced together from several. */
  private static void explainSomeRows(int seed) {
    explainSomeRows(seed, seed % 8 == 0 ? ExampleSize.DEEP : ExampleSize.SMALL);
  }

  private static void explainSomeRows(int seed, ExampleSize size) {
    Example example = Example.draw(new SeededRandom(seed), Dialect.WHOLE, size);
    if (!(example.expected() instanceof Outcome.Fixpoint)) {
      return;
    }
    Random random = new Random(seed);
    DerivationChecker checker = new DerivationChecker(example.text(), example.inputs());
    checker
        .model()
        .forEach((name, set) -> {
          List<List<Value>> rows = List.copyOf(set);
          if (rows.isEmpty()) {
            return;
          }
          List<Value> row = rows.get(random.nextInt(rows.size()));
          List<Value> pieced =
              IntStream.range(0, row.size())
                  .mapToObj(column -> rows.get(random.nextInt(rows.size())).get(column))
                  .toList();
          List<Value> shifted = row.stream().map(DerivationsTest::another).toList();
          for (List<Value> asked : List.of(row, set.contains(pieced) ? shifted : pieced)) {
            String fact = written(name, asked);
            try {
              if (!fact.contains("Infinity") && !fact.contains("\ufffd")) {
                checker.check(fact, explain(example.program(), example.inputs(), fact, random));
              }
            } catch (AssertionError | RuntimeException e) {
              throw new AssertionError("seed " + seed + ", " + fact + ": " + e + "\n" + example, e);
            }
          }
        });
  }

  private static Value another(Value value) {
    return value instanceof Value.Whole(var whole) ? new Value.Whole(whole.flipBit(0)) : value;
  }

  private static String written(String relation, List<Value> row) {
    return row.stream()
        .map(value ->
            value instanceof Value.Symbol ? Linker.quoted(value.toString()) : value.toString())
        .collect(Collectors.joining(", ", relation + "(", ")"));
  }

  private static Explanation explain(String text, String fact) {
    Explanation found =
        explain(Compiler.compile(Example.FILE, text), Map.of(), fact, new Random(1));
    new DerivationChecker(text, Map.of()).check(fact, found);
    return found;
  }

  private static Explanation explain(
      Program program, Map<String, List<List<Value>>> inputs, String fact, Random random) {
    return new WhyQuestion(program, List.of(), fact)
        .answer(new Interpreter(inputs, random, Long.MAX_VALUE));
  }

  private static Explanation explainInAMegabyte(String text, String fact) {
    return new WhyQuestion(Compiler.compile(Example.FILE, text), List.of(), fact)
        .answer(new Interpreter(Map.of(), new Random(1), 1 << 20));
  }

  private static final class Interpreter implements WhyQuestion.Evaluator {
    private final Map<String, List<List<Value>>> inputs;
    private final Random random;
    private final long mostBytes;
    private long reserved;

    Interpreter(Map<String, List<List<Value>>> inputs, Random random, long mostBytes) {
      this.inputs = inputs;
      this.random = random;
      this.mostBytes = mostBytes;
    }

    @Override
    public Optional<Function<String, List<List<Term.Value>>>> evaluate(
        String text, Set<String> given, String goal) {
      reserved = 0;
      return Optional.of(run(inputs, text, given, goal, random)::get);
    }

    @Override
    public boolean reserve(long bytes) {
      reserved += bytes;
      return reserved <= mostBytes;
    }
  }

  private static Map<String, List<List<Term.Value>>> run(
      Map<String, List<List<Value>>> inputs,
      String text,
      Set<String> given,
      String goal,
      Random random) {
    Program program = Compiler.compile("why.dl", text);
    InterpretedQuery query =
        new InterpretedQuery(1 + random.nextInt(3), PlannerThresholds.DEFAULT, random);
    inputs.forEach((name, rows) -> {
      if (given.contains(name)) {
        query.load(name, program.relation(name).types(), rows);
      }
    });
    Fact fact = Compiler.fact(program, goal);
    query.supply(
        fact.relation(),
        program.relation(fact.relation()).types(),
        List.of(Bindings.NONE.values(fact.values())));
    NextAction end = query.run(program, 0);
    if (end instanceof NextAction.Fail failure) {
      throw new WhyQuestion.Failure(failure.reason());
    }
    Map<String, List<List<Term.Value>>> outputs = new HashMap<>();
    query
        .rows((NextAction.Done) end)
        .forEach((name, rows) -> {
          RowBlock block = RowBlocks.of(program.relation(name).readTypes(), List.copyOf(rows));
          outputs.put(name, Fact.of(name, block).stream().map(Fact::values).toList());
        });
    return outputs;
  }
}
