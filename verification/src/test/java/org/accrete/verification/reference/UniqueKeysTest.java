package org.accrete.verification.reference;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.core.plan.Source;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.junit.jupiter.api.Test;

/** An aggregate leaves out the columns that a unique key determines, and only those. */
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
    for (String name : List.of("halo", "star")) {
      query.loadClustered(
          name, example.program().relation(name).types(), requireNonNull(input.get(name)), 0);
    }
    PlansAgreeTest.compare(example.expected(), query.run(example.program(), 1), query);
    return query;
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
