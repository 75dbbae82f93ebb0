package org.accrete.benchmarks;

import org.accrete.client.api.LoadInfo;
import org.accrete.client.api.QueryStatus;

/**
 * What a load or a query cost all nodes together, for each row of the input.
 *
 * @param hops of all the query's stages, and not for each row
 */
record RowCost(double cpuNanos, double networkBytes, double diskBytes, int hops) {
  static RowCost of(LoadInfo load, long rows) {
    return new RowCost(
        1e9 * load.cpuSeconds() / rows,
        (double) load.networkBytes() / rows,
        (double) load.diskBytes() / rows,
        0);
  }

  static RowCost of(QueryStatus query, long rows) {
    return new RowCost(
        1e9 * query.cpuSeconds() / rows,
        (double) query.networkBytes() / rows,
        (double) query.diskBytes() / rows,
        query.stages().stream().mapToInt(QueryStatus.Stage::hops).sum());
  }
}
