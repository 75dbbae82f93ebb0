package org.accrete.verification.programs;

import java.util.ArrayList;
import java.util.List;
import org.accrete.verification.reference.Value;

/** Weighted edges for the {@link Classic} programs: deep, bushy, or around a hub. */
public final class Graphs {
  private Graphs() {}

  /** Each vertex hangs from one of the {@code reach} before it, so a short reach makes it deep. */
  public static List<List<Value>> tree(Dice dice, List<Value> vertices, int reach) {
    List<List<Value>> edges = new ArrayList<>();
    for (int to = 1; to < vertices.size(); to++) {
      edges.add(
          edge(dice, vertices.get(to - dice.between(1, Math.min(to, reach))), vertices.get(to)));
    }
    return edges;
  }

  static List<List<Value>> any(Dice dice, List<Value> vertices) {
    int size = vertices.size();
    int reach = dice.oneOf(1, 3, 8, size);
    List<List<Value>> edges = tree(dice, vertices, reach);
    edges.removeIf(_ -> dice.chance(0.01));
    for (int extra = dice.oneOf(0, size / 8, size); extra > 0; extra--) {
      int from = dice.below(size);
      int to = Math.floorMod(from + dice.between(-reach, reach + 1), size);
      edges.add(edge(dice, vertices.get(from), vertices.get(to)));
    }
    if (dice.chance(0.35)) {
      Value hub = dice.pick(vertices);
      boolean outwards = dice.chance(0.7);
      for (Value other : dice.shuffled(vertices).subList(0, size * 2 / 3)) {
        edges.add(outwards ? edge(dice, hub, other) : edge(dice, other, hub));
      }
    }
    return dice.shuffled(edges);
  }

  private static List<Value> edge(Dice dice, Value from, Value to) {
    return List.of(from, to, Value.of(dice.between(0, 9)));
  }
}
