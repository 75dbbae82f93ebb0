package org.accrete.verification.reference;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.base.columns.Type;
import org.accrete.language.Compiler;
import org.accrete.language.planner.Thresholds;
import org.accrete.language.program.Program;
import org.accrete.language.program.ProgramError;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;

/**
 * A rewrite goes wrong on programs that nearly have its shape, which random ones seldom do. So
 * these are {@link Motif}s with a few mutations. Several run on the same data in turn, and each
 * must also be right with whatever the others have kept.
 */
class PlannedMutantsTest {
  private static final int MUTANTS_PER_DATA_SET = 4;
  private static final int VERTICES = 48;

  @Test
  void agreeWithTheReference() {
    Set<String> titles = Collections.synchronizedSet(new TreeSet<>());
    int first = Integer.getInteger("plans.first", 0);
    IntStream.range(first, first + Integer.getInteger("plans.count", 300))
        .parallel()
        .forEach(seed -> new Trial(seed).run(titles));
    for (String rewrite : List.of("tree_labels", "entered", "counts", "join", "passed", "faults")) {
      assertTrue(
          titles.stream().anyMatch(title -> title.contains(rewrite)),
          rewrite + " was never planned");
    }
  }

  private static final class Trial {
    private final int seed;
    private final Dice dice;
    private final Map<String, List<List<Value>>> inputs = new TreeMap<>();
    private final Map<String, List<Integer>> orders = new TreeMap<>();

    Trial(int seed) {
      this.seed = seed;
      dice = new Dice(seed);
    }

    void run(Set<String> titles) {
      Thresholds thresholds =
          new Thresholds(
              dice.oneOf(0, 0, 40),
              dice.oneOf(3, 999),
              dice.oneOf(0, 999),
              0,
              dice.oneOf(0, 2),
              dice.oneOf(0, 2));
      InterpretedQuery query =
          new InterpretedQuery(dice.between(1, 3), thresholds, new Random(seed));
      orders.put("road", order(3));
      load(query, "edge", edges());
      load(query, "seed", rows(VERTICES / 4, _ -> List.of(vertex(), vertex())));
      load(
          query,
          "member",
          rows(
              90,
              at ->
                  List.of(
                      at % 12,
                      at / 12 % 6,
                      at / 12 % 6 * 8 + (dice.chance(0.2) ? dice.between(0, 3) : at % 12 / 4))));
      Motif motif = Motif.values()[seed % Motif.values().length];
      for (int turn = 0; turn < MUTANTS_PER_DATA_SET; turn++) {
        inputs.put(
            "start", values(rows(4, _ -> List.of(dice.between(3, 5) * 8 + dice.between(0, 2)))));
        query.supply("start", List.of(Type.NUMBER), inputs.get("start"));
        Example example = mutant(motif);
        query.forget();
        query.replannings = dice.oneOf(0, 0, 2);
        try {
          PlansAgreeTest.compare(
              example.expected(), query.run(example.program(), dice.between(0, 1)), query);
        } catch (AssertionError | RuntimeException e) {
          throw new AssertionError("seed " + seed + ": " + e + "\n" + example, e);
        }
        query.stages.forEach(stage -> titles.add(stage.title()));
      }
    }

    private Example mutant(Motif motif) {
      Mutator mutator = new Mutator(dice);
      while (true) {
        String rules = motif.rules;
        for (int changes = dice.between(1, 3); changes > 0; changes--) {
          rules = mutator.mutate(rules);
        }
        String text = reordered(Motif.withInputs(rules));
        try {
          Program program = Compiler.compile(Example.FILE, text);
          return new Example(
              text, program, inputs, Reference.evaluate(program, inputs, new Budget(300_000)));
        } catch (ProgramError | Undecided _) {
          // Nonsense, endless or slow: make another.
        }
      }
    }

    private String reordered(String text) {
      Matcher atoms =
          Pattern.compile("\\b(" + String.join("|", orders.keySet()) + ")\\([^()]*\\)")
              .matcher(text);
      return atoms.replaceAll(
          atom -> Mutator.withArguments(atom.group(), terms -> inOrder(atom.group(1), terms)));
    }

    private void load(InterpretedQuery query, String relation, List<List<Integer>> rows) {
      int width = rows.getFirst().size();
      orders.put(relation, order(width));
      inputs.put(relation, values(rows.stream().map(row -> inOrder(relation, row)).toList()));
      query.load(relation, Collections.nCopies(width, Type.NUMBER), inputs.get(relation));
    }

    private List<List<Integer>> edges() {
      List<List<Integer>> edges =
          new ArrayList<>(rows(dice.oneOf(30, 50, 170), _ -> List.of(vertex(), vertex())));
      if (dice.chance(0.2)) {
        edges.addAll(edges.stream().map(List::reversed).toList());
      }
      return edges;
    }

    private int vertex() {
      return dice.between(0, VERTICES);
    }

    private List<Integer> order(int width) {
      return dice.shuffled(IntStream.range(0, width).boxed().toList());
    }

    private <T> List<T> inOrder(String relation, List<T> row) {
      return Objects.requireNonNull(orders.get(relation)).stream().map(row::get).toList();
    }

    private static List<List<Integer>> rows(int count, IntFunction<List<Integer>> row) {
      return IntStream.range(0, count).mapToObj(row).toList();
    }

    private static List<List<Value>> values(List<List<Integer>> rows) {
      return rows.stream()
          .map(row -> row.stream().map(each -> Value.of(each.longValue())).toList())
          .toList();
    }
  }
}
