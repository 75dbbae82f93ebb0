package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;

/** The pipelines that {@linkplain Step.Accumulate accumulate} for one store, and share a scan. */
public record Accumulation(int number, Store store, Table table, List<PlanFragment> fragments) {
  static Accumulation of(int store, List<PlanFragment> fragments, StagePlan plan) {
    long table = ((Source.Scan) fragments.getFirst().pipeline().source()).table();
    for (PlanFragment fragment : fragments) {
      if (!(fragment.steps().getLast() instanceof Step.Accumulate
          && fragment.pipeline().source() instanceof Source.Scan scan
          && scan.table() == table)) {
        throw new IllegalArgumentException("rows can be accumulated only beside one scan");
      }
    }
    return new Accumulation(store, plan.stores().get(store), plan.input(table), fragments);
  }

  public Optional<Reduction> reduction() {
    return store.seal().flatMap(Seal::reduction);
  }

  /** How many columns the rows have that are accumulated. */
  public int width() {
    return RegisterLiveness.reads(fragments.getFirst().steps().getLast()).size();
  }

  /** The table's columns that are scanned or sought. */
  public Set<Integer> columnsRead() {
    List<Binding> bindings = new ArrayList<>();
    for (PlanFragment fragment : fragments) {
      bindings.addAll(fragment.entry());
      for (Step step : fragment.steps()) {
        if (step instanceof Step.Seek seek && seek.table() == table.id()) {
          bindings.add(seek.equal());
          bindings.addAll(seek.bindings());
        } else if (step instanceof Step.AntiSeek antiSeek && antiSeek.table() == table.id()) {
          bindings.add(antiSeek.equal());
        }
      }
    }
    return new TreeSet<>(bindings.stream().map(Binding::column).toList());
  }
}
