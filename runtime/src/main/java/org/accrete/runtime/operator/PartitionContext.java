package org.accrete.runtime.operator;

import java.util.Optional;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.Relabelling;
import org.accrete.core.table.RunList;
import org.accrete.runtime.components.BestSeeds;
import org.accrete.runtime.state.HeavyHitterSketch;
import org.accrete.runtime.state.StoreIndex;

/** The partition that a pipeline is running in. */
public interface PartitionContext {
  int number();

  /** This partition's runs of a keyed table. */
  RunList index(long table);

  StoreIndex lookup(int store, int lookup);

  Optional<HeavyHitterSketch> heavyHitters(int store);

  /** An array to work in, which lasts as long as the partition. */
  NativeArray newWorkArray();

  void record(EvaluationError error);

  /** What this node has met, for a stage that reads cells. */
  default BestSeeds bestSeeds(Relabelling relabelling) {
    throw new UnsupportedOperationException("no cells are broadcast here");
  }

  /** Its rules have made new symbols of this size. Throws if they have now made too many. */
  default void chargeSymbols(long bytes) {}
}
