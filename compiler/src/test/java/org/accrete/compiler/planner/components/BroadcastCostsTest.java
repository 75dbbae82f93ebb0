package org.accrete.compiler.planner.components;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.accrete.compiler.planner.context.PlannerThresholds;
import org.accrete.compiler.planner.context.PlanningContext;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;

final class BroadcastCostsTest {
  private static final double VERTICES_PER_NODE = 150e6;

  @Test
  void cellsGrowWithTheGraph() {
    assertEquals(100, width(on(4, 6, Type.NUMBER), 4));
    assertEquals(270, width(on(64, 6, Type.NUMBER), 64));
    assertEquals(478, width(on(200, 6, Type.NUMBER), 200));
  }

  @Test
  void aFloodStaysWideIfItsCellsWouldBeGroupedAnywayOrItWouldReadTheDisk() {
    assertEquals(100, width(on(200, 6, Type.SYMBOL), 200));
    assertEquals(100, width(on(1000, 6, Type.NUMBER), 1000));
    assertEquals(100, width(on(64, 3, Type.NUMBER), 64));
  }

  @Test
  void onTwoHundredNodesOnlyLargeCellsAreBroadcast() {
    BroadcastCosts costs = on(200, 6, Type.NUMBER);
    assertTrue(costs.pays(30e9, 280e6, 270e6, 280e6));
    assertFalse(costs.pays(30e9, 800e6, 790e6, 800e6));
    assertFalse(costs.pays(30e9, 280e6, 0, 280e6), "each cell would need a label");
  }

  @Test
  void manyContactsAreFilteredRatherThanFlooded() {
    assertTrue(on(200, 6, Type.NUMBER).pays(12.9e9, 81e6, 4.4e9, 6 * 81e6));
  }

  @Test
  void aThinSampleIsTriedOnlyIfManyMillionsOfContactsMustBeRedundant() {
    assertTrue(ContactFiltering.areLarge(160_000_000, 41e6));
    assertFalse(ContactFiltering.areLarge(190_000_000, 191e6));
    assertFalse(ContactFiltering.areLarge(1_600_000, 410e3));
  }

  private static int width(BroadcastCosts costs, int nodes) {
    return costs.sizeFor(nodes * VERTICES_PER_NODE).keysPerFirstCentre();
  }

  private static BroadcastCosts on(int nodes, long gibibytes, Type label) {
    PlannerThresholds sizes = PlannerThresholds.DEFAULT.withPartitionBytes((gibibytes << 30) / 6);
    return new BroadcastCosts(
        PlanningContext.withoutData(6 * nodes, nodes).with(Map.of(), sizes), label);
  }
}
