package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.RowList;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.RowCursor;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.TableFile;
import org.accrete.core.table.TableImage;
import org.accrete.core.testing.CollidingKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each of these takes about a second. With a table that the keys made quadratic it takes hours. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CollidingKeysTest {
  private static final int KEYS = 1_000_000;

  private final Memory memory = new NativeMemory();
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void symbolsAreDecodedAndWrittenToAFile() {
    RowBlock block = new RowBlock(List.of(Type.SYMBOL), keys(Type.SYMBOL), KEYS, symbols);
    try (TableImage image =
        TableImage.unordered(RowBlock.decode(block.encode(), new SymbolDictionary()), memory)) {
      assertEquals(KEYS, image.statistics().rows());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "SYMBOL"})
  void theyAreGroupedAndMerged(Type type) {
    ScratchBuffers scratch = new ScratchBuffers(memory, symbols, RowList.BLOCK_ROWS);
    try (StoreState store = StoreState.of(Merge.SET, List.of(type), true, scratch);
        RunSorter sorter =
            new RunSorter(
                new RunSchema(List.of(type), List.of()), new RunContext(memory, symbols))) {
      sorter.add(keys(type), KEYS);
      sorter.sorted(RowMerge.SET).drainTo(store::merge);
      assertEquals(KEYS, store.facts().size());
    }
  }

  /** A file's hash is fixed, so a probe of such an index halves its bucket. */
  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "SYMBOL"})
  void anIndexOfThemIsBuiltAndProbed(Type type) {
    RowBlock block = new RowBlock(List.of(type), keys(type), KEYS, symbols);
    RunSchema schema = new RunSchema(block.types(), List.of(0));
    try (TableImage image =
        TableImage.sorted(
            RowCursor.of(block), schema, RowMerge.SET, new RunContext(memory, symbols))) {
      long[] hashes = new long[KEYS];
      int[] groups = new int[KEYS];
      long[] found = new long[KEYS];
      KeyColumns.leading(block.types(), 1).hashAll(block.columns(), KEYS, hashes);
      TableFile index = image.open(symbols);
      index.find(block.columns(), hashes, KEYS, groups);
      index.gather(0, groups, KEYS, found);
      assertArrayEquals(block.columns()[0], found);
    }
  }

  private long[][] keys(Type type) {
    return new long[][] {
      LongStream.range(0, KEYS)
          .map(nth ->
              type == Type.SYMBOL
                  ? symbols.intern(CollidingKeys.symbol(nth))
                  : CollidingKeys.number(nth))
          .toArray()
    };
  }
}
