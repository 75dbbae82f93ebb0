package org.accrete.engine.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.NativeMemory;
import org.accrete.engine.pipeline.Blueprint;
import org.accrete.engine.store.Scratch;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.StagePlan;
import org.accrete.language.plan.Store;
import org.accrete.language.plan.Store.Merge;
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
    Blueprint blueprint = new Blueprint(new StagePlan("stage", List.of(), stores, List.of()));
    Symbols symbols = new Symbols();
    return new Partition(
        0,
        blueprint,
        Map.of(),
        new Scratch(new NativeMemory(), symbols, 8),
        new NativeMemory(),
        symbols);
  }
}
