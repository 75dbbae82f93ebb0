package org.accrete.runtime.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.accrete.runtime.harness.Batches;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

class PartitionTest {
  @Test
  void aPartitionThatSealsTheOnlyFixpointNeedsNothingMore() {
    try (Partition partition = partition(Merge.MIN)) {
      partition.moveTo(PartitionState.AT_FIXPOINT);
      assertEquals(Generation.EVERYTHING, partition.covers());
    }
  }

  @Test
  void aPartitionAtOneOfSeveralFixpointsClaimsOnlyWhatHasDrainedAndKeepsNewRowsForLater() {
    try (Partition partition = partition(Merge.LINK, Merge.SET)) {
      partition.merge(0, new long[][] {{9}, {1}}, 1);
      partition.drained(5);
      partition.moveTo(PartitionState.AT_FIXPOINT);
      partition.moveTo(PartitionState.SEALING);
      assertEquals(5, partition.covers());
      assertTrue(partition.isFrozen());

      partition.backlogs().append(Batches.of(new long[] {9, 9, 9, 9}, new long[] {2, 3, 4, 5}));
      assertEquals(0, partition.mergeBacklog(100));
      assertEquals(0, partition.stores().getFirst().pending().count());

      partition.moveTo(PartitionState.RUNNING);
      assertFalse(partition.isFrozen());
      assertEquals(4, partition.mergeBacklog(100));
      assertEquals(4, partition.stores().getFirst().pending().count());
    }
  }

  @Test
  void aPartitionCannotBeSealedBeforeItsFixpoint() {
    try (Partition partition = partition(Merge.MIN)) {
      assertThrows(IllegalStateException.class, () -> partition.moveTo(PartitionState.SEALING));
    }
  }

  /** A parked row's marks would pass over the facts that came between two copies of it. */
  @Test
  void aJoinWithAStoreCannotFollowAnExchange() {
    List<Step> steps =
        List.of(
            new Step.Exchange(new Route.Hashed(List.of(0))),
            new Step.ProbeStore(0, 0, List.of(0), List.of(new Binding(1, 1))),
            new Step.Emit(0, List.of(0, 1)));
    Source source = new Source.Fired(0, List.of(new Binding(0, 0)));
    Pipeline pipeline = new Pipeline(0, Collections.nCopies(2, Type.NUMBER), source, steps);
    assertThrows(IllegalArgumentException.class, () -> plan(List.of(pipeline), Merge.SET));
  }

  private static FragmentedPlan plan(List<Pipeline> pipelines, Merge... merges) {
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER);
    Route route = new Route.Hashed(List.of(0));
    List<Store> stores =
        Stream.of(merges)
            .map(merge -> new Store("store", types, merge, route, List.of(), Optional.empty()))
            .toList();
    return new FragmentedPlan(new StagePlan("stage", List.of(), stores, pipelines));
  }

  private static Partition partition(Merge... merges) {
    SymbolDictionary symbols = new SymbolDictionary();
    Partition partition =
        new Partition(
            0,
            plan(List.of(), merges),
            Map.of(),
            new ScratchBuffers(new NativeMemory(), symbols, 8),
            new NativeMemory(),
            symbols);
    partition.moveTo(PartitionState.RUNNING);
    return partition;
  }
}
