package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.accrete.compiler.Compiler;
import org.accrete.verification.reference.Outcome;
import org.accrete.verification.reference.Value;

/**
 * Forests that are hard on a flood. Each has many trees, so that a link that is lost and a link
 * that is made up both change the answer.
 */
public enum GraphShape {
  PATHS,
  TREES_FROM_THE_ROOT,
  TREES_TO_THE_ROOT,
  RANDOM_DIRECTIONS,
  OUTWARD_STARS,
  INWARD_STARS;

  private static final String COMPONENTS =
      """
      .decl edge(from: number, to: number) .input edge
      .decl least(vertex: number, min label: number) .output least
      least(x, x), least(y, y) :- edge(x, y).
      least(y, l) :- least(x, l), (edge(x, y) ; edge(y, x)).
      """;

  /** The components of such a forest. The first has half of the vertices. */
  public Example components(SeededRandom random, int vertices) {
    return components(random, vertices, 0);
  }

  /** The same, with so many further links to each vertex from any earlier ones of its tree. */
  public Example components(SeededRandom random, int vertices, int shortcuts) {
    List<Integer> ids = random.shuffled(IntStream.range(0, vertices).boxed().toList());
    List<List<Value>> edges = new ArrayList<>();
    Set<List<Value>> labels = new HashSet<>();
    for (int start = 0, end; start + 1 < vertices; start = end) {
      end = start == 0 ? vertices / 2 : Math.min(vertices, start + random.between(2, 60));
      List<Integer> tree = ids.subList(start, end);
      for (int at = 1; at < tree.size(); at++) {
        List<Value> down = List.of(Value.of(tree.get(parent(random, at))), Value.of(tree.get(at)));
        edges.add(pointsDown(random) ? down : down.reversed());
        for (int link = 0; link < shortcuts; link++) {
          edges.add(List.of(Value.of(tree.get(random.between(0, at - 1))), down.getLast()));
        }
      }
      Value least = Value.of(tree.stream().mapToInt(id -> id).min().orElseThrow());
      tree.forEach(id -> labels.add(List.of(Value.of(id), least)));
    }
    return new Example(
        COMPONENTS,
        Compiler.compile(Example.FILE, COMPONENTS),
        Map.of("edge", random.shuffled(edges)),
        new Outcome.Fixpoint(Map.of("least", labels)));
  }

  private int parent(SeededRandom random, int at) {
    return switch (this) {
      case PATHS -> at - 1;
      case OUTWARD_STARS, INWARD_STARS -> 0;
      default -> at - random.between(1, Math.min(at, 8));
    };
  }

  private boolean pointsDown(SeededRandom random) {
    return switch (this) {
      case RANDOM_DIRECTIONS -> random.chance(0.5);
      case TREES_TO_THE_ROOT, INWARD_STARS -> false;
      default -> true;
    };
  }
}
