package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.planner.NextAction;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.program.Program;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;

/**
 * Random relatives of lineage, which unguided random programs seldom are. Several run on the same
 * data in turn, so each must also be right with whatever the others have kept.
 */
class PlannedSelfJoinsTest {
  private static final int PROGRAMS_PER_DATA_SET = 6;

  @Test
  void agreeWithTheReference() {
    Set<String> titles = Collections.synchronizedSet(new TreeSet<>());
    IntStream.range(0, Integer.getInteger("plans.count", 150))
        .parallel()
        .forEach(seed -> new Trial(seed).run(titles));
    for (String expected :
        List.of(
            "counts over member",
            "join of member",
            "confirmed candidates for picked",
            "counts over member in place",
            "counts over member in place with 2 tables",
            "counts of tally in place",
            "sum in weight in place")) {
      assertTrue(
          titles.stream().anyMatch(title -> title.contains(expected)),
          expected + " was never planned: " + titles);
    }
  }

  private static final class Trial {
    private final Random random;
    private final List<Integer> order = new ArrayList<>(List.of(0, 1, 2));
    private final Map<String, List<List<Value>>> inputs = new TreeMap<>();

    Trial(int seed) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      Collections.shuffle(order, random);
    }

    void run(Set<String> titles) {
      InterpretedQuery query =
          new InterpretedQuery(
              1 + random.nextInt(3),
              new PlannerThresholds(
                  pick(0, 40), pick(3, 999), pick(0, 999), 0, pick(0, 2), pick(0, 2)),
              random);
      inputs.put("member", members());
      load(query, inputs.get("member"));
      for (int turn = 0; turn < PROGRAMS_PER_DATA_SET; turn++) {
        String text = program();
        Program program = Compiler.compile(Example.FILE, text);
        inputs.put("start", random.ints(4, 40, 64).mapToObj(id -> List.of(Value.of(id))).toList());
        query.supply("start", List.of(Type.NUMBER), inputs.get("start"));
        query.forget();
        NextAction.Done done =
            assertInstanceOf(NextAction.Done.class, query.run(program, random.nextInt(2)), text);
        assertEquals(
            ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE)),
            new Outcome.Fixpoint(query.rows(done)),
            text);
        query.stages.stream().map(StagePlan::title).forEach(titles::add);
        query.stages.stream().flatMap(Trial::accumulations).forEach(titles::add);
      }
    }

    /** As blocks, or as two segments that have rows in common. */
    private void load(InterpretedQuery query, List<List<Value>> rows) {
      List<Type> types = Collections.nCopies(3, Type.NUMBER);
      if (random.nextBoolean()) {
        query.load("member", types, rows);
        return;
      }
      int key = order.indexOf(pick(0, 0, 0, 2));
      query.loadClustered("member", types, rows.subList(0, rows.size() * 2 / 3), key);
      query.loadClustered("member", types, rows.subList(rows.size() / 3, rows.size()), key);
    }

    private static Stream<String> accumulations(StagePlan stage) {
      return stage.pipelines().stream()
          .flatMap(pipeline ->
              pipeline.steps().getLast() instanceof Step.Accumulate last
                  ? Stream.of(
                      "%s in place with %d tables"
                          .formatted(
                              stage.stores().get(last.store()).name(),
                              1
                                  + pipeline.steps().stream()
                                      .filter(step ->
                                          step instanceof Step.Probe probe
                                              && stage.input(probe.table()).route()
                                                  instanceof Route.Everywhere)
                                      .count()))
                  : Stream.empty());
    }

    /** A particle may be in no halo, or in two. */
    private List<List<Value>> members() {
      List<List<Value>> rows = new ArrayList<>();
      for (long p = 0; p < 12; p++) {
        for (long s = 0; s < 7; s++) {
          for (int copies = pick(0, 1, 1, 1, 1, 1, 1, 2); copies > 0; copies--) {
            long[] row = {p, s, s * 10 + (random.nextInt(5) == 0 ? random.nextInt(4) : p / 4)};
            rows.add(order.stream().map(column -> Value.of(row[column])).toList());
          }
        }
      }
      return rows;
    }

    /** Facts must be copied to every partition, whereas a derived relation is sealed by its key. */
    private String previous(int gap, int missing) {
      return random.nextBoolean()
          ? "previous(s - %d, s) :- s = range(0, 7), s != %d.".formatted(gap, missing)
          : IntStream.range(0, 7)
              .filter(s -> s != missing)
              .mapToObj(s -> "previous(%d, %d).".formatted(s - gap, s))
              .collect(Collectors.joining(" "));
    }

    private String program() {
      String mark = pick("count", "count", "count", "", "max");
      String guard = pick("traced(_, h)", "traced(g, h)", "traced(h, h)", "traced(_, h), h != 52");
      String first = guard.contains("g") ? pick("g", "0") : pick("0", "0", "h");
      StringBuilder text = new StringBuilder();
      text.append(
          """
          .decl member(x: number, y: number, z: number) .input member
          .decl start(h: number) .input start
          .decl traced(g: number, h: number) %s
          .decl shared(g: number, h: number, a: number, %s p: number) %s
          .decl link(h: number, a: number) %s
          .decl picked(g: number, p: number, %s s: number) .output picked
          .decl tally(a: number, count p: number) .output tally
          .decl weight(h: number, n: number) .output weight
          .decl previous(t: number, s: number)
          %s
          traced(g, g) :- start(g).
          """
              .formatted(
                  pick("", ".output traced"),
                  mark,
                  pick("", "", ".output shared"),
                  pick("", "", ".output link"),
                  pick("min", "max"),
                  previous(pick(1, 2), pick(0, 3))));
      for (int rules = pick(1, 2); rules > 0; rules--) {
        text.append(
            "shared(%s, %s, %s) :- %s, %s, %s%s.\n"
                .formatted(
                    first,
                    pick("h, a", "h, a", "h, a", "h, a", "a, h", "h, h"),
                    pick("p", "p", "p", "s"),
                    guard,
                    member("p", "s", "h"),
                    earlier(),
                    pick("", "", "", "", ", a != 31", ", s > 1", ", p != 3", ", !start(a)")));
      }
      for (int rules = pick(1, 2); rules > 0; rules--) {
        text.append(
            "tally(%s) :- %s, %s.\n"
                .formatted(
                    pick("a, p", "a, p", "a % 2, p", "p, a", "h, s"),
                    member("p", "s", "h"),
                    earlier()));
      }
      String summed = member("p", "s", "h") + ", " + earlier();
      return text
          + "weight(h, n) :- %s, n = sum %s : { %s }.\n"
              .formatted(
                  pick(
                      "start(h)", member("_", "_", "h"), summed.replaceAll("\\b[pstua]\\b", "$02")),
                  pick("a", "p", "s - 3"),
                  summed)
          + "link(h, a) :- shared(_, h, a, n), n >= %d.\n".formatted(pick(1, 2, 3))
          + pick("traced(a, a) :- link(_, a).\n", "traced(g, a) :- traced(g, h), link(h, a).\n")
          + ".decl tree(g: number, h: number) .output tree tree(g, %s) :- start(g).\n"
              .formatted(pick("g", "g", "g - 10"))
          + "tree(g, a) :- tree(g, h), link(h, a)%s.\n"
              .formatted(pick("", "", ", g != a + 20", ", a != 21"))
          + "picked(g, p, %s) :- start(g), %s, %s, %s.\n"
              .formatted(
                  pick("s", "s", "a"),
                  member("p", "_", "g"),
                  member("p", "s", "a"),
                  pick(
                      "traced(g, a)",
                      "traced(_, a), s != 2",
                      "!traced(_, a)",
                      "link(a, b), !start(b)",
                      "traced(g, a), p > 2"));
    }

    private String earlier() {
      return pick(
          member("p", "s - 1", "a"),
          member("p", "s - 2", "a"),
          member("p", "t", "a") + ", s = t + 1",
          member("p", "t", "a") + ", previous(t, s)",
          member("p", "t", "a") + ", previous(t, u), previous(u, s), !" + member("p", "u", "_"),
          member("p", "t", "a") + ", t < s, t >= s - 2",
          member("p", "s - 2", "a") + ", !" + member("p", "s - 1", "_"));
    }

    private String member(String... terms) {
      return "member(" + String.join(", ", order.stream().map(at -> terms[at]).toList()) + ")";
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
      return choices[random.nextInt(choices.length)];
    }
  }
}
