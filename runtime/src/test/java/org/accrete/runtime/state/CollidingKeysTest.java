package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.accrete.core.plan.Store.Merge;
import org.accrete.core.table.RowGrouper;
import org.accrete.core.table.TableImage;
import org.accrete.core.table.TableWriter;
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
        TableWriter.segment(RowBlock.decode(block.encode(), new SymbolDictionary()), memory)) {
      assertEquals(KEYS, image.statistics().rows());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "SYMBOL"})
  void theyAreGroupedAndMerged(Type type) {
    ScratchBuffers scratch = new ScratchBuffers(memory, symbols, RowList.BLOCK_ROWS);
    try (StoreState store = StoreState.of(Merge.SET, List.of(type), true, scratch)) {
      RowGrouper.of(rows(type), List.of(type), List.of(), false, memory, store::merge);
      assertEquals(KEYS, store.facts().size());
    }
  }

  /** A file's hash is fixed, so every probe of such an index would be slow. */
  @ParameterizedTest
  @EnumSource(names = {"NUMBER", "SYMBOL"})
  void anIndexOfThemIsRefused(Type type) {
    Rows rows = rows(type);
    assertThrows(
        LimitExceeded.class,
        () -> RowGrouper.of(rows, List.of(type), List.of(0), false, memory, (_, _) -> {}));
    assertThrows(
        LimitExceeded.class,
        () -> TableWriter.write(rows, List.of(type), List.of(0), symbols, memory));
  }

  private Rows rows(Type type) {
    Rows rows = new Rows(memory, 1);
    rows.append(keys(type), KEYS);
    return rows;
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
