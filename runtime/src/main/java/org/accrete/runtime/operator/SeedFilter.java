package org.accrete.runtime.operator;

import java.util.Collection;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.plan.Step;
import org.accrete.runtime.state.ValueRanking;

/** Runs a {@link Step.DropBeaten} in place. */
final class SeedFilter implements VectorOperator {
  private final RowVector vector;
  private final Relabelling relabelling;
  private final ValueRanking ranking;
  private final long[] components;
  private final long[] seeds;
  private final long[][] live;
  private final int[] chosen;
  private final int[] places;
  private final long[] held;

  SeedFilter(
      RowVector vector, Step.DropBeaten step, Pipeline pipeline, Collection<Integer> liveAfter) {
    this.vector = vector;
    relabelling = pipeline.source().relabelling().orElseThrow();
    ranking = ValueRanking.of(pipeline.registers().get(step.seed()), step.merge());
    components = vector.register(step.component());
    seeds = vector.register(step.seed());
    live = vector.select(liveAfter);
    chosen = new int[vector.capacity];
    places = new int[vector.capacity];
    held = new long[vector.capacity];
  }

  @Override
  public boolean advance(PartitionContext partition, int generation) {
    vector.rows =
        partition
            .bestSeeds(relabelling)
            .choose(components, seeds, vector.rows, ranking, chosen, places, held);
    SelectionVectors.gather(live, chosen, vector.rows, live);
    return false;
  }
}
