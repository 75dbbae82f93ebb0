package org.accrete.benchmarks;

import org.accrete.client.api.LoadApi;
import org.accrete.client.api.QueryStatus;

/**
 * What a load or a query cost all nodes together, for each row of the input.
 *
 * @param hops of all the query's stages, and not for each row
 */
record RowCost(double cpuNanos, double networkBytes, double diskBytes, int hops) {
  static RowCost of(LoadApi.Status load, double rows) {
    return new RowCost(
        1e9 * load.cpuSeconds() / rows, load.networkBytes() / rows, load.diskBytes() / rows, 0);
  }

  static RowCost of(QueryStatus query, double rows) {
    return new RowCost(
        1e9 * query.cpuSeconds() / rows,
        query.networkBytes() / rows,
        query.diskBytes() / rows,
        query.stages().stream().mapToInt(QueryStatus.Stage::hops).sum());
  }
}
