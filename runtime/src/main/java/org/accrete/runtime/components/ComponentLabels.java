package org.accrete.runtime.components;

import java.util.List;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.HashRange;
import org.accrete.core.table.TableFile;

/**
 * The labels of all components that have one, in one node's memory. Any number of threads may read
 * it.
 */
final class ComponentLabels implements Labels, AutoCloseable {
  /** Where each component's label is, counted from 1. */
  private final SparseInts components;

  private final NativeArray labels;
  private int size;

  ComponentLabels(Memory memory, List<TableFile> files) {
    components = new SparseInts(memory, files, 1);
    labels = new NativeArray(memory);
    int[] slots = new int[RowList.BLOCK_ROWS];
    try {
      labels.reserve(files.stream().mapToInt(TableFile::rows).reduce(0, Math::addExact));
      files.forEach(
          file -> file.cursor(HashRange.ALL).drainTo((rows, count) -> add(rows, count, slots)));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private void add(long[][] rows, int count, int[] slots) {
    labels.write(size, rows[1], 0, count);
    components.findSlots(rows[0], count, slots);
    for (int i = 0; i < count; i++) {
      components.ints.setInt(slots[i], ++size);
    }
  }

  @Override
  public void find(long[] numbers, int count, int[] places) {
    components.gather(numbers, count, places);
    for (int i = 0; i < count; i++) {
      places[i]--;
    }
  }

  @Override
  public void gather(int[] places, int count, long[] out) {
    labels.gather(places, count, out);
  }

  @Override
  public void close() {
    components.close();
    labels.close();
  }
}
