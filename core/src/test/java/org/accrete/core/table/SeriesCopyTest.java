package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Pager;
import org.junit.jupiter.api.Test;

class SeriesCopyTest {
  private final LendingPager pager = new LendingPager();

  @Test
  void aCopyOfAnyColumnGivesWhatTheFileDoes() {
    int copies = 0;
    for (int seed = 0; seed < 200; seed++) {
      RandomRows any = new RandomRows(seed);
      TableFile file = any.run(any.draw()).open(any.symbols);
      file.cacheIn(pager);
      for (int column = 0; column < any.schema.width() && file.rows() > 0; column++) {
        long[] all = new long[file.isKey(column) ? file.groups() : file.rows()];
        file.readStored(column, 0, all.length, all, 0);
        for (int longest : new int[] {1, 1, 1, 3, 40, 400}) {
          int[] positions =
              any.random
                  .ints(0, all.length)
                  .flatMap(first -> IntStream.range(first, Math.min(all.length, first + longest)))
                  .limit(all.length)
                  .toArray();
          long[] values = new long[positions.length];
          file.gather(column, positions, positions.length, values);
          assertArrayEquals(
              Arrays.stream(positions).mapToLong(at -> all[at]).toArray(), values, "seed " + seed);
        }
        copies += pager.loans.recallOne() ? 1 : 0;
      }
      file.cacheIn(Pager.NONE);
    }
    assertTrue(copies > 400, copies + " copies");
  }

  @Test
  void aNarrowColumnIsCopiedSoonAndInItsOwnBitsAndAWideOneIsNot() {
    int rows = 100_000;
    RandomRows any = new RandomRows(1);
    long[][] columns = {any.random.longs(rows, 0, 8).toArray(), any.random.longs(rows).toArray()};
    SymbolDictionary symbols = new SymbolDictionary();
    RowBlock block = new RowBlock(List.of(Type.NUMBER, Type.NUMBER), columns, rows, symbols);
    TableFile file = TableImage.unordered(block, new NativeMemory()).open(symbols);
    file.cacheIn(pager);
    int[] everyRow = any.random.ints(rows, 0, rows).toArray();
    long[] values = new long[rows];

    file.gather(1, everyRow, rows, values);
    file.gather(0, everyRow, rows / 100, values);
    assertEquals(0, pager.loans.bytes());
    file.gather(0, everyRow, rows / 100, values);
    assertEquals(rows * 3.0 / Byte.SIZE, (double) pager.loans.bytes(), 32);
  }
}
