package org.accrete.runtime.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Binding;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.StagePlan;
import org.accrete.core.plan.Step;
import org.accrete.core.plan.Store;
import org.accrete.runtime.partition.Partition;
import org.accrete.runtime.state.ScratchBuffers;
import org.junit.jupiter.api.Test;

/** {@code link(0, y, w), k = range(y, w)}, where {@code w} is a maximum. */
class StoreJoinTest {
  private static final int VECTOR = 3;
  private static final int KEY = 0;
  private static final int Y = 1;
  private static final int W = 2;
  private static final int K = 3;
  private static final Store LINK =
      new Store(
          "link",
          List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER),
          Store.Merge.MAX,
          new Route.Hashed(List.of(0)),
          List.of(List.of(0)),
          Optional.empty());

  @Test
  void aResumedJoinGivesTheRestOfItsVectorAsIfNothingHadImproved() {
    try (Partition calm = partition()) {
      List<List<Long>> expected = advance(open(calm), calm, Integer.MAX_VALUE);
      for (int steps = 1; steps <= expected.size() / VECTOR; steps++) {
        try (Partition partition = partition()) {
          OperatorStack first = open(partition);
          List<List<Long>> rows = advance(first, partition, steps);
          Cursor cursor = new Cursor();
          first.save(cursor, 2);
          partition.merge(0, new long[][] {{0, 0, 0}, {1, 3, 4}, {20, 20, 20}}, VECTOR);
          OperatorStack second = open(partition);
          second.restore(Cursor.of(cursor.export()), partition, 1, () -> {});
          rows.addAll(advance(second, partition, Integer.MAX_VALUE));
          assertEquals(expected, rows, "after " + steps + " steps");
        }
      }
    }
  }

  private static List<List<Long>> advance(OperatorStack stack, Partition partition, int steps) {
    List<List<Long>> rows = new ArrayList<>();
    for (int step = 0; step < steps && stack.depth() >= 0; step++) {
      int count = stack.advance(partition, 1);
      if (count > 0 && !stack.isAtLast()) {
        stack.descend(partition);
        continue;
      }
      for (int row = 0; row < count; row++) {
        rows.add(List.of(stack.output().register(Y)[row], stack.output().register(K)[row]));
      }
      stack.backtrack();
    }
    return rows;
  }

  private static OperatorStack open(Partition partition) {
    RowVector fact = new RowVector(K + 1, VECTOR);
    RowVector joined = fact.sibling();
    RowVector listed = fact.sibling();
    fact.rows = 1;
    Step.ProbeStore probe =
        new Step.ProbeStore(0, 0, List.of(KEY), List.of(new Binding(1, Y), new Binding(2, W)));
    Step.Range range = new Step.Range(K, Y, W, Step.Range.TOWARDS);
    OperatorStack stack =
        new OperatorStack(
            List.of(
                new StoreJoin(fact, joined, List.of(), probe, LINK),
                new RangeOperator(joined, listed, List.of(Y), range, Type.NUMBER)),
            List.of(joined, listed));
    stack.open(partition);
    return stack;
  }

  private static Partition partition() {
    SymbolDictionary symbols = new SymbolDictionary();
    Partition partition =
        new Partition(
            0,
            new FragmentedPlan(new StagePlan("stage", List.of(), List.of(LINK), List.of())),
            Map.of(),
            new ScratchBuffers(new NativeMemory(), symbols, VECTOR),
            new NativeMemory(),
            symbols);
    partition.merge(0, new long[][] {{0, 0, 0}, {1, 2, 3}, {8, 9, 3}}, VECTOR);
    return partition;
  }
}
