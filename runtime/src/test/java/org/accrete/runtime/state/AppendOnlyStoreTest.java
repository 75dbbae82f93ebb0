package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.RowMerge;
import org.accrete.core.table.RunContext;
import org.accrete.core.table.RunSchema;
import org.accrete.core.table.RunSorter;
import org.accrete.core.table.SortedRunBuffer;
import org.junit.jupiter.api.Test;

/** A row is a key, its own number, and a constant. */
final class AppendOnlyStoreTest {
  private static final int VECTOR = 2;
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER, Type.FLOAT);
  private static final List<Integer> KEY = List.of(0);

  private final Memory memory = new NativeMemory();
  private final ScratchBuffers scratch = new ScratchBuffers(memory, new SymbolDictionary(), VECTOR);
  private final Random random = new Random(1);
  private final List<List<Long>> merged = new ArrayList<>();
  private final List<byte[]> stream = new ArrayList<>();
  private StoreState store = empty();

  /** A crash keeps any prefix of the stream, and the next owner begins a stream of its own. */
  @Test
  void aRestoredStoreHoldsEachCheckpointedRowOnceAndSealsAsTheOriginalWould() {
    for (int crash = 0; crash < 200; crash++) {
      int covered = 0;
      for (int checkpoints = random.nextInt(6); checkpoints > 0; checkpoints--) {
        covered = merged.size();
        save(Integer.MAX_VALUE);
        mergeSome(random.nextInt(100));
      }
      save(random.nextInt(20));
      restore();

      int kept = store.facts().size();
      assertTrue(kept >= covered, "crash " + crash);
      merged.subList(kept, merged.size()).clear();
      try (StoreState original = empty()) {
        merged.forEach(row -> merge(original, row));
        assertEquals(sealed(original), sealed(store), "crash " + crash);
      }
      store.markAllDirty();
    }
    store.close();
  }

  @Test
  void aNewStreamBeginsWithTheFirstRunThoughTheLastEndedInsideOne() {
    mergeSome(500);
    save(10);
    stream.clear();
    store.markAllDirty();
    save(Integer.MAX_VALUE);
    restore();
    assertTrue(store.facts().size() >= 500);
    store.close();
  }

  /** Fewer rows are sealed in one bin, whatever their runs say. */
  @Test
  void restoredRunsKeepTheirBins() {
    mergeSome(2 * SortedRunBuffer.RUN_ROWS);
    List<Long> expected = sealed(store);
    store.beginCheckpoint();
    for (ByteSink out = new ByteSink(); store.save(out); ) {
      stream.add(out.take());
    }
    restore();
    assertIterableEquals(expected, sealed(store));
    store.close();
  }

  private void mergeSome(int rows) {
    for (int row = 0; row < rows; row++) {
      long key = merged.size() % 200 < 100 ? random.nextLong(-9, 9) : random.nextLong();
      merged.add(List.of(key, (long) merged.size(), 7L));
      merge(store, merged.getLast());
    }
  }

  private static void merge(StoreState into, List<Long> row) {
    into.merge(row.stream().map(value -> new long[] {value}).toArray(long[][]::new), 1);
  }

  /** Rows go on arriving meanwhile. */
  private void save(int mostSections) {
    store.beginCheckpoint();
    ByteSink out = new ByteSink();
    for (int section = 0; section < mostSections && store.save(out); section++) {
      stream.add(out.take());
      mergeSome(random.nextInt(2));
    }
  }

  private void restore() {
    store.close();
    store = empty();
    stream.forEach(section -> store.restore(ColumnCodec.reader(section)));
    stream.clear();
  }

  private List<Long> sealed(StoreState state) {
    List<Long> values = new ArrayList<>();
    RowList.Sink sink =
        (columns, count) -> {
          for (int row = 0; row < count; row++) {
            values.addAll(List.of(columns[0][row], columns[1][row], columns[2][row]));
          }
        };
    try (RunSorter sorter =
        new RunSorter(new RunSchema(TYPES, KEY), new RunContext(memory, new SymbolDictionary()))) {
      state.facts().forEachBlock(0, sorter);
      sorter.sorted(RowMerge.SET).drainTo(sink);
    }
    return values;
  }

  private StoreState empty() {
    return new AppendOnlyStore(TYPES, KEY, scratch);
  }
}
