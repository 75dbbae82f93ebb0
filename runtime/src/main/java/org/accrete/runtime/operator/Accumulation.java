package org.accrete.runtime.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Pipeline;
import org.accrete.core.plan.Reduction;
import org.accrete.core.plan.Seal;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Table;

/**
 * The pipelines that {@linkplain Step.Accumulate accumulate} for one store, and share a scan. Each
 * has one more register than was planned, which carries the number of the scanned key in its {@link
 * ScanWindow}, and is sent as a last column.
 */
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
    Table scanned = plan.input(table);
    return new Accumulation(
        store,
        plan.stores().get(store),
        scanned,
        fragments.stream().map(each -> withKeyNumbers(each, store, scanned)).toList());
  }

  private static PlanFragment withKeyNumbers(PlanFragment fragment, int store, Table scanned) {
    Pipeline planned = fragment.pipeline();
    int register = planned.registers().size();
    List<Binding> entry = plus(fragment.entry(), new Binding(scanned.types().size(), register));
    List<Step> steps = new ArrayList<>(fragment.steps());
    steps.add(
        new Step.Accumulate(store, plus(RegisterLiveness.reads(steps.removeLast()), register)));
    return new PlanFragment(
        fragment.number(),
        new Pipeline(
            planned.rule(),
            plus(planned.registers(), Type.NUMBER),
            new Source.Scan(scanned.id(), false, entry),
            steps),
        true,
        entry,
        steps,
        RegisterLiveness.liveAfterEach(steps, List.of()),
        fragment.exit(),
        fragment.exitLevel());
  }

  static <T> List<T> plus(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }

  public Optional<Reduction> reduction() {
    return store.seal().flatMap(Seal::reduction);
  }

  /** How many columns the rows have that are accumulated, without that number. */
  public int width() {
    return RegisterLiveness.reads(fragments.getFirst().steps().getLast()).size() - 1;
  }

  /** The table's columns that are scanned or sought. */
  public Set<Integer> columnsRead() {
    List<Binding> bindings = new ArrayList<>();
    for (PlanFragment fragment : fragments) {
      bindings.addAll(fragment.entry().subList(0, fragment.entry().size() - 1));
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
