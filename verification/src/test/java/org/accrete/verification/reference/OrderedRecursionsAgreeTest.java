package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.StagePlan;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recursions that aggregate and negate their own relations mean the same in every plan. */
class OrderedRecursionsAgreeTest {
  private static final String HALOES =
      ".decl halo(id: number, descendant: number, mass: number) .input halo\n";
  private static final String TOTALS =
      HALOES
          + """
          .decl total(halo: number, mass: number)
          total(h, m + t) :- halo(h, _, m), t = sum x : { halo(p, h, _m), total(p, x) }.
          """;

  private final InterpretedQuery query =
      new InterpretedQuery(
          3, new PlannerThresholds(0, 100, 100, 100, 5000, Long.MAX_VALUE), new Random(1));

  @ParameterizedTest
  @ValueSource(ints = {1, 3000})
  void aSumTakesOneRecursiveStageAndAFewJoinsForEachLink(int fanIn) {
    loadHaloes(3000, id -> id == 0 ? -1 : (id - 1) / fanIn);
    assertTrue(
        answer(TOTALS + ".output total", "total").contains(List.of(Value.of(0), Value.of(3000))));
    assertEquals(1, query.stages.stream().filter(StagePlan::recursive).count());
    assertTrue(query.joined <= 4 * 3000, () -> query.joined + " joins");
  }

  @Test
  void keysWithManyRowsOrNoneNeedNoRoundsEither() {
    loadHaloes(900, id -> id - 1);
    String tags =
        HALOES
            + """
            .decl tag(halo: number, tag: number) .output tag
            tag(h, t) :- halo(h, _, _), h % 10 != 5, t = range(0, 3), n = count : { halo(p, h, _), tag(p, _) }, t <= n.
            """;
    assertEquals(90 * (1 + 2 + 7 * 3) - 3, answer(tags, "tag").size());
    assertTrue(query.stages.size() < 12, () -> query.stages.size() + " stages");
    assertTrue(query.joined <= 100 * 900, () -> query.joined + " joins");
  }

  @Test
  void aQuestionAboutOneHaloReadsOnlyItsTree() {
    // Halo 2995 is its own descendant.
    loadHaloes(3000, id -> id == 2995 ? id : id % 10 == 0 ? -1 : id - 1);
    assertEquals(Set.of(List.of(Value.of(10))), answer(TOTALS + "?- total(20, m).", "answer"));
    assertTrue(query.joined <= 100, () -> query.joined + " joins");
    query.forget();
    assertTrue(
        failure(TOTALS + "?- total(2995, m).")
            .contains(": total(2995, _) reads total(2995, _). Remove"));
  }

  @Test
  void aFailureNamesTheKeysOnACycleAndNotThoseThatOnlyWaitForIt() {
    loadHaloes(100, id -> id == 40 ? 42 : id - 1);
    String reason = failure(TOTALS + ".output total");
    assertTrue(
        reason.startsWith(
            "program.dl:3:1: the data has a cycle through an aggregate or a negation"),
        reason);
    assertEquals(
        Set.of("40", "41", "42"),
        Pattern.compile("total\\((\\d+)")
            .matcher(reason)
            .results()
            .map(key -> key.group(1))
            .collect(Collectors.toSet()));
  }

  /** Position 1 wins by its move to 3, whatever 2 does. */
  @Test
  void aCycleFailsEvenIfItsRowsCouldBeToldWithoutIt() {
    String game =
        """
        .decl move(from: number, to: number) move(1, 2). move(2, 1). move(1, 3).
        .decl win(position: number) .output win
        win(x) :- move(x, y), !win(y).
        """;
    assertTrue(
        failure(game)
            .matches(
                ".*: win\\(([12])\\) reads win\\([12]\\), which reads win\\(\\1\\)\\. Remove.*"));
  }

  @Test
  void cyclesThatPassThroughNoAggregateAreDerivedLayerByLayer() {
    String text =
        """
        .decl ring, below(x: number, y: number)
        ring(x, x bxor 1) :- x = range(0, 8).
        below(x, x + 2) :- x = range(0, 6).
        .decl least(x: number, min value: number) .output least
        least(x, v) :- ring(x, y), least(y, v).
        least(x, x + 1 + t) :- ring(x, _), t = sum v : { below(x, y), least(y, v) }.
        """;
    Example example = Example.of(text, Map.of());
    assertTrue(answer(text, "least").contains(List.of(Value.of(1), Value.of(1 + 3 + 5 + 7))));
    PlansAgreeTest.check(example, 1);
  }

  private void loadHaloes(int count, IntUnaryOperator descendant) {
    List<List<Value>> rows =
        IntStream.range(0, count)
            .mapToObj(id -> List.of(Value.of(id), Value.of(descendant.applyAsInt(id)), Value.of(1)))
            .toList();
    query.loadClustered("halo", Collections.nCopies(3, Type.NUMBER), rows, 0);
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

  @Test
  void onRandomPrograms() {
    checkRandomPrograms(ExampleSize.TREES);
  }

  static void checkRandomPrograms(ExampleSize size) {
    int first = Integer.getInteger("ordered.first", 0);
    List<String> failures =
        IntStream.range(first, first + Integer.getInteger("ordered.count", 16))
            .parallel()
            .mapToObj(seed -> failureOf(seed, size))
            .flatMap(Optional::stream)
            .sorted(Comparator.comparingInt(String::length))
            .toList();
    assertTrue(
        failures.isEmpty(),
        () ->
            failures.size()
                + " failed; the shortest:\n"
                + String.join("\n", failures.stream().limit(4).toList()));
  }

  private static Optional<String> failureOf(int seed, ExampleSize size) {
    try {
      SeededRandom random = new SeededRandom(seed);
      Example drawn = Example.draw(random, Dialect.WHOLE, size);
      String pragmas =
          Optimizer.PASSES.stream()
              .filter(_ -> seed % 3 == 0 && random.chance(0.3))
              .map(pass -> ".pragma \"disable-passes\" \"" + pass.name() + "\"\n")
              .collect(Collectors.joining());
      PlansAgreeTest.check(Example.of(drawn.text() + pragmas, drawn.inputs(), size), seed);
      return Optional.empty();
    } catch (AssertionError e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      return Optional.of(
          e.getMessage()
              + "\n"
              + Arrays.stream(cause.getStackTrace())
                  .filter(frame -> frame.getClassName().contains("accrete"))
                  .limit(6)
                  .toList());
    }
  }
}
