package org.accrete.workloads;

import org.accrete.core.rows.RelationSchema;
import org.accrete.core.rows.RowSource;

/** What every generated graph has in common, so that the same programs run on all of them. */
final class GraphRelations {
  static final RelationSchema EDGE = RelationSchema.ofNumbers("edge", "from", "to", "weight");
  static final RelationSchema SOURCE = RelationSchema.ofNumbers("source", "vertex");
  private static final int HEAVIEST = 255;

  private GraphRelations() {}

  static long weight(StatelessRandom weights, long edge) {
    return 1 + weights.below(edge, HEAVIEST);
  }

  static RowSource source(long vertex) {
    return GeneratedRelation.rowByRow(SOURCE, 1, (_, rows) -> rows.add(vertex));
  }
}
