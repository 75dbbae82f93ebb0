package org.accrete.runtime.output;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Reduction;
import org.junit.jupiter.api.Test;

class GroupAggregatorTest {
  private static final long[][] GROUPED = {
    {0, 0, 0, 0, 5, 5}, {0, 0, 0, 1, 1, 1}, {1, 2, 4, 8, 16, 32}
  };

  @Test
  void groupsAreSummedWholeWhereverBlocksEnd() {
    for (int blockRows = 1; blockRows <= GROUPED[0].length; blockRows++) {
      assertEquals(
          List.of(List.of(0L, 0L, 7L), List.of(0L, 1L, 8L), List.of(5L, 1L, 48L)),
          sums(blockRows),
          "blocks of " + blockRows);
    }
  }

  private static List<List<Long>> sums(int blockRows) {
    Reduction sum = new Reduction(Reduction.Function.SUM, Type.NUMBER, 2, Reduction.Phase.WHOLE);
    try (Rows reduced = new Rows(new NativeMemory(), 4)) {
      GroupAggregator aggregator = new GroupAggregator(sum, GROUPED.length, 0, reduced);
      for (int first = 0; first < GROUPED[0].length; first += blockRows) {
        int from = first;
        int to = Math.min(first + blockRows, GROUPED[0].length);
        aggregator.add(
            Arrays.stream(GROUPED).map(c -> Arrays.copyOfRange(c, from, to)).toArray(long[][]::new),
            to - from);
      }
      aggregator.finish();
      List<List<Long>> rows = new ArrayList<>();
      for (int row = 0; row < reduced.size(); row++) {
        rows.add(List.of(reduced.get(row, 0), reduced.get(row, 1), reduced.get(row, 2)));
      }
      return rows;
    }
  }
}
