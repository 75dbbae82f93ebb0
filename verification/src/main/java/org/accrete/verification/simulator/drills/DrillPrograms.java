package org.accrete.verification.simulator.drills;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.verification.programs.Example;
import org.accrete.verification.programs.ExampleSize;
import org.accrete.verification.programs.Graphs;
import org.accrete.verification.programs.SeededRandom;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;

/** Programs and graphs whose cost a drill can choose. */
final class DrillPrograms {
  static final String EDGES = ".decl edge(from: number, to: number, weight: number) .input edge\n";

  private DrillPrograms() {}

  /** The rules, over these edges. */
  static Example over(List<List<Value>> edges, String rules) {
    return Example.of(EDGES + rules, Map.of("edge", edges), ExampleSize.COMPONENTS);
  }

  /** Shortest paths from vertex 0, which try each edge many times. */
  static Example paths(List<List<Value>> edges, int tries) {
    return withRepeatedWork(
        EDGES
            + """
            .decl distance(vertex: number, min length: number) .output distance
            distance(0, 0).
            distance(y, d + w + k) :- distance(x, d), edge(x, y, w), k = range(0, TRIES).
            """,
        Map.of("edge", edges),
        tries);
  }

  /** Shortest paths two edges at a time, so that every row passes through an exchange. */
  static Example leaps(List<List<Value>> edges, int tries) {
    return withRepeatedWork(
        EDGES
            + """
            .decl leap(vertex: number, min length: number) .output leap
            leap(0, 0).
            leap(y, w) :- edge(0, y, w).
            leap(z, d + v + w + k) :- leap(x, d), edge(x, y, v), edge(y, z, w), k = range(0, TRIES).
            """,
        Map.of("edge", edges),
        tries);
  }

  /** The one component of a scattered tree, too large for the reference. Every link matters. */
  static Example component(SeededRandom random, int vertices) {
    String text =
        EDGES
            + """
            .decl least(vertex: number, min label: number) .output least
            least(x, x), least(y, y) :- edge(x, y, _).
            least(y, l) :- least(x, l), (edge(x, y, _) ; edge(y, x, _)).
            """;
    Set<List<Value>> labels =
        IntStream.range(0, vertices)
            .mapToObj(vertex -> List.of(Value.of(vertex), Value.of(0)))
            .collect(Collectors.toSet());
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of("edge", random.shuffled(tree(random, vertices, vertices))),
        new Outcome.Fixpoint(Map.of("least", labels)));
  }

  /** The numbers below a limit, each derived once, so that a row that is lost stays lost. */
  static Example numbersBelow(int limit) {
    String text =
        """
        .decl held(id: number) .output held
        held(0).
        held(j) :- held(i), j = i * 4 + range(0, 4), j < %d.
        """
            .formatted(limit);
    Set<List<Value>> numbers =
        IntStream.range(0, limit).mapToObj(id -> List.of(Value.of(id))).collect(Collectors.toSet());
    return new Example(
        text,
        Compiler.compile(Example.FILE, text),
        Map.of(),
        new Outcome.Fixpoint(Map.of("held", numbers)));
  }

  /** The answer must not depend on {@code TRIES}, so the reference is spared all but one. */
  static Example withRepeatedWork(String text, Map<String, List<List<Value>>> inputs, int tries) {
    Example brief = Example.of(text.replace("TRIES", "1"), inputs, ExampleSize.COMPONENTS);
    return new Example(
        text.replace("TRIES", Integer.toString(tries)), brief.program(), inputs, brief.expected());
  }

  /** Vertex 0 is the root, and each other's parent is at most {@code reach} before it. */
  static List<List<Value>> tree(SeededRandom random, int vertices, int reach) {
    return Graphs.tree(random, IntStream.range(0, vertices).mapToObj(Value::of).toList(), reach);
  }

  /** Edges from vertex 0 to all the others. */
  static List<List<Value>> star(int vertices) {
    return IntStream.range(1, vertices)
        .mapToObj(leaf -> List.of(Value.of(0), Value.of(leaf), Value.of(1)))
        .toList();
  }
}
