package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.language.Compiler;
import org.accrete.language.program.Program;
import org.accrete.language.program.ProgramError;
import org.accrete.verification.programs.Dice;
import org.accrete.verification.programs.Example;

/**
 * Mutants of one {@link Motif} over one data set, whose ids' type and columns' order are random.
 */
final class Mutants {
  private static final int VERTICES = 48;
  private static final int PARTICLES = 12;
  private static final int SNAPSHOTS = 6;
  private static final int IDS_PER_SNAPSHOT = 8;
  private static final long MOST_STEPS = 300_000;

  private final Motif motif;
  private final Dice dice;
  private final Type idType;
  private final Map<String, List<Integer>> orders = new TreeMap<>();
  private final Map<String, List<List<Value>>> inputs = new TreeMap<>();

  Mutants(Motif motif, Dice dice) {
    this.motif = motif;
    this.dice = dice;
    idType = dice.chance(0.5) ? Type.NUMBER : dice.pick(motif.idTypes());
    orders.put("road", order(3));
    List<List<Value>> edges = new ArrayList<>(rows(dice.oneOf(30, 50, 170), _ -> pair()));
    if (dice.chance(0.2)) {
      edges.addAll(edges.stream().map(List::reversed).toList());
    }
    put("edge", edges);
    put("seed", rows(VERTICES / 4, _ -> pair()));
    put("member", rows(90, at -> member(at % PARTICLES, at / PARTICLES % SNAPSHOTS)));
  }

  /** Of the inputs, only {@code start} differs from one to the next. */
  Example next() {
    put("start", rows(4, _ -> List.of(halo(dice.between(3, SNAPSHOTS - 1), dice.below(3)))));
    Mutator mutator = new Mutator(dice);
    while (true) {
      String rules = motif.rules;
      for (int changes = dice.between(1, 3); changes > 0; changes--) {
        rules = mutator.mutate(rules);
      }
      String text = reordered(Motif.program(rules, idType));
      try {
        Program program = Compiler.compile(Example.FILE, text);
        Outcome expected = Reference.evaluate(program, inputs, new Budget(MOST_STEPS));
        return new Example(text, program, new TreeMap<>(inputs), expected);
      } catch (ProgramError | Undecided _) {
        // Nonsense, endless or slow: make another.
      }
    }
  }

  private List<Value> pair() {
    return List.of(id(dice.below(VERTICES)), id(dice.below(VERTICES)));
  }

  /** Four particles mostly keep together. */
  private List<Value> member(int particle, int snapshot) {
    int home = dice.chance(0.2) ? dice.below(4) : particle / 4;
    return List.of(id(particle), Value.of(snapshot), halo(snapshot, home));
  }

  private Value halo(int snapshot, int number) {
    return id(snapshot * IDS_PER_SNAPSHOT + number);
  }

  private Value id(long number) {
    return switch (idType) {
      case NUMBER -> Value.of(number);
      case UNSIGNED -> Value.decode(idType, number, new Symbols());
      case FLOAT -> Value.decode(idType, Double.doubleToLongBits((double) number), new Symbols());
      case SYMBOL -> Value.of("v" + number);
    };
  }

  private void put(String relation, List<List<Value>> rows) {
    orders.put(relation, order(rows.getFirst().size()));
    inputs.put(relation, rows.stream().map(row -> inOrder(relation, row)).toList());
  }

  private String reordered(String text) {
    return Pattern.compile("\\b(" + String.join("|", orders.keySet()) + ")\\([^()]*\\)")
        .matcher(text)
        .replaceAll(
            atom -> Mutator.withArguments(atom.group(), terms -> inOrder(atom.group(1), terms)));
  }

  private List<Integer> order(int width) {
    return dice.shuffled(IntStream.range(0, width).boxed().toList());
  }

  private <T> List<T> inOrder(String relation, List<T> row) {
    return Objects.requireNonNull(orders.get(relation)).stream().map(row::get).toList();
  }

  private static List<List<Value>> rows(int count, IntFunction<List<Value>> row) {
    return IntStream.range(0, count).mapToObj(row).toList();
  }
}
