package org.accrete.workloads;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.base.rows.RowSource;

/** One directed path from the source: the deepest graph there is, with ids in a chosen order. */
final class LongPath {
  static final Option ORDER =
      new Option("order", "random", "how the ids run along the path: rising, falling or random");

  private final long edges;
  private final Dice weights;
  private final LongUnaryOperator id;

  LongPath(Recipe recipe) {
    edges = recipe.rows();
    weights = recipe.dice("weights");
    Dice ids = recipe.dice("vertices");
    long stride = Long.divideUnsigned(-1L, edges + 1);
    LongUnaryOperator rising = index -> Long.MIN_VALUE + index * stride + ids.below(index, stride);
    id =
        switch (recipe.choice(ORDER, "rising", "falling", "random")) {
          case "rising" -> rising;
          case "falling" -> index -> rising.applyAsLong(edges - index);
          default -> ids::bits;
        };
  }

  List<RowSource> sources() {
    Generated.Row step =
        (index, rows) ->
            rows.add(
                id.applyAsLong(index), id.applyAsLong(index + 1), Graphs.weight(weights, index));
    return List.of(Generated.rowByRow(Graphs.EDGE, edges, step), Graphs.source(id.applyAsLong(0)));
  }
}
