package org.accrete.runtime.port;

import java.util.Map;

/**
 * A stage that runs as tasks, as every node is told it.
 *
 * @param makings by store, once all the rules have been evaluated and its parts may be made
 */
public record TaskedStage(StageOrder order, int partitions, Map<Integer, Making> makings) {
  /** As in {@link PassOrder}. */
  public record Making(int slices, long sampleBytes) {}
}
