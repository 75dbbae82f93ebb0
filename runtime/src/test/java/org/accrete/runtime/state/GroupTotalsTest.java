package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTotalsTest {
  private static final int VECTOR_ROWS = 200;

  /** Stretches repeat across the ends of pages, and now and then differ in one column alone. */
  @ParameterizedTest
  @ValueSource(ints = {2, 50, 5_000})
  void matchesFindTheGroupsThatLookupsWould(int rowsPerChange) {
    Random random = new Random(rowsPerChange);
    Map<List<Long>, Long> expected = new HashMap<>();
    Map<List<Long>, Long> actual = new HashMap<>();
    ScratchBuffers scratch =
        new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), VECTOR_ROWS);
    try (GroupTotals totals = new GroupTotals(2, scratch)) {
      long[][] rows = new long[3][VECTOR_ROWS];
      for (int vector = 0; vector < 3_000; vector++) {
        int count = random.nextInt(VECTOR_ROWS + 1);
        int path = random.nextInt(100);
        int start = random.nextInt(100);
        for (int row = 0; row < count; row++) {
          rows[0][row] = path;
          rows[1][row] = (long) start + row;
          rows[2][row] = random.nextInt(-9, 10);
          rows[random.nextInt(2)][row] += random.nextInt(rowsPerChange) == 0 ? 1 : 0;
          expected.merge(List.of(rows[0][row], rows[1][row]), rows[2][row], Long::sum);
        }
        totals.add(rows, rows[2], count);
      }
      totals
          .rows()
          .forEachBlock(
              0,
              (columns, count) -> {
                for (int row = 0; row < count; row++) {
                  actual.put(List.of(columns[0][row], columns[1][row]), columns[2][row]);
                }
              });
      assertEquals(expected.size(), totals.rows().size());
    }
    assertEquals(expected, actual);
  }
}
