package org.accrete.runtime.partition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
import org.accrete.core.testing.ExpectedFailure;
import org.accrete.runtime.harness.Batches;
import org.accrete.runtime.operator.FragmentedPlan;
import org.accrete.runtime.state.PendingFacts;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

class PartitionTest {
  private static final int PARKING_CHANNEL = 1;
  private static final Step JOIN_WITH_A_STORE =
      new Step.ProbeStore(0, 0, List.of(0), List.of(new Binding(1, 1)));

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

  @Test
  void aRowThatIsParkedAgainIsKeptOnce() {
    try (Partition partition = partition(joinAndRange(JOIN_WITH_A_STORE), Merge.MIN)) {
      partition.park(PARKING_CHANNEL, new long[][] {{1}, {2}}, 1);
      partition.park(PARKING_CHANNEL, new long[][] {{1}, {2}}, 1);

      assertEquals(1, partition.pending());
    }
  }

  @Test
  void aJoinWithATableHasNowhereToParkItsRows() {
    Step join = new Step.Probe(7, List.of(0), List.of(new Binding(1, 1)));

    assertEquals(Set.of(), plan(joinAndRange(join), Merge.SET).parkingChannels());
  }

  @Test
  void parkedRowsAreFreedOnceEveryCheckpointIsPastTheirFiring() {
    try (Partition partition = partition(joinAndRange(JOIN_WITH_A_STORE), Merge.MIN)) {
      PendingFacts parked = partition.firingSources().getLast();
      for (long row = 0; row < 100_000; row++) {
        partition.park(PARKING_CHANNEL, new long[][] {{row}, {row}}, 1);
        parked.take(1, new long[2][1]);
        parked.fired(1);
      }
      long before = partition.factBytes();

      partition.allHaveCheckpointed(1_000);
      partition.discardFiredRows();

      ExpectedFailure.of(
          "bug-parked-rows.md",
          "still held",
          () -> assertTrue(partition.factBytes() < before / 2, "the rows are still held"));
    }
  }

  private static List<Pipeline> joinAndRange(Step join) {
    return List.of(
        new Pipeline(
            0,
            Collections.nCopies(3, Type.NUMBER),
            new Source.Fired(0, List.of(new Binding(0, 0))),
            List.of(
                join,
                new Step.Range(2, 0, 1, Step.Range.TOWARDS),
                new Step.Emit(0, List.of(1, 2)))));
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
    return partition(List.of(), merges);
  }

  private static Partition partition(List<Pipeline> pipelines, Merge... merges) {
    SymbolDictionary symbols = new SymbolDictionary();
    Partition partition =
        new Partition(
            0,
            plan(pipelines, merges),
            Map.of(),
            new ScratchBuffers(new NativeMemory(), symbols, 8),
            new NativeMemory(),
            symbols);
    partition.moveTo(PartitionState.RUNNING);
    return partition;
  }
}
