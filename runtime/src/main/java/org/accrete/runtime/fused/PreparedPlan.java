package org.accrete.runtime.fused;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.accrete.core.table.Part;
import org.accrete.core.wire.Footprint;
import org.accrete.runtime.operator.FusedFragments;
import org.accrete.runtime.port.FusedOrder;

/** A plan as a node keeps it between queries. */
final class PreparedPlan {
  final FusedFragments fragments;
  final int partitions;
  final long heapBytes;

  /** By the tables that are read together, and by partition. */
  private final Map<List<Long>, Map<Integer, List<Part>>> runs = new HashMap<>();

  private final Map<Long, List<Part>> parts;

  PreparedPlan(FusedOrder.Plan plan) {
    fragments = new FusedFragments(plan.fused());
    partitions = plan.partitions();
    parts = plan.parts();
    // The sets of live registers take about three times as much as the steps.
    heapBytes = 4 * Footprint.of(plan.fused()) + 2 * Footprint.of(parts);
  }

  /** By partition. One that has no rows is left out. */
  Map<Integer, List<Part>> runsOf(List<Long> tables) {
    return runs.computeIfAbsent(
        tables,
        _ ->
            tables.stream()
                .flatMap(table -> requireNonNull(parts.get(table)).stream())
                .filter(part -> part.rows() > 0)
                .collect(
                    Collectors.groupingBy(
                        part -> part.partitionAmong(partitions),
                        TreeMap::new,
                        Collectors.toList())));
  }
}
