package org.accrete.verification.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.verification.programs.Dialect;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.SeededRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the reference evaluator against a solver that we did not write. */
final class ClingoAgreesTest {
  private static final int SEEDS = 700;

  /** Bounds the values that clingo has to keep, which are many for each row of the answer. */
  private static final long MOST_VALUES = 10_000;

  @BeforeEach
  void needsClingo() {
    assumeTrue(
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, "clingo"))),
        "the comparison with clingo: install it (on Debian, the package gringo)");
  }

  /** Keys that are in order leave a program one stable model. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "r(x, 0) :- edge(x, y), !r(y, _).",
        "r(x, (x + t) % 3) :- edge(x, _), t = sum v : { edge(x, y), r(y, v) }.",
        "r(x, n) :- edge(x, _), n = count : { edge(x, y), !r(y, 1) }.",
        "r(y, y % 2) :- edge(_, y). r(x, (m + 1) % 4) :- edge(x, _), m = max v : { edge(x, y), r(y,"
            + " v) }.",
        "r(x, g) :- edge(x, _), g = range(0, 3), !s(x, g). s(x, g) :- edge(x, y), r(y, g), g < 2."
      })
  void onRecursionsThatAggregateOrNegate(String rules) {
    for (int seed = 0; seed < 10; seed++) {
      SeededRandom random = new SeededRandom(seed);
      List<List<Value>> edges =
          Stream.generate(() -> random.below(7))
              .limit(12)
              .map(x -> List.of(Value.of(x), Value.of(x + random.between(1, 3))))
              .distinct()
              .toList();
      assertTrue(
          compare(
              Example.of(
                  ".decl edge, r, s(x: number, y: number) .input edge .output edge, r, s\n" + rules,
                  Map.of("edge", edges)),
              seed));
    }
  }

  /** So do steps. */
  @Test
  void onRandomRecursionsBySteps() {
    long compared =
        LongStream.range(0, 40)
            .parallel()
            .filter(seed ->
                compare(
                    Example.draw(new SeededRandom(seed), Dialect.PORTABLE, ExampleSize.STEPS),
                    seed))
            .count();
    assertTrue(compared >= 30, "only " + compared + " programs could be compared");
  }

  @Test
  void onHundredsOfRandomPrograms() {
    long compared = LongStream.range(0, SEEDS).parallel().filter(ClingoAgreesTest::compare).count();
    assertTrue(compared >= 500, "only " + compared + " programs could be compared");
  }

  private static boolean compare(long seed) {
    return compare(
        Example.draw(
            new SeededRandom(seed),
            Dialect.PORTABLE,
            seed % 5 == 0 ? ExampleSize.DEEP : ExampleSize.SMALL),
        seed);
  }

  private static boolean compare(Example example, long seed) {
    if (!(example.expected() instanceof Outcome.Fixpoint(var relations))) {
      return false; // It overflows, which clingo would not notice.
    }
    long cap = 30 + largestNumber(relations);
    if (cap * (example.rows() + 10) > MOST_VALUES) {
      return false;
    }
    ClingoProgram program;
    try {
      program = new ClingoProgram(example, cap);
    } catch (UnsupportedOperationException _) {
      return false;
    }
    Set<String> expected = new TreeSet<>();
    relations.forEach((name, rows) ->
        rows.forEach(row -> expected.add(ClingoProgram.atom("final_" + name, row))));
    expected.add("SATISFIABLE");
    assertEquals(solve(program), expected, () -> "seed " + seed + "\n" + example + program);
    return true;
  }

  private static long largestNumber(Map<String, Set<List<Value>>> relations) {
    return relations.values().stream()
        .flatMap(Set::stream)
        .flatMap(List::stream)
        .mapToLong(
            value -> value instanceof Value.Whole(BigInteger whole) ? whole.abs().longValue() : 0)
        .max()
        .orElse(0);
  }

  private static Set<String> solve(ClingoProgram program) {
    try {
      Process clingo =
          new ProcessBuilder("clingo", "-V0", "-Wnone").redirectErrorStream(true).start();
      try (OutputStream input = clingo.getOutputStream()) {
        input.write(program.toString().getBytes(UTF_8));
      }
      String output = new String(clingo.getInputStream().readAllBytes(), UTF_8);
      return new TreeSet<>(Arrays.asList(output.strip().split("\\s+", -1)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
