package org.accrete.compiler.planner;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.compiler.planner.stage.StateEstimate;
import org.accrete.compiler.planner.statistics.RelationStats;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;

/** How plans follow the statistics. Whether they give right answers is checked in verification. */
final class PlannerTest {
  private static final int LARGE = 100_000;
  private static final String DECLARATIONS =
      """
      .decl a, b, c, out(x: number, y: number)
      .input a, b, c
      .output out
      """;

  private final Map<String, List<Table>> stored = new HashMap<>();
  private final List<Hub> met = new ArrayList<>();
  private final Map<String, Table> sealed = new HashMap<>();
  private final Set<EvaluationError> errors = new HashSet<>();
  private final Map<String, Long> observed = new HashMap<>();
  private long nextTable;
  private long mostDerivedRows;

  @Test
  void theSmallestRelationIsScannedInWhateverOrderTheAtomsAreWritten() {
    load("a", LARGE, row -> row);
    Table small = load("b", 20, row -> row);
    load("c", LARGE, row -> row);
    for (String body :
        List.of(
            "a(x, p), b(p, q), c(q, y)",
            "c(q, y), a(x, p), b(p, q)",
            "b(p, q), c(q, y), a(x, p)")) {
      Source source =
          stages("out(x, y) :- " + body + ".").getLast().pipelines().getFirst().source();
      assertEquals(small.id(), assertInstanceOf(Source.Scan.class, source).table());
    }
  }

  @Test
  void aTinyRelationIsCopiedAndNothingIsExchanged() {
    load("a", LARGE, row -> row % 1000);
    load("b", 20, row -> row);
    List<StagePlan> stages = stages("out(x, y) :- a(x, y), !b(y, _).");
    assertInstanceOf(Route.Everywhere.class, stages.getFirst().stores().getFirst().route());
    assertEquals(List.of(), steps(stages.getLast(), Step.Exchange.class));
  }

  @Test
  void aLookupScansNothingAndAnotherProgramFindsItsIndex() {
    load("a", LARGE, row -> row / 10);
    assertEquals(2, stages("out(7, y) :- a(7, y).").size());
    List<StagePlan> later =
        stages(".decl same(p: number, q: number)\nsame(p, q) :- a(p, q). out(y, y) :- same(8, y).");
    assertEquals(1, later.size());
    assertInstanceOf(Source.Literal.class, later.getFirst().pipelines().getFirst().source());
  }

  @Test
  void aRecursionIsExpectedToFillMemoryOnlyIfItStartsFromManyRows() {
    load("a", LARGE, row -> row / 10);
    String step = "out(x, z) :- out(x, y), a(y, z).";
    long lookup = lastState("out(7, 7). " + step).memoryBytes();
    StateEstimate closure = lastState("out(x, y) :- a(x, y). " + step);
    assertTrue(closure.rowBytes() >= LARGE * 2 * Long.BYTES, closure.toString());
    assertTrue(closure.memoryBytes() > 2 * closure.rowBytes(), closure.toString());
    assertTrue(lookup * 50 < closure.memoryBytes(), lookup + " against " + closure);
  }

  @Test
  void theRowsOfAJoinAreExpectedToTakeMemory() {
    load("a", LARGE, row -> row / 10);
    load("b", LARGE, row -> row / 10);
    StateEstimate join = lastState("out(y, z) :- a(x, y), b(x, z).");
    assertTrue(join.rowBytes() > 5L * LARGE * 2 * Long.BYTES, join.toString());
  }

  @Test
  void aLargeIndexIsNotBuiltBesideARecursion() {
    load("a", 1_200_000, row -> row / 10);
    cluster("b", load("b", LARGE, row -> row));
    List<StagePlan> stages =
        stages(
            """
            .decl up(x: number) .output up
            up(7). up(y) :- up(x), b(x, y).
            out(7, 7). out(x, z) :- out(x, y), a(y, z).
            """);
    assertEquals(
        List.of(true, false, true), stages.stream().map(StagePlan::recursive).limit(3).toList());
  }

  @Test
  void aSmallRelationIsProbedWhereItIsStoredUnlessTheExchangeCostsMoreThanAStage() {
    cluster("b", load("b", 2_000, row -> row));
    String rule = "out(x, y) :- a(x, y), !b(y, _).";
    load("a", LARGE, row -> row);
    assertEquals(1, stages(rule).size());

    load("a", 10 * LARGE, row -> row);
    assertEquals(List.of(), steps(stages(rule).getLast(), Step.Exchange.class));
  }

  @Test
  void sumsAreMadeInPlaceUnlessTheirGroupsAreManyAndScattered() {
    String sums = "out(g, t) :- a(_, g), t = sum x : { a(x, g) }.";
    cluster("a", load("a", 4 * LARGE, row -> row, row -> row % 100));
    assertTrue(accumulates(sums));

    cluster("a", load("a", 4 * LARGE, row -> row, row -> row % LARGE));
    assertFalse(accumulates(sums));
    assertTrue(accumulates(sums.replace("sum x", "count")));
  }

  @Test
  void rowsThatOnlyMeetATinyRelationStayWhereTheyAreStored() {
    cluster("a", load("a", 12 * LARGE, row -> row, row -> row % 20));
    load("b", 20, row -> row);
    StagePlan last = stages("out(x, z) :- a(x, y), b(y, z).").getLast();
    assertEquals(new Route.Hashed(List.of(0)), last.stores().getFirst().route());
  }

  private boolean accumulates(String rules) {
    return stages(rules).stream().anyMatch(stage -> !steps(stage, Step.Accumulate.class).isEmpty());
  }

  private void cluster(String relation, Table table) {
    List<Integer> key = List.of(0);
    stored.put(
        relation,
        List.of(
            new Table(table.id(), table.types(), new Route.Hashed(key), key, table.statistics())));
  }

  @Test
  void onlyAKeyWithManyRowsIsSliced() {
    load("a", LARGE, row -> row % 4 == 0 ? -5 : row);
    String rules = "out(0, 0). out(0, y) :- out(_, x), a(x, y).";
    List<StagePlan> stages = stages(rules);
    List<Long> hubs = List.of(Hashing.extend(Hashing.SEED, -5));
    assertEquals(
        new Route.Sliced(List.of(0), hubs, List.of(1)),
        stages.getFirst().stores().getFirst().route());
    Route probing = steps(stages.getLast(), Step.Exchange.class).getFirst().route();
    assertEquals(hubs, assertInstanceOf(Route.Sliced.class, probing).hubs());

    load("a", LARGE, row -> row / 20);
    assertInstanceOf(Route.Hashed.class, stages(rules).getFirst().stores().getFirst().route());
  }

  @Test
  void aCyclicJoinIntersectsOnlyIfItsListsAreSkewed() {
    String triangles = "out(x, y) :- a(x, y), a(x, z), a(y, z).";
    load("a", LARGE, row -> row / 20, row -> row % 5003);
    assertEquals(List.of(), steps(stages(triangles).getLast(), Step.ProbeOneOf.class));

    load("a", LARGE, row -> row % 4 == 0 ? 0 : row, row -> row % 4 == 1 ? 0 : row + 1);
    assertEquals(2, steps(stages(triangles).getLast(), Step.ProbeOneOf.class).size());

    String lookup = "out(z, z) :- a(7, z), a(8, z).";
    assertEquals(List.of(), steps(stages(lookup).getLast(), Step.ProbeOneOf.class));
  }

  @Test
  void aHubsRowsAreNotAllSentToOnePartition() {
    load("a", LARGE, row -> row % 2 == 0 ? -5 : row);
    load("b", 4 * LARGE, row -> row);
    StagePlan last = stages("out(x, y) :- a(k, x), b(k, y).").getLast();
    assertInstanceOf(Route.Sliced.class, steps(last, Step.Exchange.class).getFirst().route());
  }

  @Test
  void onlyACountWithAGiantKeyIsTakenInParts() {
    String rules = ".decl size(x: number, count y: number) .output size\nsize(x, y) :- a(x, y).";
    load("a", 2 * LARGE, row -> row / 10);
    assertEquals(1, stages(rules).size());
    load("a", 2 * LARGE, row -> row % 2 == 0 ? -5 : row);
    assertTrue(
        stages(rules).getFirst().stores().stream()
            .anyMatch(store -> store.route() instanceof Route.Sliced));
  }

  @Test
  void theLargerSideOfAHubIsSlicedAndOnlyTheOtherIsCopied() {
    load("a", LARGE, row -> row);
    met.add(new Hub("out", List.of(0), 42, 1_000_000, 0));
    met.add(new Hub("side", List.of(0), 42, 1_000, 0));
    StagePlan stage =
        stages(
                """
                .decl side(x: number, y: number)
                side(x, y) :- a(x, y) ; out(y, x), y < 0.
                out(x, y) :- a(x, y).
                out(y, z) :- out(x, y), side(x, z).
                """)
            .getLast();
    List<String> copied =
        stage.pipelines().stream()
            .filter(each ->
                each.steps().getLast() instanceof Step.Emit emit
                    && stage.stores().get(emit.store()).route() instanceof Route.Everywhere)
            .map(each -> stage.stores().get(((Source.Fired) each.source()).store()).name())
            .toList();
    assertEquals(List.of("side"), copied);
  }

  @Test
  void aSlicedSetMeetsItsKeysRowsOfATableWithoutAnExchange() {
    load("a", LARGE, row -> row);
    load("b", LARGE, row -> row);
    met.add(new Hub("out", List.of(0), 42, 1_000_000, 0));
    StagePlan stage =
        stages("out(x, y) :- b(x, y). out(z, y) :- out(x, y), a(x, z), z != y.").getLast();
    assertInstanceOf(Route.Sliced.class, stage.stores().getFirst().route());
    assertEquals(2, steps(stage, Step.ProbeStore.class).size());
  }

  @Test
  void aRecursionIsPlannedAgainOnlyIfItsRealSizesFavourAnotherOrder() {
    load("a", LARGE, row -> row % 5000, row -> row / 200);
    String rules =
        """
        .decl left, right(x: number)
        left(x), right(x), out(x, x) :- a(x, 7); out(x, _).
        out(z, z) :- left(x), a(x, y), a(z, y), right(z).
        .pragma "disable-passes" "inline-relations"
        """;
    String guessed = startOfJoin(stages(rules).getLast());
    String other = guessed.equals("left") ? "right" : "left";
    Map<String, Long> asGuessed = Map.of(guessed, 5L, other, 5000L, "out", 5L);
    Map<String, Long> opposite = Map.of(guessed, 5000L, other, 5L, "out", 5L);

    assertFalse(Planner.isWorthReplanning(compile(rules), context(), asGuessed));
    assertTrue(Planner.isWorthReplanning(compile(rules), context(), opposite));
    observed.putAll(opposite);
    assertEquals(other, startOfJoin(stages(rules).getLast()));
  }

  /** The store from whose facts the stage looks up tables. */
  private static String startOfJoin(StagePlan stage) {
    Pipeline join =
        stage.pipelines().stream()
            .filter(each -> each.source() instanceof Source.Fired)
            .filter(each -> each.steps().stream().anyMatch(Step.Probe.class::isInstance))
            .findFirst()
            .orElseThrow();
    return stage.stores().get(((Source.Fired) join.source()).store()).name();
  }

  @Test
  void repeatsAreRemovedBeforeTheyMultiply() {
    load("a", 4 * LARGE, row -> row % 100);
    load("b", 4 * LARGE, row -> row);
    List<StagePlan> once = stages("out(z, z) :- b(x, _), a(g, x), a(g, z).");
    assertTrue(once.stream().anyMatch(stage -> stage.title().startsWith("first joins")));

    String recursion = "out(x, x) :- b(x, 7). out(z, z) :- out(x, _), a(g, x), a(g, z).";
    assertEquals(List.of(Type.NUMBER), stages(recursion).getLast().stores().getLast().types());
    assertEquals(1, stages(recursion.replace("out(z, z)", "out(z, x)")).getLast().stores().size());
  }

  @Test
  void aClosureOfAllPairsIsNamedUnlessItIsTheAnswer() {
    load("a", LARGE, row -> row + 1);
    String closure = "R(x, y) :- a(x, y). R(x, z) :- R(x, y), a(y, z).";
    String counted = ".decl r(x: number, y: number) out(x, n) :- r(x, _), n = count : { r(x, _) }.";
    assertTrue(
        stages(counted + closure.replace("R", "r")).stream()
            .anyMatch(stage -> stage.title().contains("is a closure of all pairs")));
    assertEquals("out", stages(closure.replace("R", "out")).getLast().title());
  }

  @Test
  void aRunningStageNamesItsCrossProduct() {
    load("a", LARGE, row -> row);
    String title = stages("out(x, y) :- a(x, _), a(y, _).").getLast().title();
    assertEquals("out (line 4 is a cross product: see `accrete explain`)", title);
  }

  @Test
  void aRuleTooLongForEveryMoveToBeTriedStillJoinsOnKeys() {
    load("a", 1000, row -> row);
    List<String> atoms =
        IntStream.range(0, 61)
            .map(i -> i * 29 % 61)
            .mapToObj(i -> "a(x%d, x%d)".formatted(i, i + 1))
            .toList();
    String text =
        Planner.explain(compile("out(x0, x61) :- " + String.join(", ", atoms) + "."), context());
    assertFalse(text.contains("cross product"), text);
  }

  @Test
  void aRelationInManyPiecesIsExplainedOnce() {
    stored.put(
        "a", IntStream.range(0, 50).mapToObj(piece -> load("b", 100, row -> row + piece)).toList());
    String text = Planner.explain(compile("out(x, y) :- a(x, y), x < y."), context());
    assertEquals(1, text.lines().filter(line -> line.contains("scan a(")).count(), text);
  }

  @Test
  void aPassCanBeSwitchedOffByItsName() {
    load("a", LARGE, row -> row);
    String rules = "out(x, y) :- a(x, y). out(x, z) :- out(x, y), out(y, z).";
    assertEquals(0, steps(stages(rules).getLast(), Step.ProbeStore.class).size());
    String off = rules + " .pragma \"disable-passes\" \"normalize, linearize-closures\"";
    assertEquals(2, steps(stages(off).getLast(), Step.ProbeStore.class).size());
    NextAction misspelt = Planner.next(compile(off.replace("linearize", "linearise")), context());
    assertTrue(
        assertInstanceOf(NextAction.Fail.class, misspelt).reason().contains("linearize-closures"));
  }

  @Test
  void twoGrowingRelationsAreNotJoinedOnAColumnOfFewValues() {
    load("a", LARGE, row -> row % 12);
    load("b", LARGE, row -> row);
    StagePlan stage =
        stages(
                """
                .decl wanted, held(field: number, owner: number, other: number)
                out(x, y) :- b(x, y).
                wanted(f, x, y), held(f, x, y) :- a(f, x), out(x, y).
                out(to, h) :- wanted(f, base, to), held(f, o, h), out(base, o).
                """)
            .getLast();
    for (Store store : stage.stores()) {
      assertFalse(
          store.name().matches("wanted|held") && store.lookups().contains(List.of(0)),
          store::toString);
    }
  }

  @Test
  void aRuleOfFortyAtomsIsPlanned() {
    load("a", LARGE, row -> row);
    String body =
        IntStream.range(0, 40)
            .mapToObj(i -> "a(v%d, v%d)".formatted(i, i + 1))
            .collect(joining(", "));
    StagePlan last = stages("out(v0, v40) :- " + body + ".").getLast();
    assertEquals(39, steps(last, Step.Probe.class).size());
    assertTrue(steps(last, Step.Probe.class).stream().noneMatch(probe -> probe.key().isEmpty()));
  }

  @Test
  void aChainOfThousandsOfRelationsIsStartedAtItsFarEnd() {
    load("a", LARGE, row -> row);
    String chain =
        IntStream.range(0, 2_000)
            .mapToObj(i -> ".decl r%2$d(x: number) r%2$d(x + 1) :- r%1$d(x).\n".formatted(i, i + 1))
            .collect(joining());
    Program program =
        compile(".decl r0(x: number)\nr0(x) :- a(x, _). out(x, x) :- r2000(x).\n" + chain);
    assertEquals("r22", run(program).stage().title(), "the first 21 are inlined");
  }

  @Test
  void aStencilIsCheckedForErrorsInOnePipeline() {
    load("a", LARGE, row -> row);
    String tests =
        IntStream.range(0, 24)
            .mapToObj(i -> "v%1$d = x + %1$d, v%1$d != y, !a(v%1$d, _)".formatted(i))
            .collect(joining(", "));
    errors.add(new EvaluationError(0, EvaluationError.Kind.OVERFLOW));
    StagePlan check =
        stages("out(x, y) :- a(x, y), " + tests + ".").stream()
            .filter(stage -> stage.title().startsWith("error check"))
            .findFirst()
            .orElseThrow();
    assertEquals(1, check.pipelines().size());
  }

  @Test
  void aRuleWithTooManyCasesFailsItsQueryAndNotThePlanner() {
    load("a", LARGE, row -> row);
    // Each count doubles the cases of the body that it is in.
    String nested = "a(_, _)";
    for (int depth = 0; depth < 5; depth++) {
      nested = "count : { %s } + count : { %<s } > count : { %<s }".formatted(nested);
    }
    Program program = compile("out(x, x) :- a(x, _), " + nested + ".");
    String reason =
        assertInstanceOf(NextAction.Fail.class, Planner.next(program, context())).reason();
    assertTrue(reason.startsWith("p.dl:4:1: too many aggregates"), reason);
  }

  @Test
  void aTableIsSpentOnceItsReadersAreSealedAndDerivedAgainIfItIsLost() {
    load("a", LARGE, row -> row);
    Program program =
        compile(
            """
            .pragma "disable-passes" "inline-relations"
            .decl first, second(x: number, y: number)
            first(x + 1, y) :- a(x, y). second(x + 1, y) :- first(x, y). out(x + 1, y) :- second(x, y).
            """);
    seal(run(program).stage());
    assertEquals(List.of(), run(program).unneededTables());
    seal(run(program).stage());
    assertEquals(List.of("first"), run(program).unneededTables());
    sealed.clear();
    assertEquals("first", run(program).stage().title());
  }

  /** The first cut seals enough rows to change the plan, and the second too few to keep it. */
  @Test
  void aPlanDoesNotComeBackOnceTheTableThatEndedItIsDropped() {
    load("a", 42_000, row -> row / 140, row -> row % 140);
    load("b", 140, row -> row);
    Table tags = load("c", 7_000, row -> row / 50, row -> row % 500);
    // Sketches of 6 million keys and 12 million values.
    List<byte[]> sketches = List.of(new byte[256], new byte[256]);
    Arrays.fill(sketches.getFirst(), (byte) 15);
    Arrays.fill(sketches.getLast(), (byte) 16);
    Statistics large = new Statistics(12_000_000, 0, sketches, List.of());
    stored.put("d", List.of(new Table(nextTable++, tags.types(), tags.route(), List.of(), large)));
    Program program =
        compile(
            ".decl d(x: number, y: number) .input d out(g, z) :- a(k, p), b(p, _), c(p, g), d(k,"
                + " z).");
    Set<String> made = new HashSet<>();
    while (Planner.next(program, context()) instanceof NextAction.Run next) {
      next.unneededTables().forEach(sealed::remove);
      long rows =
          next.stage().title().startsWith("first joins") && readsTags(next, tags)
              ? 150_000
              : 42_000;
      for (Store store : next.stage().stores()) {
        store.seal().ifPresent(seal -> assertTrue(made.add(seal.name()), seal.name() + " again"));
      }
      seal(next.stage(), rows);
      mostDerivedRows = Math.max(mostDerivedRows, rows);
    }
  }

  private boolean readsTags(NextAction.Run next, Table tags) {
    return sealed.entrySet().stream()
            .filter(each -> each.getKey().startsWith(RelationStats.CACHED_PREFIX + tags.id() + "("))
            .map(Map.Entry::getValue)
            .anyMatch(next.stage().inputs()::contains)
        || next.stage().inputs().contains(tags);
  }

  @Test
  void aReportedFaultIsAuditedBeforeTheQueryEnds() {
    load("a", LARGE, row -> row);
    Program program = compile("out(x, y / x) :- a(x, y).");
    seal(run(program).stage());
    assertInstanceOf(NextAction.Done.class, Planner.next(program, context()));
    errors.add(new EvaluationError(0, EvaluationError.Kind.DIVISION_BY_ZERO));
    String audit = run(program).stage().stores().getFirst().seal().orElseThrow().name();

    sealed.put(audit, table(new long[][] {{}}));
    assertInstanceOf(NextAction.Done.class, Planner.next(program, context()));
    sealed.put(audit, table(new long[][] {{EvaluationError.Kind.DIVISION_BY_ZERO.code()}}));
    String reason =
        assertInstanceOf(NextAction.Fail.class, Planner.next(program, context())).reason();
    assertTrue(reason.startsWith("p.dl:4:1: division by zero in the rule out(x, y / x)"), reason);
  }

  /** The second column counts the rows. */
  private Table load(String relation, int rows, IntUnaryOperator first) {
    return load(relation, rows, first, row -> row);
  }

  private Table load(String relation, int rows, IntUnaryOperator first, IntUnaryOperator second) {
    Table table =
        table(
            Stream.of(first, second)
                .map(column -> IntStream.range(0, rows).map(column).asLongStream().toArray())
                .toArray(long[][]::new));
    stored.put(relation, List.of(table));
    return table;
  }

  private Table table(long[][] columns) {
    List<Type> types = Collections.nCopies(columns.length, Type.NUMBER);
    RowBlock block = new RowBlock(types, columns, columns[0].length, new SymbolDictionary());
    try (TableImage image = TableImage.unordered(block, new NativeMemory())) {
      return new Table(nextTable++, types, new Route.Anywhere(), List.of(), image.statistics());
    }
  }

  /** Plans a whole query, after which only what it kept is left. */
  private List<NextAction.Run> runs(String rules) {
    Program program = compile(rules);
    List<NextAction.Run> runs = new ArrayList<>();
    while (Planner.next(program, context()) instanceof NextAction.Run next) {
      runs.add(next);
      seal(next.stage());
    }
    sealed.keySet().removeIf(name -> !name.startsWith(RelationStats.CACHED_PREFIX));
    return runs;
  }

  private List<StagePlan> stages(String rules) {
    return runs(rules).stream().map(NextAction.Run::stage).toList();
  }

  private StateEstimate lastState(String rules) {
    return runs(rules).getLast().state();
  }

  private void seal(StagePlan stage) {
    seal(stage, LARGE);
  }

  private void seal(StagePlan stage, long rows) {
    for (Store store : stage.stores()) {
      Statistics size = Statistics.counted(rows);
      store
          .seal()
          .ifPresent(seal -> sealed.put(seal.name(), Table.sealed(nextTable++, store, size)));
    }
  }

  private NextAction.Run run(Program program) {
    return assertInstanceOf(NextAction.Run.class, Planner.next(program, context()));
  }

  private PlanningContext context() {
    return new PlanningContext(
        24,
        4,
        stored,
        Map.of(),
        sealed,
        errors,
        met,
        observed,
        mostDerivedRows,
        PlannerThresholds.DEFAULT);
  }

  private static Program compile(String rules) {
    return Compiler.compile("p.dl", DECLARATIONS + rules);
  }

  private static <T> List<T> steps(StagePlan stage, Class<T> kind) {
    return Lists.ofKind(
        kind, stage.pipelines().stream().flatMap(each -> each.steps().stream()).toList());
  }
}
