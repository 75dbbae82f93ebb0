package org.accrete.runtime.fused;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.EvaluationError;
import org.accrete.core.plan.FusedPlan;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Store;
import org.accrete.core.table.RunList;
import org.accrete.runtime.operator.PartitionContext;
import org.accrete.runtime.state.HeavyHitterSketch;
import org.accrete.runtime.state.ScratchBuffers;
import org.accrete.runtime.state.StoreIndex;
import org.accrete.runtime.state.StoreState;

/** All the stores of a fused plan, as the one partition in which its operators run. */
final class FusedPartition implements PartitionContext, AutoCloseable {
  private final FusedPlan plan;
  private final ScratchBuffers scratch;
  private final FusedBudget budget;
  private final List<StoreState> stores = new ArrayList<>();
  private final List<List<StoreIndex>> indexes = new ArrayList<>();
  private final List<NativeArray> arrays = new ArrayList<>();
  private final BitSet checks = new BitSet();

  /** A store may overwrite what it merges, and operators still need their vectors. */
  private final long[][] merging;

  FusedPartition(FusedPlan plan, ScratchBuffers scratch, FusedBudget budget) {
    this.plan = plan;
    this.scratch = scratch;
    this.budget = budget;
    BitSet fired = new BitSet();
    for (Pipeline pipeline : plan.stage().pipelines()) {
      if (pipeline.source() instanceof Source.Fired source) {
        fired.set(source.store());
      }
    }
    int widest = 0;
    for (Store store : plan.stage().stores()) {
      StoreState state =
          StoreState.of(store.merge(), store.types(), fired.get(stores.size()), scratch);
      stores.add(state);
      indexes.add(
          store.lookups().stream()
              .map(columns -> new StoreIndex((Rows) state.facts(), columns, scratch))
              .toList());
      widest = Math.max(widest, store.types().size());
    }
    merging = new long[widest][scratch.vectorRows()];
    plan.checks().forEach(checks::set);
  }

  StoreState store(int number) {
    return stores.get(number);
  }

  /** Merges any number of rows. */
  void merge(int store, long[][] columns, int count) {
    if (count > 0 && checks.get(store)) {
      throw GivenUp.because("a check has found a row");
    }
    StoreState state = stores.get(store);
    // A count's witnesses are kept, but are not among its facts.
    boolean keepsAll = plan.stage().stores().get(store).merge() == Store.Merge.COUNT;
    for (int first = 0; first < count; first += scratch.vectorRows()) {
      int some = Math.min(scratch.vectorRows(), count - first);
      long[][] vector = Arrays.copyOf(merging, columns.length);
      for (int column = 0; column < columns.length; column++) {
        System.arraycopy(columns[column], first, vector[column], 0, some);
      }
      long before = state.facts().size();
      state.merge(vector, some);
      budget.hold((keepsAll ? some : state.facts().size() - before) * columns.length);
    }
  }

  List<Long> rowsByStore() {
    return stores.stream().map(store -> (long) store.facts().size()).toList();
  }

  long factBytes() {
    return stores.stream().mapToLong(store -> store.facts().bytes()).sum();
  }

  @Override
  public int number() {
    return 0;
  }

  @Override
  public RunList index(long table) {
    throw new IllegalStateException("a fused plan probes only stores");
  }

  @Override
  public StoreIndex lookup(int store, int lookup) {
    return indexes.get(store).get(lookup);
  }

  @Override
  public Optional<HeavyHitterSketch> heavyHitters(int store) {
    return Optional.empty();
  }

  @Override
  public NativeArray newWorkArray() {
    arrays.add(new NativeArray(scratch.memory));
    return arrays.getLast();
  }

  @Override
  public void record(EvaluationError error) {
    throw GivenUp.because("an operation has failed");
  }

  @Override
  public void close() {
    arrays.forEach(NativeArray::close);
    stores.forEach(StoreState::close);
    indexes.forEach(each -> each.forEach(StoreIndex::close));
  }
}
