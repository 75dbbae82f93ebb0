package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.link.IncludedFiles;
import org.accrete.compiler.link.Linker;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Type;
import org.accrete.server.library.RuleLibrary;
import org.accrete.verification.library.WorkedInputs;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However the inputs change, a refresh and a query over cached tables give what a fresh run does.
 */
class RefreshesAgreeTest {
  private static final int CHANGES = 6;

  private final AtomicInteger continued = new AtomicInteger();

  @Test
  void onRandomPrograms() {
    int first = Integer.getInteger("refreshes.first", 0);
    int count = Integer.getInteger("refreshes.count", 150);
    IntStream.range(first, first + count)
        .parallel()
        .forEach(seed ->
            check(
                Example.draw(
                    new SeededRandom(seed),
                    seed % 15 == 0 ? Dialect.ORDERED : Dialect.WHOLE,
                    seed % 4 == 0 ? ExampleSize.DEEP : ExampleSize.SMALL),
                seed));
    assertTrue(continued.get() > count / 2, () -> "only " + continued + " refreshes continued");
  }

  @Test
  void onRandomRecursionsThatAggregate() {
    int first = Integer.getInteger("refreshes.first", 0);
    IntStream.range(first, first + Integer.getInteger("refreshes.count", 3))
        .parallel()
        .forEach(seed ->
            check(Example.draw(new SeededRandom(seed), Dialect.WHOLE, ExampleSize.TREES), seed));
  }

  @Test
  void onRandomRecursionsBySteps() {
    int first = Integer.getInteger("refreshes.first", 0);
    IntStream.range(first, first + Integer.getInteger("refreshes.count", 4))
        .parallel()
        .forEach(seed ->
            check(Example.draw(new SeededRandom(seed), Dialect.WHOLE, ExampleSize.STEPS), seed));
  }

  /** The append ends the proof that ids are unique, so the refresh has another plan. */
  @Test
  void aSumAlongTreesIsRefreshedFromItsSavedRows() {
    String text =
        """
        .decl halo(id: number, descendant: number) .input halo
        .decl size(halo: number, haloes: number) .output size
        size(h, 1 + t) :- halo(h, _), t = sum x : { halo(p, h), size(p, x) }.
        """;
    var query = new InterpretedQuery(2, new PlannerThresholds(0, 1000, 0, 0, 0, 4), new Random(1));
    var haloes =
        LongStream.range(0, 40).mapToObj(x -> List.of(Value.of(x), Value.of(x / 2 - 1))).toList();
    var save = new InterpretedSave(Compiler.compile(Example.FILE, text), query);
    for (int loaded : List.of(38, 40)) {
      query.loadClustered(
          "halo",
          List.of(Type.NUMBER, Type.NUMBER),
          haloes.subList(loaded == 40 ? 38 : 0, loaded),
          0);
      save.run(Example.of(text, Map.of("halo", haloes.subList(0, loaded))).expected(), 0);
    }
    assertTrue(save.hasContinued);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "overlap-trees",
        "gadget4-trees",
        "sublink-trees",
        "lineage",
        "components",
        "shortest-paths"
      })
  void onTheLibrary(String name) {
    String text =
        Linker.include(
            Example.FILE, RuleLibrary.find(name).orElseThrow().text(), IncludedFiles.NONE);
    IntStream.range(0, 4)
        .parallel()
        .forEach(seed -> {
          Random random = new Random(seed);
          var query =
              new InterpretedQuery(
                  2, new PlannerThresholds(seed % 2 * 120L, 1000, 40, 4, 20, 0), random);
          var snapshots = new ArrivingSnapshots(text, query, random);
          var save = new InterpretedSave(snapshots.program(), query);
          while (snapshots.loadNext()) {
            Outcome expected = snapshots.expected();
            save.run(expected, 0);
            continued.addAndGet(save.hasContinued ? 1 : 0);
            PlansAgreeTest.compare(expected, query.run(snapshots.program(), 0), query);
            query.forget();
          }
        });
    assertTrue(continued.get() >= 4, () -> "only " + continued + " refreshes continued");
  }

  /** The last rows of each input arrive one at a time, so some steps rightly fail. */
  @ParameterizedTest
  @MethodSource("org.accrete.server.library.RuleLibrary#names")
  void onEveryLibraryProgram(String name) throws IOException {
    Program program = Compiler.compile(Example.FILE, ".include \"" + name + "\"");
    Map<String, Set<List<Value>>> given = WorkedInputs.of(name, program);
    var query =
        new InterpretedQuery(2, new PlannerThresholds(0, 1000, 40, 4, 20, 0), new Random(1));
    var save = new InterpretedSave(program, query);
    Map<String, List<List<Value>>> loaded = new HashMap<>();
    for (int withheld = 2; withheld >= 0; withheld--) {
      for (Relation input : program.inputs()) {
        List<List<Value>> all =
            given.getOrDefault(input.name(), Set.of()).stream()
                .sorted(Comparator.comparing(Object::toString))
                .toList();
        int from = loaded.getOrDefault(input.name(), List.of()).size();
        int to = all.size() > 6 ? all.size() - withheld : all.size();
        if (to > from || withheld == 2) {
          query.loadClustered(input.name(), input.types(), all.subList(from, to), 0);
          loaded.put(input.name(), all.subList(0, to));
        }
      }
      Outcome expected =
          ReferenceEvaluator.evaluate(program, loaded, new StepBudget(Long.MAX_VALUE));
      assertTrue(withheld > 0 || expected instanceof Outcome.Fixpoint);
      save.run(expected, 0);
    }
  }

  /**
   * Narrow segments, sums that shift their bounds, and counts that are taken where they are asked.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "out(x, z) :- a(x, y), b(y + 1, z), !b(x - 2, _).",
        "out(x, z) :- a(x, y), g = range(1, 3), (b(y + g, z); a(g - x + 9, z)).",
        "out(x, z) :- a(x, y), t = y + 9223372036854775790, b(t, z); a(x, z), z != 7.",
        "out(x, z) :- a(x, y), b(30 / (19 - y), z), a(z, _).",
        "out(x, y) :- a(x, y), !b(y, _). .error \"{x} has {n}\" :- b(x, _), n = count : { a(x, _)"
            + " }, n > 1.",
        "out(x, y) :- b(x, y). .error \"{x} lacks\" :- b(x, 3), n = count : { a(x, _) }, n = 0.",
        ".decl m(x: number, y: number) m(x, 40 / (y - 18)) :- a(x, y). out(x, z) :- m(x, y), b(x,"
            + " z), y < z.",
        "out(x, c + s + l + g) :- a(x, _), c = count : { b(x, _) }, s = sum y : { a(x, y) },"
            + " l = min y : { a(x, y) }, g = max y : { b(x, y) }."
      })
  void onRulesThatBoundsOrFusingSimplify(String rules) {
    String text = ".decl a, b, out(x: number, y: number) .input a, b .output out\n" + rules;
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      Supplier<List<List<Value>>> rows =
          () ->
              IntStream.range(0, 16)
                  .mapToObj(x ->
                      List.of(
                          Value.of(x - random.nextInt(12) / 11), Value.of(x + random.nextInt(5))))
                  .toList();
      check(Example.of(text, Map.of("a", rows.get(), "b", rows.get()), ExampleSize.DEEP), seed);
    }
    assertTrue(continued.get() >= 4, () -> "only " + continued + " refreshes continued");
  }

  @Test
  void aRowThatChangesOnlyInAnUnusedColumnDisturbsNoRecursion() {
    String text =
        """
        .decl edge, mark(x: number, y: number) .input edge, mark
        .decl latest(x: number, max y: number) .decl reach(x: number) .output latest, reach
        latest(x, y) :- mark(x, y).
        reach(x) :- latest(x, _). reach(y) :- reach(x), edge(x, y).
        """;
    var query = new InterpretedQuery(2, new PlannerThresholds(0, 1000, 0, 0, 0, 4), new Random(1));
    var path =
        LongStream.range(0, 500).mapToObj(x -> List.of(Value.of(x), Value.of(x + 1))).toList();
    var marks = PlansAgreeTest.pairs(0, 1, 0, 2);
    var save = new InterpretedSave(Compiler.compile(Example.FILE, text), query);
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER);
    query.loadClustered("edge", types, path, 0);
    AtomicLong joined = new AtomicLong();
    query.betweenStages = () -> joined.set(query.joined);
    for (int loaded = 1; loaded <= marks.size(); loaded++) {
      query.loadClustered("mark", types, marks.subList(loaded - 1, loaded), 0);
      save.run(
          Example.of(
                  text,
                  Map.of("edge", path, "mark", marks.subList(0, loaded)),
                  ExampleSize.COMPONENTS)
              .expected(),
          0);
    }
    assertTrue(joined.get() < 50, () -> joined + " joins");
  }

  void check(Example example, long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    LongSupplier limit = () -> List.of(0, 0, 4, 40, 1 << 20).get(random.nextInt(5));
    PlannerThresholds thresholds =
        new PlannerThresholds(
            limit.getAsLong(),
            limit.getAsLong(),
            limit.getAsLong(),
            limit.getAsLong(),
            limit.getAsLong(),
            random.nextInt(5) == 0 ? 4 : 0);
    InterpretedQuery query = new InterpretedQuery(1 + random.nextInt(4), thresholds, random);
    ChangingInputs inputs = new ChangingInputs(example, query, random);
    InterpretedSave save = new InterpretedSave(example.program(), query);
    int change = 0;
    try {
      for (; change <= CHANGES; change++, inputs.change()) {
        Outcome expected = inputs.expected().orElse(null);
        if (expected == null) {
          return;
        }
        query.replannings = random.nextInt(4) / 3;
        save.run(expected, random.nextInt(3));
        continued.addAndGet(save.hasContinued ? 1 : 0);
        if (random.nextBoolean()) {
          PlansAgreeTest.compare(expected, query.run(example.program(), random.nextInt(2)), query);
          query.forget();
          FusedTrial.run(
              example.program(), expected, query, random.nextBoolean() ? 0 : 1 << 20, random);
        }
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("seed %d, change %d: %s%n%s".formatted(seed, change, e, example), e);
    }
  }
}
