package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.accrete.core.testing.ExpectedFailure;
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

  @Test
  void aLookupDoesNotIndexAWholeRestoredStore() {
    MemoryPool memory = MemoryPool.of(new NativeMemory());
    ScratchBuffers scratch = new ScratchBuffers(memory, new SymbolDictionary(), VECTOR_ROWS);
    int size = 500_000;
    try (Rows facts = new Rows(new NativeMemory(), 1);
        StoreIndex index = new StoreIndex(facts, List.of(0), scratch)) {
      facts.append(new long[][] {LongStream.range(0, size).toArray()}, size);
      index.first(new long[][] {{7}}, 1, new int[1]);
      // Each key that has been indexed takes two words.
      ExpectedFailure.of(
          "bugs/hash-tables-grow-in-one-step.md",
          "one lookup indexed every fact",
          () ->
              assertTrue(memory.bytes() < 2L * Long.BYTES * size, "one lookup indexed every fact"));
    }
  }
}
