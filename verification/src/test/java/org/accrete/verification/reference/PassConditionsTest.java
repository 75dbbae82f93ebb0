package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.lowering.ProgramLowering;
import org.accrete.compiler.planner.passes.Optimizer;
import org.accrete.compiler.planner.passes.Pass;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.Relation;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.Test;

/**
 * Each pass is sound under conditions that docs/internals/optimiser.md states. These programs reach
 * the passes, and a {@link ConditionBreaker} changes them so that they nearly do.
 */
class PassConditionsTest {
  private static final int SEEDS = 2_104;
  private static final int FEWEST_REWRITES = 5;

  /** The shapes that no {@link ProgramPattern} has, or has among too much else. */
  private static final List<String> FURTHER_PROGRAMS =
      List.of(
"""
.decl degree(x: ID, count y: ID)
.decl found(x: ID) .output found
degree(x, y) :- edge(x, y).
found(x) :- edge(x, _), degree(x, _).
""",
"""
.decl first(x: ID, min y: ID)
.decl found(x: ID, z: ID) .output found
first(x, y) :- edge(x, y).
found(x, z) :- seed(z, x), edge(x, _), !first(x, _).
""",
"""
.decl size(x: ID, n: number)
.decl found(x: ID) .output found
size(x, n) :- seed(x, _), n = count : { seed(x, _) }.
found(x) :- edge(x, _), size(x, n), n > 0.
""",
"""
.decl level(k: number, p: ID, s: number)
.decl found(p: ID, s: number) .output found
level(1, p, s) :- member(p, s, _).
level(1, 3, 2) :- start(p).
found(p, s) :- level(k, p, s), s >= k, p != 5.
""",
"""
.decl label(x: ID, c: ID)
.decl found(x: ID) .output found
label(x, c) :- edge(x, c).
label(y, c) :- label(x, c), edge(x, y).
found(x) :- start(c), label(x, c).
""",
"""
.decl near(x: ID, y: ID) .output near
.decl inside(x: ID, p: ID) .output inside
near(x, y) :- edge(x, a), seed(y, b), (x - y) ^ 2 + (a - b) ^ 2 < 50.
near(x, y) :- start(x), edge(y, _), abs(x - y) <= 2.
inside(x, p) :- seed(x, y), member(p, _, h), x <= h, h < y + 2.
""",
"""
.decl spread(x: ID, a: ID, b: ID, c: ID, d: ID) .output spread
.decl walk(x: ID) .output walk
spread(x, a, b, c, d) :- edge(x, y), a = if(x < y, min v : { seed(x, v) }, y), b = if(x < y, x, max v : { edge(y, v) }), c = if(a = b, max v : { seed(v, a) }, b), d = if(count : { seed(c, _) } > 0, min v : { seed(c, v) }, c).
walk(x) :- start(x).
walk(if(x < y, max v : { seed(y, v) }, y)) :- walk(x), edge(x, y).
""",
"""
.decl found(p: ID, n: number) .output found
found(p, s) :- member(p, s, _), q = 6 / s, if(s = 0, 0, q) > 1, count : { member(p, q, _) } > 0.
found(p, r) :- member(p, s, _), q = 6 / s, r = range(0, q), if(s = 0, 0, max t : { member(p, t, _), t < q }) > 1.
""",
"""
.decl after(x: ID, y: ID, z: ID) .output after
.decl until(p: ID, x: ID, max s: ID) .output until
after(x, y, z) :- edge(x, y), z = min c : { edge(x, c), c > y }.
until(p, x, h) :- seed(p, x), member(p, _, h), h <= x.
""",
"""
.decl cc(t: ID, x: ID, min c: ID) .output cc
cc(t, x, x) :- start(t), (edge(x, _); edge(_, x)).
cc(t, y, c) :- cc(t, x, c), (edge(x, y); edge(y, x)), x >= t, y >= t.
""");

  @Test
  void mutantsOfEachPassAgreeWithTheReference() {
    List<String> programs = new ArrayList<>();
    // These are short, and no other test mutates them.
    Collections.nCopies(8, FURTHER_PROGRAMS).forEach(programs::addAll);
    Stream.of(ProgramPattern.values()).forEach(each -> programs.add(each.rules));
    Map<String, Integer> rewrites = new ConcurrentHashMap<>();
    Map<Integer, String> failures = new ConcurrentSkipListMap<>();
    int first = Integer.getInteger("plans.first", 0);
    IntStream.range(first, first + Integer.getInteger("plans.count", SEEDS))
        .parallel()
        .forEach(seed ->
            check(programs.get(seed % programs.size()), seed, rewrites)
                .ifPresent(failure -> failures.put(seed, failure)));
    assertEquals(Map.of(), failures);
    for (Pass pass : Optimizer.PASSES) {
      assertTrue(
          rewrites.getOrDefault(pass.name(), 0) >= FEWEST_REWRITES,
          pass.name() + " is seldom reached: " + rewrites);
    }
  }

  /** Counts the passes that rewrite the mutant, and says how its plan went wrong. */
  private static Optional<String> check(String rules, int seed, Map<String, Integer> rewrites) {
    SeededRandom random = new SeededRandom(seed);
    Type numbers =
        rules.contains("= count :")
            ? Type.NUMBER
            : random.pick(List.of(Type.NUMBER, Type.NUMBER, Type.UNSIGNED, Type.FLOAT));
    Example example =
        new Mutants(rules, numbers, random).next(new ConditionBreaker(random)::mutate);
    Program program = example.program();
    PlannerThresholds eager =
        new PlannerThresholds(
            0, random.oneOf(3, 999), 0, 0, random.oneOf(0, 2), random.oneOf(0, 0, 2));
    InterpretedQuery query = new InterpretedQuery(random.between(1, 3), eager, new Random(seed));
    example
        .inputs()
        .forEach(
            (name, rows) -> query.loadClustered(name, program.relation(name).types(), rows, 0));
    try {
      ProgramLowering.Lowered lowered =
          ProgramLowering.lower(
              program, program.outputs().stream().map(Relation::name).toList(), query.context());
      Optimizer.optimize(lowered.program(), lowered.statistics(), Optimizer.PASSES)
          .applications()
          .stream()
          .filter(each -> !each.after().equals(each.before()))
          .forEach(each -> rewrites.merge(each.pass(), 1, Integer::sum));
      PlansAgreeTest.compare(example.expected(), query.run(program, 0), query);
      query.forget();
      FusedTrial.run(program, example.expected(), query, 1L << 20, new Random(seed));
      return Optional.empty();
    } catch (AssertionError | RuntimeException e) {
      return Optional.of("\n" + example.text() + "\n" + e + "\n");
    }
  }
}
