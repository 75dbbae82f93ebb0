package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.Planner;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.StagePlan;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.GraphShape;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Labels that are propagated over symmetric links, and only those, are found by contraction. */
class PlannedComponentsTest {
  private static final String DECLARATIONS =
      """
      .decl edge(x: TYPE, y: TYPE) .input edge
      .decl seed(x: TYPE, label: TYPE) .input seed
      .decl link(x: TYPE, y: TYPE)
      .decl road(x: TYPE, y: TYPE, grade: TYPE)
      .decl cc(x: TYPE, MARK label: TYPE) .output cc
      .decl graded(grade: TYPE, x: TYPE, MARK label: TYPE) .output graded
      .decl last(x: TYPE, kind: number, grade: TYPE, MARK label: TYPE) .output last
      """;
  private static final String BOTH_WAYS =
      "cc(y, c) :- cc(x, c), edge(x, y). cc(x, c) :- edge(x, y), cc(y, c).\n";
  private static final String OVER_LINKS = "cc(y, c) :- cc(x, c), link(x, y).\n";
  private static final String OVER_GOOD_ROADS =
      "cc(y, c) :- cc(x, c), road(x, y, g), !seed(g, _).\n";
  private static final String EITHER_WAY = "(edge(x, y) ; edge(y, x))";
  private static final String OWN_IDS = "cc(x, x), cc(y, y) :- edge(x, y).\n";
  private static final String GRADED_ROADS =
      """
      link(g, g) :- g = min x : { seed(x, _) }; g = max x : { seed(x, _) }.
      road(x, y, g), road(y, x, g) :- edge(x, y), link(g, _), (x < g; y < x).
      """;
  private static final String SEEDS = "cc(x, c) :- seed(x, c).\n";

  /** Another recursion reads the links too, so they may be a cached view. */
  private static final String OVER_A_VIEW =
      """
      link(x, y) :- edge(x, y), edge(x, _), !seed(y, x).
      .decl near(x: TYPE) .output near
      near(x) :- seed(x, _). near(y) :- near(x), link(x, y).
      cc(x, x), cc(y, y) :- link(x, y).
      cc(y, c) :- cc(x, c), (link(x, y) ; link(y, x)).
      """;

  private static final List<String> SYMMETRIC =
      List.of(
          GRADED_ROADS
              + "graded(g, x, x) :- road(x, _, g). graded(g, y, c) :- graded(g, x, c), road(x, y,"
              + " g).",
          GRADED_ROADS
              + "graded(g, x, c) :- seed(x, c), road(_, _, g). graded(g, y, c) :- graded(g, x, c),"
              + " road(x, y, g).",
          GRADED_ROADS
              + "last(x, 7, g, y) :- road(x, y, g). last(y, k, g, c) :- last(x, k, g, c), road(x,"
              + " y, g), x != y.",
          OWN_IDS + OVER_GOOD_ROADS + "road(x, y, x), road(y, x, y) :- edge(x, y).",
          OWN_IDS + BOTH_WAYS,
          SEEDS + BOTH_WAYS,
          OWN_IDS + SEEDS + "cc(y, MARK(c, y)) :- cc(x, c), " + EITHER_WAY + ".",
          OWN_IDS + "cc(y, MARK(c, y)) :- cc(x, c), edge(x, y). cc(x, c) :- cc(y, c), edge(x, y).",
          SEEDS + "cc(y, MARK(y, c)) :- cc(x, c), " + EITHER_WAY + ".",
          SEEDS + "cc(y, MARK(c, x)) :- cc(x, c), " + EITHER_WAY + ", x != y.",
          OWN_IDS + "cc(y, c) :- cc(x, c), " + EITHER_WAY + ", !seed(y, _).",
          SEEDS + "cc(y, c) :- cc(x, c), " + EITHER_WAY + ", edge(x, _).",
          SEEDS + "cc(y, c) :- cc(x, c), " + EITHER_WAY + ", !seed(_, x), edge(_, y), !seed(y, _).",
          OWN_IDS
              + OVER_GOOD_ROADS
              + "road(x, y, x) :- edge(x, y). road(y, x, g) :- road(x, y, g).",
          OWN_IDS + OVER_GOOD_ROADS + "road(x, y, g), road(y, x, g) :- edge(x, y), edge(g, x).",
          SEEDS
              + "road(x, x, y), road(x, y, x) :- edge(x, y). road(g, y, x) :- road(g, x, y).\n"
              + "cc(y, c) :- cc(x, c), road(_, x, y), !seed(y, _).",
          OWN_IDS
              + "link(x, y), link(y, x) :- edge(x, y). cc(y, c) :- cc(x, c), link(x, y), x != y.",
          "cc(x, y) :- edge(x, y).\n" + BOTH_WAYS,
          "cc(x, x) :- edge(x, _).\n" + BOTH_WAYS,
          OWN_IDS + OVER_LINKS + "link(x, y), link(y, x) :- edge(x, y).",
          SEEDS + OVER_LINKS + "link(x, y) :- (edge(x, y) ; edge(y, x)), x != y.",
          SEEDS + OVER_LINKS + "link(x, y) :- edge(x, y), x < y. link(y, x) :- link(x, y).",
          OWN_IDS + "edge(y, x) :- edge(x, y). cc(y, c) :- cc(x, c), edge(x, y).",
          SEEDS
              + "cc(y, c) :- cc(x, c), edge(x, y), x < y. cc(x, c) :- cc(y, c), edge(x, y), x <"
              + " y.");

  private static final List<String> NOT_SYMMETRIC =
      List.of(
          OWN_IDS + "cc(y, c) :- cc(x, c), edge(x, y).",
          OWN_IDS
              + OVER_GOOD_ROADS
              + "road(x, y, x), road(y, x, x) :- edge(x, y), seed(_, x). road(x, y, y) :- edge(x,"
              + " y).",
          OWN_IDS
              + OVER_GOOD_ROADS
              + "road(x, y, x) :- edge(x, y). road(y, x, y) :- road(x, y, _).",
          OWN_IDS
              + "link(x, y), link(y, x) :- edge(x, y). cc(y, c) :- cc(x, c), link(x, y), x < y.",
          OWN_IDS + "cc(y, c) :- cc(x, c), edge(x, y). cc(x, c) :- cc(y, c), edge(x, y), x < y.",
          SEEDS
              + "cc(y, c) :- cc(x, c), edge(x, y), !seed(y, _). cc(x, c) :- cc(y, c), edge(x, y).",
          SEEDS + "cc(y, c) :- cc(x, c), (edge(x, y) ; edge(y, x)), !seed(y, x).",
          SEEDS
              + "cc(y, MARK(c, y)) :- cc(x, c), edge(x, y). cc(x, MARK(c, y)) :- cc(y, c), edge(x,"
              + " y).",
          SEEDS + "cc(y, MARK(c, y)) :- cc(x, c), edge(x, y). cc(x, c) :- cc(y, c), edge(x, y).",
          SEEDS + "cc(y, WORSE(c, y)) :- cc(x, c), " + EITHER_WAY + ".",
          SEEDS + "cc(y, MARK(c, y)) :- cc(x, c), " + EITHER_WAY + ", !seed(y, _).",
          OWN_IDS + OVER_LINKS + "link(x, y), link(y, x) :- edge(x, y). link(x, y) :- seed(x, y).",
          OWN_IDS + OVER_LINKS + ".input link\nlink(x, y), link(y, x) :- edge(x, y), x != y.");

  @Test
  void answersAreTheReferences() {
    List<String> programs = new ArrayList<>(SYMMETRIC);
    programs.addAll(NOT_SYMMETRIC);
    IntStream.range(0, programs.size() * 20)
        .parallel()
        .forEach(seed -> check(programs.get(seed % programs.size()), seed));
  }

  @Test
  void answersOverViewsThatComeAndGoAreTheReferences() {
    IntStream.range(0, 100)
        .parallel()
        .forEach(seed -> {
          Example example = example(OVER_A_VIEW, seed);
          Random random = new Random(seed * 0x9E3779B97F4A7C15L);
          PlannerThresholds thresholds =
              new PlannerThresholds(0, 999, 0, 0, 1, 1, 1_024L << random.nextInt(3));
          InterpretedQuery query = new InterpretedQuery(2, thresholds, random);
          example
              .inputs()
              .forEach(
                  (name, rows) -> query.load(name, example.program().relation(name).types(), rows));
          query.betweenStages = PlansAgreeTest.meddling(query, random, 8);
          PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
        });
  }

  @Test
  void floodsAreNotMixedWhenAnotherQueryRebuildsTheirLinks() {
    Program program = Compiler.compile(Example.FILE, text(OVER_A_VIEW, "number", "min"));
    PlannerThresholds thresholds = new PlannerThresholds(0, 999, 0, 0, 1, 1, 4_096);
    InterpretedQuery query = new InterpretedQuery(2, thresholds, new Random(1));
    List<Type> types = program.relation("edge").types();
    query.load(
        "edge",
        types,
        IntStream.range(1, 200).mapToObj(at -> List.of(Value.of(at / 4), Value.of(at))).toList());
    query.load(
        "seed",
        types,
        IntStream.range(0, 9).mapToObj(at -> List.of(Value.of(at), Value.of(at))).toList());
    List<String> rebuilt = new ArrayList<>();
    query.betweenStages =
        () -> {
          if (rebuilt.isEmpty() && query.stages.getLast().title().contains("cc.cells")) {
            query.cached().stream()
                .filter(name -> name.endsWith("join of edge and seed"))
                .forEach(rebuilt::add);
            rebuilt.forEach(name -> query.rebuild(name, new Random(1)));
          }
        };
    Set<List<Value>> labels =
        query.rows(assertInstanceOf(NextAction.Done.class, query.run(program, 0))).get("cc");
    assertEquals(1, rebuilt.size());
    assertEquals(
        IntStream.range(0, 200)
            .mapToObj(at -> List.of(Value.of(at), Value.of(0)))
            .collect(Collectors.toSet()),
        labels);
  }

  /** The flood that replaces it grows other cells, to which no table of the first one applies. */
  @ParameterizedTest
  @CsvSource({".cells, true, 7", ".contacts, true, 7", ".cells, false, 4", ".contacts, false, 4"})
  void eitherTableOfAFloodMayBeLostAfterAnyStage(String table, boolean groups, int stages) {
    Example example = GraphShape.PATHS.components(new SeededRandom(1), 600);
    for (int stage = 2; stage < stages; stage++) {
      InterpretedQuery query = loaded(example, groups, new Random(stage));
      int lostAfter = stage;
      query.betweenStages =
          () -> {
            if (query.stages.size() == lostAfter) {
              List.copyOf(query.context().sealed().keySet()).stream()
                  .filter(name -> name.endsWith(table) && !name.contains("reduced"))
                  .forEach(query::drop);
            }
          };
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
      assertEquals(
          2, query.stages.stream().filter(each -> each.title().contains("least.cells")).count());
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyShapeIsContractedInFewJoins(GraphShape shape) {
    int vertices = 20_000;
    Example example = shape.components(new SeededRandom(1), vertices);
    for (boolean groups : List.of(true, false)) {
      InterpretedQuery query = loaded(example, groups, new Random(1));
      PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);
      assertTrue(query.joined <= 3L * 2 * vertices, query.joined + " joins");
      assertEquals(
          groups, query.stages.stream().anyMatch(stage -> stage.title().contains("members")));
    }
  }

  /** It either {@code groups} the vertices by cell, or broadcasts the cells. */
  private static InterpretedQuery loaded(Example example, boolean groups, Random random) {

    InterpretedQuery query =
        new InterpretedQuery(4, new PlannerThresholds(0, 99, 0, 0, 1, groups ? 0 : 99), random);
    example
        .inputs()
        .forEach((name, rows) -> query.load(name, example.program().relation(name).types(), rows));
    return query;
  }

  @Test
  void aCachedTableThatGoesCostsTheQueryNoneOfItsOwn() {
    Program program =
        Compiler.compile(
            Example.FILE, text(OWN_IDS + "cc(y, c) :- cc(x, c), edge(x, y).", "number", "min"));
    InterpretedQuery query =
        new InterpretedQuery(2, new PlannerThresholds(0, 999, 0, 0, 1, 1), new Random(1));
    List<Type> types = program.relation("edge").types();
    query.load(
        "edge",
        types,
        IntStream.range(0, 200)
            .mapToObj(at -> List.of(Value.of(at), Value.of(at + 1)))
            .flatMap(edge -> Stream.of(edge, edge.reversed()))
            .toList());
    query.betweenStages =
        () -> {
          if (query.stages.getLast().title().contains("cc.cells")) {
            query.betweenStages = () -> {};
            query.cached().forEach(query::drop);
          }
        };
    assertInstanceOf(NextAction.Done.class, query.run(program, 0));
    assertEquals(
        1, query.stages.stream().filter(stage -> stage.title().contains("cc.cells")).count());
  }

  @Test
  void onlySymmetricLinksAreContracted() {
    SYMMETRIC.forEach(rules -> assertTrue(plan(rules).contains("contacts"), rules));
    NOT_SYMMETRIC.forEach(rules -> assertFalse(plan(rules).contains("contacts"), rules));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        OWN_IDS + BOTH_WAYS,
        SEEDS + BOTH_WAYS,
        OWN_IDS + "cc(y, min(c, y)) :- cc(x, c), " + EITHER_WAY + ".",
        SEEDS + OVER_LINKS + "link(x, y) :- edge(x, y), x != y. link(y, x) :- link(x, y).",
        SEEDS + "cc(y, c) :- cc(x, c), " + EITHER_WAY + ", y != -1.",
        SEEDS + "cc(y, c) :- cc(x, c), " + EITHER_WAY + ", seed(y, _).",
        SEEDS + "cc(y, min(c, y)) :- cc(x, c), " + EITHER_WAY + ".",
        "cc(x, c + 5) :- seed(x, c). cc(y, min(c, y)) :- cc(x, c), " + EITHER_WAY + ".",
        SEEDS + OVER_LINKS + ".input link"
      })
  void pathsTakeFewJoinsWhateverTheirIds(String rules) {
    int length = 20_000;
    List<Integer> rising = IntStream.rangeClosed(0, length).boxed().toList();
    List<Integer> shuffled = new ArrayList<>(rising);
    Collections.shuffle(shuffled, new Random(1));
    for (List<Integer> ids : List.of(rising, rising.reversed(), shuffled)) {
      List<List<Value>> edges =
          IntStream.range(0, length)
              .mapToObj(at -> List.of(Value.of(ids.get(at)), Value.of(ids.get(at + 1))))
              .toList();
      long joins = joinsToLabel(rules, edges, length + 1, PlannerThresholds.DEFAULT);
      assertTrue(joins <= 3L * 2 * length, joins + " joins");
    }
  }

  @Test
  void mostContactsOfCellsThatHaveManyAreNotBroadcast() {
    int vertices = 20_000;
    Random random = new Random(1);
    List<List<Value>> edges =
        IntStream.range(0, vertices)
            .boxed()
            .flatMap(at ->
                Stream.of(at + 1, at + 30)
                    .filter(to -> to < vertices)
                    .map(to -> List.of(Value.of(at), Value.of(to))))
            .toList();
    Program program = Compiler.compile(Example.FILE, text(OWN_IDS + BOTH_WAYS, "number", "min"));
    InterpretedQuery query =
        new InterpretedQuery(16, new PlannerThresholds(0, 999, 0, 0, 1, 2), random);
    query.load("edge", program.relation("edge").types(), edges);
    query.load("seed", program.relation("edge").types(), List.of());
    assertEquals(
        IntStream.range(0, vertices)
            .mapToObj(at -> List.of(Value.of(at), Value.of(0)))
            .collect(Collectors.toSet()),
        query.rows(assertInstanceOf(NextAction.Done.class, query.run(program, 2))).get("cc"));
    String titles = query.stages.stream().map(StagePlan::title).toList().toString();
    assertTrue(titles.contains("cc.contacts_left") && titles.contains("cc.best_seeds"), titles);
  }

  @Test
  void mostLinksOfADenseGraphAreNeverJoined() {
    int vertices = 2_000;
    List<List<Value>> edges = pairs(new Random(1), 40_000, vertices, Value::of);
    assertTrue(
        joinsToLabel(OWN_IDS + BOTH_WAYS, edges, vertices, PlannerThresholds.DEFAULT)
            < edges.size() / 2);
  }

  @Test
  void aLongTailOnADenseGraphTakesFewJoins() {
    int core = 2_000;
    int tail = 1_500;
    List<List<Value>> edges = pairs(new Random(1), 10 * core, core, Value::of);
    for (int vertex = core; vertex < core + tail; vertex++) {
      edges.add(List.of(Value.of(vertex - 1), Value.of(vertex)));
    }
    PlannerThresholds small = new PlannerThresholds(1 << 17, 2_000, 1 << 17, 100, 1 << 20, 1 << 20);
    long joins = joinsToLabel(OWN_IDS + BOTH_WAYS, edges, core + tail, small);
    assertTrue(joins <= 3L * 2 * edges.size(), joins + " joins");
  }

  /** The graph is connected, and has a vertex 0. */
  private static long joinsToLabel(
      String rules, List<List<Value>> edges, int vertices, PlannerThresholds thresholds) {
    Program program = Compiler.compile(Example.FILE, text(rules, "number", "min"));
    InterpretedQuery query = new InterpretedQuery(16, thresholds, new Random(1));
    List<Type> types = program.relation("edge").types();
    List<Value> ids = IntStream.range(0, vertices).mapToObj(Value::of).toList();
    query.load("edge", types, edges);
    query.load("seed", types, ids.stream().map(id -> List.of(id, id)).toList());
    query.load(
        "link", types, edges.stream().flatMap(edge -> Stream.of(edge, edge.reversed())).toList());
    assertEquals(
        Map.of(
            "graded",
            Set.of(),
            "last",
            Set.of(),
            "cc",
            ids.stream().map(id -> List.of(id, Value.of(0))).collect(Collectors.toSet())),
        query.rows(assertInstanceOf(NextAction.Done.class, query.run(program, 0))));
    return query.joined;
  }

  private static void check(String rules, int seed) {
    PlansAgreeTest.check(example(rules, seed), seed);
  }

  private static Example example(String rules, int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    boolean symbols = random.nextInt(3) == 0;
    IntFunction<Value> id = vertex -> symbols ? Value.of("v" + vertex) : Value.of(vertex - 20);
    int vertices = 20 + random.nextInt(150);
    List<List<Value>> edges = pairs(random, vertices * 2 / 3, vertices, id);
    edges.addAll(pairs(random, random.nextInt(3) * 2 * vertices, vertices * 2 / 3, id));
    if (random.nextInt(3) == 0) {
      // All in both directions, or all but one.
      edges.addAll(edges.stream().skip(random.nextInt(2)).map(List::reversed).toList());
    }
    String text = text(rules, symbols ? "symbol" : "number", random.nextBoolean() ? "min" : "max");
    Program program = Compiler.compile(Example.FILE, text);
    Map<String, List<List<Value>>> inputs =
        new TreeMap<>(Map.of("edge", edges, "seed", pairs(random, vertices / 4, vertices + 9, id)));
    Outcome expected = ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE));
    return new Example(text, program, inputs, expected);
  }

  private static List<List<Value>> pairs(Random random, int count, int of, IntFunction<Value> id) {
    List<List<Value>> pairs = new ArrayList<>();
    while (pairs.size() < count) {
      pairs.add(List.of(id.apply(random.nextInt(of)), id.apply(random.nextInt(of))));
    }
    return pairs;
  }

  private static String plan(String rules) {
    return Planner.explain(
        Compiler.compile(Example.FILE, text(rules, "number", "min")),
        new InterpretedQuery(4, PlannerThresholds.DEFAULT, new Random(1)).context());
  }

  private static String text(String rules, String type, String mark) {
    return (DECLARATIONS + rules)
        .replace("TYPE", type)
        .replace("MARK", mark)
        .replace("WORSE", mark.equals("min") ? "max" : "min");
  }
}
