package org.accrete.runtime.components;

import java.util.ArrayList;
import java.util.List;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.Statistics;
import org.accrete.core.table.TableFile;

/**
 * The labels of all components that have one, in one node's memory. A bitmap with ranks finds them,
 * which mostly stays in the processor's cache. Any number of threads may read it.
 */
final class ComponentLabels implements Labels, BroadcastRead.Reader {
  private static final int WORD_BITS = 5;

  private final Memory memory;
  private final List<TableFile> files = new ArrayList<>();
  private SparseSlots components;

  /** For each 32 slots, a bit for each that has a label, and then the labels before them. */
  private final NativeArray words;

  private final NativeArray labels;
  private int labelled;

  ComponentLabels(Memory memory) {
    this.memory = memory;
    components = new SparseSlots(memory, 0);
    words = new NativeArray(memory);
    labels = new NativeArray(memory);
  }

  @Override
  public boolean add(List<TableFile> more) {
    files.addAll(more);
    return false;
  }

  @Override
  public void finish() {
    components =
        new SparseSlots(
            memory,
            SparseSlots.bounds(files, 1).mapToLong(Statistics.ColumnBounds::least).min().orElse(0));
    // Places decide the order of an answer's rows, so they must not depend on that of the files.
    components.addInOrder(files);
    words.reserve(components.slots() >> WORD_BITS);
    int[] places = new int[RowList.BLOCK_ROWS];
    forEachBlock((rows, count) -> mark(rows[0], count, places));
    labelled = rank();
    labels.reserve(labelled);
    forEachBlock((rows, count) -> {
      find(rows[0], count, places);
      labels.scatter(places, count, rows[1]);
    });
    files.clear();
  }

  private void forEachBlock(RowList.Sink sink) {
    files.forEach(file -> file.cursor(HashRange.ALL).drainTo(sink));
  }

  private void mark(long[] numbers, int count, int[] slots) {
    components.findSlots(numbers, count, slots);
    for (int i = 0; i < count; i++) {
      int bits = 2 * (slots[i] >> WORD_BITS);
      words.setInt(bits, words.getInt(bits) | 1 << slots[i]);
    }
  }

  /** Says how many labels there are. */
  private int rank() {
    int before = 0;
    for (int word = 0; word < components.slots() >> WORD_BITS; word++) {
      words.setInt(2 * word + 1, before);
      before += Integer.bitCount(words.getInt(2 * word));
    }
    return before;
  }

  /** Their places are the numbers below this. */
  int count() {
    return labelled;
  }

  @Override
  public void find(long[] numbers, int count, int[] places) {
    components.findSlots(numbers, count, places);
    for (int i = 0; i < count; i++) {
      long word = words.get(places[i] >> WORD_BITS);
      int upToSlot = (int) word << ~places[i];
      places[i] =
          ((int) (word >>> Integer.SIZE) + Integer.bitCount(upToSlot) - 1) | ~upToSlot >> 31;
    }
  }

  @Override
  public void gather(int[] places, int count, long[] out) {
    labels.gather(places, count, out);
  }

  @Override
  public void close() {
    components.close();
    words.close();
    labels.close();
  }
}
