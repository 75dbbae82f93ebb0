package org.accrete.workloads;

import java.util.List;
import java.util.function.LongUnaryOperator;
import org.accrete.core.rows.RowSource;

/** One directed path from the source: the deepest graph there is, with ids in a chosen order. */
final class LongPath {
  static final GeneratorOption ORDER =
      new GeneratorOption(
          "order", "random", "how the ids run along the path: rising, falling or random");

  private final long edges;
  private final StatelessRandom weights;
  private final LongUnaryOperator id;

  LongPath(GeneratorSpec spec) {
    edges = spec.rows();
    weights = spec.random("weights");
    StatelessRandom ids = spec.random("vertices");
    long stride = Long.divideUnsigned(-1L, edges + 1);
    LongUnaryOperator rising = index -> Long.MIN_VALUE + index * stride + ids.below(index, stride);
    id =
        switch (spec.choice(ORDER, "rising", "falling", "random")) {
          case "rising" -> rising;
          case "falling" -> index -> rising.applyAsLong(edges - index);
          default -> ids::bits;
        };
  }

  List<RowSource> sources() {
    GeneratedRelation.RowGenerator step =
        (index, rows) ->
            rows.add(
                id.applyAsLong(index),
                id.applyAsLong(index + 1),
                GraphRelations.weight(weights, index));
    return List.of(
        GeneratedRelation.rowByRow(GraphRelations.EDGE, edges, step),
        GraphRelations.source(id.applyAsLong(0)));
  }
}
