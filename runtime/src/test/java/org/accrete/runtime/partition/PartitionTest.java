package org.accrete.runtime.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

class PartitionTest {
  @Test
  void aPartitionThatSealsTheOnlyFixpointNeedsNothingMore() {
    try (Partition partition = partition(Merge.MIN)) {
      assertTrue(partition.accepts(0));
      partition.finish();
      assertFalse(partition.accepts(0));
      assertEquals(Generation.EVERYTHING, partition.covers());
    }
  }

  @Test
  void aPartitionThatSealsLinksStillPassesThemOnAndClaimsNoMoreThanHasDrained() {
    try (Partition partition = partition(Merge.LINK, Merge.SET)) {
      partition.merge(0, new long[][] {{9}, {1}}, 1);
      partition.drained(5);
      partition.finish();
      assertEquals(5, partition.covers());
      assertTrue(partition.accepts(0));
      assertFalse(partition.accepts(1));

      partition.merge(0, new long[][] {{9, 9, 9, 9}, {2, 3, 4, 5}}, 4);
      long[] parent = new long[1];
      partition.stores().getFirst().facts().read(1, 0, 1, parent);
      assertEquals(1, parent[0]);
      assertEquals(4, partition.stores().getFirst().pending().count());
    }
  }

  private static Partition partition(Merge... merges) {
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER);
    Route route = new Route.Hashed(List.of(0));
    List<Store> stores =
        Stream.of(merges)
            .map(merge -> new Store("store", types, merge, route, List.of(), Optional.empty()))
            .toList();
    FragmentedPlan fragmentedPlan =
        new FragmentedPlan(new StagePlan("stage", List.of(), stores, List.of()));
    SymbolDictionary symbols = new SymbolDictionary();
    return new Partition(
        0,
        fragmentedPlan,
        Map.of(),
        new ScratchBuffers(new NativeMemory(), symbols, 8),
        new NativeMemory(),
        symbols);
  }
}
