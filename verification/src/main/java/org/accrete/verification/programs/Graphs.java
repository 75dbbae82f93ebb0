package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.List;
import org.accrete.verification.reference.Value;

/** Weighted edges for the {@link ClassicProgram} programs: deep, bushy, or around a hub. */
public final class Graphs {
  private Graphs() {}

  /** Each vertex hangs from one of the {@code reach} before it, so a short reach makes it deep. */
  public static List<List<Value>> tree(SeededRandom random, List<Value> vertices, int reach) {
    List<List<Value>> edges = new ArrayList<>();
    for (int to = 1; to < vertices.size(); to++) {
      edges.add(
          edge(
              random, vertices.get(to - random.between(1, Math.min(to, reach))), vertices.get(to)));
    }
    return edges;
  }

  public static List<List<Value>> any(SeededRandom random, List<Value> vertices) {
    int size = vertices.size();
    int reach = random.oneOf(1, 3, 8, size);
    List<List<Value>> edges = tree(random, vertices, reach);
    edges.removeIf(_ -> random.chance(0.01));
    for (int extra = random.oneOf(0, size / 8, size); extra > 0; extra--) {
      int from = random.below(size);
      int to = Math.floorMod(from + random.between(-reach, reach + 1), size);
      edges.add(edge(random, vertices.get(from), vertices.get(to)));
    }
    if (random.chance(0.35)) {
      Value hub = random.pick(vertices);
      boolean outwards = random.chance(0.7);
      for (Value other : random.shuffled(vertices).subList(0, size * 2 / 3)) {
        edges.add(outwards ? edge(random, hub, other) : edge(random, other, hub));
      }
    }
    return random.shuffled(edges);
  }

  private static List<Value> edge(SeededRandom random, Value from, Value to) {
    return List.of(from, to, Value.of(random.between(0, 9)));
  }
}
