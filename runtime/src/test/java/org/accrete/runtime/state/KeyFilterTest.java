package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunLimits;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableImage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class KeyFilterTest {
  private static final int VECTOR = RowList.BLOCK_ROWS;
  private static final RunSchema PAIRS =
      new RunSchema(List.of(Type.NUMBER, Type.NUMBER), List.of(0, 1));

  private final SymbolDictionary symbols = new SymbolDictionary();
  private final RunContext context =
      new RunContext(new NativeMemory(), symbols, RunLimits.forVectorsOf(VECTOR));
  private final ScratchBuffers scratch = new ScratchBuffers(context.memory(), symbols, VECTOR);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 1000, KeyFilter.SEGMENT_KEYS + 1, 5 * KeyFilter.SEGMENT_KEYS})
  void itPassesEveryKeyOfItsRunAndFewOthers(int rows) {
    long[][] keys = {LongStream.range(0, rows).toArray(), new long[rows]};
    long[][] absent = {LongStream.range(rows, rows + 100_000).toArray(), new long[100_000]};
    try (KeyFilter filter = filterOf(keys)) {
      assertEquals(rows, passed(filter, keys));
      assertTrue(passed(filter, absent) < 6_000);
    }
  }

  @Test
  void keysWithOneRoutingHashAreFoundInEverySegment() {
    long[] firsts = LongStream.range(0, KeyFilter.SEGMENT_KEYS + 1).toArray();
    long[][] keys = {firsts, LongStream.of(firsts).map(Hashing::ofOne).toArray()};
    try (KeyFilter filter = filterOf(keys)) {
      assertEquals(firsts.length, passed(filter, keys));
    }
  }

  private KeyFilter filterOf(long[][] keys) {
    try (RunSorter sorter = new RunSorter(PAIRS, context)) {
      for (int first = 0; first < keys[0].length; first += VECTOR) {
        sorter.add(scratch.columns(2), load(keys, first));
      }
      try (TableImage run = TableImage.ordered(sorter.sorted(RowMerge.ALL), PAIRS, context)) {
        return KeyFilter.of(run.open(symbols), new SpilledMemory());
      }
    }
  }

  private int passed(KeyFilter filter, long[][] keys) {
    int passed = 0;
    for (int first = 0; first < keys[0].length; first += VECTOR) {
      int count = load(keys, first);
      SecretHash.ofRows(scratch.columns(2), 2, count, scratch.hashes);
      passed += filter.pass(scratch.columns(2), count, scratch);
    }
    return passed;
  }

  private int load(long[][] keys, int first) {
    int count = Math.min(VECTOR, keys[0].length - first);
    for (int column = 0; column < 2; column++) {
      System.arraycopy(keys[column], first, scratch.columns(2)[column], 0, count);
    }
    return count;
  }
}
