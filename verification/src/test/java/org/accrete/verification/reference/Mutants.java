package org.accrete.verification.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.compiler.program.ProgramError;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.SeededRandom;

/**
 * Mutants of one {@link ProgramPattern} over one data set, whose ids' type and columns' order are
 * random.
 */
final class Mutants {
  private static final int VERTICES = 48;
  private static final int PARTICLES = 12;
  private static final int SNAPSHOTS = 6;
  private static final int IDS_PER_SNAPSHOT = 8;
  private static final long MOST_STEPS = 300_000;

  private final String pattern;
  private final SeededRandom random;
  private final Type idType;
  private final Type numberType;
  private final Map<String, List<Integer>> orders = new TreeMap<>();
  private final Map<String, List<List<Value>>> inputs = new TreeMap<>();

  Mutants(ProgramPattern pattern, SeededRandom random) {
    this(pattern.rules, Type.NUMBER, random);
  }

  /** {@code numberType} takes the place of {@code number} in the columns that hold no ids. */
  Mutants(String pattern, Type numberType, SeededRandom random) {
    this.pattern = pattern;
    this.numberType = numberType;
    this.random = random;
    idType = random.chance(0.5) ? Type.NUMBER : random.pick(ProgramPattern.idTypes(pattern));
    orders.put("road", order(3));
    List<List<Value>> edges = new ArrayList<>(rows(random.oneOf(30, 50, 170), _ -> pair()));
    if (random.chance(0.2)) {
      edges.addAll(edges.stream().map(List::reversed).toList());
    }
    put("edge", edges);
    put("seed", rows(VERTICES / 4, _ -> pair()));
    put("member", rows(90, at -> member(at % PARTICLES, at / PARTICLES % SNAPSHOTS)));
  }

  Example next() {
    Mutator mutator = new Mutator(random);
    return next(written -> {
      String rules = written;
      boolean withError = idType == Type.NUMBER && random.chance(0.5);
      for (int changes = withError ? random.between(0, 1) : random.between(1, 3);
          changes > 0;
          changes--) {
        rules = mutator.mutate(rules);
      }
      return withError ? mutator.addEvaluationError(rules) : rules;
    });
  }

  /** Of the inputs, only {@code start} differs from one to the next. */
  Example next(UnaryOperator<String> mutation) {
    put("start", rows(4, _ -> List.of(halo(random.between(3, SNAPSHOTS - 1), random.below(3)))));
    while (true) {
      String text = reordered(ProgramPattern.program(mutation.apply(pattern), idType, numberType));
      try {
        Program program = Compiler.compile(Example.FILE, text);
        Outcome expected = ReferenceEvaluator.evaluate(program, inputs, new StepBudget(MOST_STEPS));
        return new Example(text, program, new TreeMap<>(inputs), expected);
      } catch (ProgramError | Undecided _) {
        // Nonsense, endless or slow: make another.
      }
    }
  }

  private List<Value> pair() {
    return List.of(id(random.below(VERTICES)), id(random.below(VERTICES)));
  }

  /** Four particles mostly keep together. */
  private List<Value> member(int particle, int snapshot) {
    int home = random.chance(0.2) ? random.below(4) : particle / 4;
    return List.of(id(particle), value(numberType, snapshot), halo(snapshot, home));
  }

  private Value halo(int snapshot, int number) {
    return id(snapshot * IDS_PER_SNAPSHOT + number);
  }

  private Value id(long number) {
    return value(idType, number);
  }

  private static Value value(Type type, long number) {
    return switch (type) {
      case NUMBER -> Value.of(number);
      case UNSIGNED -> Value.decode(type, number, new SymbolDictionary());
      case FLOAT ->
          Value.decode(type, Double.doubleToLongBits((double) number), new SymbolDictionary());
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
    return random.shuffled(IntStream.range(0, width).boxed().toList());
  }

  private <T> List<T> inOrder(String relation, List<T> row) {
    return Objects.requireNonNull(orders.get(relation)).stream().map(row::get).toList();
  }

  private static List<List<Value>> rows(int count, IntFunction<List<Value>> row) {
    return IntStream.range(0, count).mapToObj(row).toList();
  }
}
