package org.accrete.verification.reference;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.accrete.compiler.Compiler;
import org.accrete.compiler.program.Program;
import org.accrete.verification.programs.Example;
import org.junit.jupiter.api.Test;

/**
 * The reference evaluator reads rules as the compiler has flattened them. Here both it and the
 * plans are held to a {@link RandomBody}, which does not.
 */
class AggregatesAgreeTest {
  @Test
  void onNestedAggregatesWithWitnesses() {
    IntStream.range(0, 600).parallel().forEach(AggregatesAgreeTest::check);
  }

  private static void check(int seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<List<Long>> rows =
        Stream.generate(() -> random.longs(3, 0, 3).boxed().toList()).limit(7).distinct().toList();
    RandomBody body = RandomBody.draw(random, rows);
    List<String> head = body.variables();
    String text =
        ".decl e(x: number, y: number, z: number) .input e\n.decl out(%s) .output out\nout(%s) :- %s."
            .formatted(
                head.stream().map(name -> name + ": number").collect(joining(", ")),
                String.join(", ", head),
                body.text());
    Set<List<Value>> answer =
        body.solutions(Map.of()).stream()
            .map(each -> values(RandomBody.valuesOf(each, head)))
            .collect(toSet());

    Program program = Compiler.compile(Example.FILE, text);
    Map<String, List<List<Value>>> inputs =
        Map.of("e", rows.stream().map(AggregatesAgreeTest::values).toList());
    Example example =
        new Example(text, program, inputs, new Outcome.Fixpoint(Map.of("out", answer)));
    assertEquals(
        example.expected(),
        ReferenceEvaluator.evaluate(program, inputs, new StepBudget(Long.MAX_VALUE)),
        example::toString);
    if (seed % 6 == 0) {
      PlansAgreeTest.check(example, seed);
    }
  }

  private static List<Value> values(List<Long> row) {
    return row.stream().map(each -> Value.of(each)).toList();
  }
}
