package org.accrete.runtime.operator;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Source;
import org.accrete.core.plan.Step;
import org.accrete.runtime.state.PendingFacts;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a scan that are read only for vectors in which some row passes the first tests
 * (late materialization), so that a selective scan leaves most of them on the disk. Until then
 * their registers hold each row's place in its vector.
 */
final class DeferredColumns {
  private final List<Binding> bindings;
  private final int lastTest;
  private final long[] places;
  private final long[][] values;
  private @Nullable PendingFacts unread;

  DeferredColumns(PlanFragment fragment, int vectorRows) {
    bindings = in(fragment);
    lastTest = bindings.isEmpty() ? -1 : lastTest(fragment.steps());
    places = LongStream.range(0, bindings.isEmpty() ? 0 : vectorRows).toArray();
    values = new long[bindings.size()][vectorRows];
  }

  static List<Binding> in(PlanFragment fragment) {
    int last = lastTest(fragment.steps());
    if (last < 0
        || !(fragment.pipeline().source() instanceof Source.Scan)
        || !fragment.isFirst()
        || fragment.steps().getLast() instanceof Step.Accumulate) {
      return List.of();
    }
    List<Integer> tested =
        fragment.steps().subList(0, last + 1).stream()
            .flatMap(step -> RegisterLiveness.reads(step).stream())
            .toList();
    return fragment.entry().stream()
        .filter(binding -> !tested.contains(binding.register()))
        .filter(binding -> fragment.liveAfter().get(last).contains(binding.register()))
        .toList();
  }

  /** The last of the leading filters, or the first join if no filter comes before it; or -1. */
  private static int lastTest(List<Step> steps) {
    int last = -1;
    for (int at = 0; at < steps.size(); at++) {
      switch (steps.get(at)) {
        case Step.Filter _ -> last = at;
        case Step.Compute _, Step.Exists _ -> {}
        default -> {
          return last < 0 && steps.get(at) instanceof Step.Probe ? at : last;
        }
      }
    }
    return last;
  }

  boolean has(Binding binding) {
    return bindings.contains(binding);
  }

  long[] places() {
    return places;
  }

  void begin(PendingFacts source) {
    unread = source;
  }

  /** If this step is the last test, replaces the places in its output by the columns' values. */
  void fillAfter(int step, RowVector survivors) {
    if (step != lastTest) {
      return;
    }
    for (int i = 0; i < values.length; i++) {
      if (unread != null) {
        unread.readDeferred(bindings.get(i).column(), values[i]);
      }
      long[] register = survivors.register(bindings.get(i).register());
      for (int row = 0; row < survivors.rows; row++) {
        register[row] = values[i][(int) register[row]];
      }
    }
    unread = null;
  }
}
