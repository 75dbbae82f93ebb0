package org.accrete.verification.reference;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.logical.Lists;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Table;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.junit.jupiter.api.Test;

/**
 * Only a unique key lets an aggregate leave columns out, or a join fetch those that its index
 * lacks.
 */
class UniqueKeysTest {
  private static final String DECLARATIONS =
      """
      .decl halo(id: number, kind: number, mass: number, spin: number) .input halo
      .decl star(id: number, halo: number, age: number) .input star
      """;
  private static final List<String> FUNCTIONS = List.of("count", "sum m", "stddev m", "median m");
  private static final List<String> BODIES =
      List.of(
          "halo(h, k, m, s)",
          "halo(h, k, m, s), s > 0",
          "halo(m, k, a, s)",
          "halo(k, a, m, s)",
          "halo(1, k, m, s)",
          "halo(h, k, m, s), star(i, h, a)",
          "halo(h, k, b, s), star(i, s, m)",
          "halo(h, k, m, i), star(i, h, a)",
          "halo(h, k, m, s), !star(s, _, _)",
          "halo(h, k, m, s), halo(j, k, a, b)");

  @Test
  void onRandomAggregates() {
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      String question =
          "?- halo(_, k, _, _), n = %s : { %s }."
              .formatted(
                  FUNCTIONS.get(random.nextInt(FUNCTIONS.size())),
                  BODIES.get(seed % BODIES.size()));
      run(question, random.nextInt(3) > 0, random);
    }
  }

  @Test
  void onRandomJoinsThatFindANarrowIndex() {
    List<String> arguments = List.of("h", "d", "m", "m", "s", "s", "_", "1");
    List<String> conditions = List.of("", ", h > 3", ", !star(h, _, _)", ", halo(d, _, _, 0)");
    int fetching = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed * 0x9E3779B97F4A7C15L);
      boolean unique = seed % 3 > 0;
      String question =
          "?- star(_, d, a), halo(h, d, %s, %s)%s."
              .formatted(
                  arguments.get(random.nextInt(arguments.size())),
                  arguments.get(random.nextInt(arguments.size())),
                  conditions.get(random.nextInt(conditions.size())));
      if (fetchesAfterAWalk(question, unique, random)) {
        assertTrue(unique || question.contains("halo(d,"), question);
        fetching++;
      }
    }
    assertTrue(fetching >= 20, fetching + " plans fetched");
  }

  /** The walk leaves an index of the first two columns, by the second. */
  private static boolean fetchesAfterAWalk(String question, boolean unique, Random random) {
    List<List<Value>> haloes =
        IntStream.range(0, 400)
            .mapToObj(id ->
                IntStream.of(
                        unique ? id : id / 2,
                        random.nextInt(400),
                        random.nextInt(3),
                        random.nextInt(3))
                    .<Value>mapToObj(Value::of)
                    .toList())
            .distinct()
            .toList();
    Map<String, List<List<Value>>> input = Map.of("halo", haloes, "star", rows(3, true, random));
    String walk =
        ".decl tree(h: number) .output tree tree(0). tree(h) :- tree(d), halo(h, d, _, _).";
    Example example = Example.of(DECLARATIONS + question, input, ExampleSize.COMPONENTS);
    InterpretedQuery query =
        new InterpretedQuery(3, new PlannerThresholds(0, 1000, 0, 0, 0, 0), random);
    load(query, example);
    query.run(Example.of(DECLARATIONS + walk, input, ExampleSize.COMPONENTS).program(), 0);
    query.forget();
    query.stages.clear();
    List<Long> indexes = query.context().sealed().values().stream().map(Table::id).toList();
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 0), query);

    long halo = requireNonNull(query.context().stored().get("halo")).getFirst().id();
    return query.stages.stream()
        .flatMap(stage -> stage.pipelines().stream())
        .map(pipeline ->
            Lists.ofKind(Step.Probe.class, pipeline.steps()).stream()
                .map(Step.Probe::table)
                .toList())
        .anyMatch(probed -> probed.contains(halo) && !Collections.disjoint(probed, indexes));
  }

  @Test
  void onlyAUniqueKeySparesTheOtherColumns() {
    for (String function : List.of("sum", "median")) {
      String question = "?- n = " + function + " m : { halo(h, k, m, s) }.";
      assertEquals(2, mostColumnsScanned(run(question, true, new Random(1))));
      assertEquals(4, mostColumnsScanned(run(question, false, new Random(1))));
    }
  }

  private static int mostColumnsScanned(InterpretedQuery query) {
    long halo = requireNonNull(query.context().stored().get("halo")).getFirst().id();
    return query.stages.stream()
        .flatMap(stage -> stage.pipelines().stream())
        .filter(pipeline -> pipeline.source() instanceof Source.Scan scan && scan.table() == halo)
        .mapToInt(pipeline -> pipeline.source().bindings().size())
        .max()
        .orElseThrow();
  }

  private static InterpretedQuery run(String question, boolean unique, Random random) {
    Map<String, List<List<Value>>> input =
        Map.of("halo", rows(4, unique, random), "star", rows(3, random.nextBoolean(), random));
    Example example = Example.of(DECLARATIONS + question, input, ExampleSize.COMPONENTS);
    long limit = random.nextBoolean() ? 0 : 1000;
    InterpretedQuery query =
        new InterpretedQuery(3, new PlannerThresholds(0, 3, limit, 0, limit, 0), random);
    load(query, example);
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 1), query);
    return query;
  }

  private static void load(InterpretedQuery query, Example example) {
    for (String name : List.of("halo", "star")) {
      query.loadClustered(
          name,
          example.program().relation(name).types(),
          requireNonNull(example.inputs().get(name)),
          0);
    }
  }

  private static List<List<Value>> rows(int width, boolean unique, Random random) {
    return IntStream.range(0, 20)
        .mapToObj(id ->
            IntStream.range(0, width)
                .<Value>mapToObj(
                    column -> Value.of(column > 0 ? random.nextInt(3) : unique ? id : id / 4))
                .toList())
        .distinct()
        .toList();
  }
}
