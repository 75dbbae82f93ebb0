package org.accrete.compiler.planner.components;

import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.FloodSize;

/**
 * Says when {@link BroadcastCells} pays, and how large a flood's cells must be for that. Every node
 * pays for every cell, so a larger graph is worth more hops for larger cells. The figures are from
 * journal/decisions/large-cells.md.
 */
record BroadcastCosts(PlanningContext context, Type label) {
  /**
   * Grouping a vertex by its cell costs as much as broadcasting a row does for so many partitions.
   */
  private static final int PARTITIONS_PER_GROUPED_VERTEX = 24;

  /** The same for a contact that is indexed both ways, and flooded in its turn. */
  private static final int PARTITIONS_PER_FLOODED_CONTACT = 100;

  /** Its component, and two bits to find a label if it is one by itself. */
  private static final double BYTES_PER_CELL = Integer.BYTES + 0.25;

  /** Contacts may repeat each other, so at least this share of the cells count as components. */
  private static final double LEAST_COMPONENTS_PER_CELL = 0.25;

  private static final int MEMORY_DIVISOR = 3;

  /** Cells are found by ints, and their count is only an estimate. */
  private static final double MOST_CELLS = 5e8;

  /** Hops and cells then cost the same, if the keys are this share of {@code largeRows}. */
  private static final double KEYS_PER_SQUARED_WIDTH = 0.125;

  /** On a forest. Paths have 2. */
  private static final double CELLS_PER_FIRST_CENTRE = 3.5;

  /** A flood's slot, and a row of its index. */
  private static final int FLOODED_BYTES_PER_KEY = 24;

  /** Whether it fits in each node's memory, and costs less than {@link GroupedCells}. */
  boolean pays(double vertices, double cells, double contacts, double broadcastRows) {
    PlannerThresholds thresholds = context.thresholds();
    double components = Math.max(cells - contacts, LEAST_COMPONENTS_PER_CELL * cells);
    return label != Type.SYMBOL
        && cells <= MOST_CELLS
        && BYTES_PER_CELL * cells + Long.BYTES * components
            <= memoryBytes() / context.nodes() / MEMORY_DIVISOR
        && broadcastRows * context.partitions()
            <= thresholds.requiredRatio(PARTITIONS_PER_GROUPED_VERTEX) * vertices
                + thresholds.requiredRatio(PARTITIONS_PER_FLOODED_CONTACT) * contacts;
  }

  /**
   * For a flood along an index of so many keys. It stays wide if its cells could not be broadcast
   * anyway, or if its hops would read the disk.
   */
  FloodSize sizeFor(double keys) {
    double balanced = Math.sqrt(keys / (KEYS_PER_SQUARED_WIDTH * context.thresholds().largeRows()));
    double cells = keys * CELLS_PER_FIRST_CENTRE / balanced;
    boolean narrows =
        balanced > FloodSize.LEAST_KEYS_PER_FIRST_CENTRE
            && keys * FLOODED_BYTES_PER_KEY <= memoryBytes()
            && pays(keys, cells, cells, cells);
    return FloodSize.of(
        keys,
        context.partitions(),
        narrows ? (int) balanced : FloodSize.LEAST_KEYS_PER_FIRST_CENTRE);
  }

  private double memoryBytes() {
    return (double) context.thresholds().partitionBytes() * context.partitions();
  }
}
