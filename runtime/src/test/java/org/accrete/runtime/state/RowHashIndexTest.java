package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.junit.jupiter.api.Test;

class RowHashIndexTest {
  private static final int VECTOR_ROWS = 8;

  @Test
  void noVectorPaysForMovingALargeIndex() {
    MemoryPool memory = MemoryPool.of(new NativeMemory());
    ScratchBuffers scratch = new ScratchBuffers(memory, new SymbolDictionary(), VECTOR_ROWS);
    long[][] keys = new long[1][VECTOR_ROWS];
    int[] found = new int[VECTOR_ROWS];
    try (Rows rows = new Rows(memory, 1);
        RowHashIndex index = new RowHashIndex(rows, 1, scratch)) {
      // It ends while the index is growing.
      while (rows.size() < 700_000) {
        int size = rows.size();
        Arrays.setAll(keys[0], i -> i < 6 ? size + i : i == 6 ? size / 3 : Math.max(0, size - 1));
        long before = index.rehashedRows();
        assertEquals(6, index.findOrAdd(keys, VECTOR_ROWS, found));
        assertTrue(index.rehashedRows() - before <= 5_000 * VECTOR_ROWS, "at " + size + " rows");
        for (int i = 0; i < VECTOR_ROWS; i++) {
          assertEquals(keys[0][i], found[i]);
        }
      }
    }
    assertEquals(0, memory.bytes());
  }
}
