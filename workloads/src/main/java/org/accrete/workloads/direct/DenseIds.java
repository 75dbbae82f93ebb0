package org.accrete.workloads.direct;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.rows.RowSource;

/**
 * Numbers sparse ids 0, 1, 2 and so on. A block's new ids are numbered together and in order, so
 * whatever locality the input has is kept. Any thread may look ids up; one at a time adds them.
 */
final class DenseIds {
  private static final VarHandle SLOT = MethodHandles.arrayElementVarHandle(int[].class);
  private static final int MOST_SLOTS = 1 << 30;
  private static final int ABSENT = -1;

  /** Open addressing: a slot holds a dense id plus one, stored only after its sparse id. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Table(int[] slots, long[] sparse) {
    Table(int capacity, long[] earlier) {
      this(new int[capacity], Arrays.copyOf(earlier, capacity / 4 * 3));
    }

    int find(long id) {
      for (int slot = home(id); ; slot = (slot + 1) & (slots.length - 1)) {
        int dense = (int) SLOT.getAcquire(slots, slot) - 1;
        if (dense == ABSENT || sparse[dense] == id) {
          return dense;
        }
      }
    }

    void enter(int dense) {
      int slot = home(sparse[dense]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      SLOT.setRelease(slots, slot, dense + 1);
    }

    private int home(long id) {
      return (int) Hashing.extend(Hashing.SEED, id) & (slots.length - 1);
    }
  }

  private volatile Table table = new Table(1024, new long[0]);
  private int size;

  /** Numbers every id in the given columns. */
  DenseIds add(RowSource source, int... columns) {
    InputRelations.scan(source, block -> Arrays.stream(columns).forEach(c -> number(block, c)));
    return this;
  }

  /** A whole relation's first column, without repeats. For small relations. */
  int[] distinct(RowSource source) {
    IntStream.Builder all = IntStream.builder();
    source.readAll(block -> Arrays.stream(number(block, 0)).forEach(all));
    return all.build().distinct().toArray();
  }

  /** One column as dense ids, numbering those that are new. */
  int[] number(RowBlock block, int column) {
    long[] ids = block.columns()[column];
    int[] dense = new int[block.rows()];
    Table seen = table;
    boolean missing = false;
    for (int row = 0; row < dense.length; row++) {
      dense[row] = seen.find(ids[row]);
      missing |= dense[row] == ABSENT;
    }
    if (missing) {
      addMissing(ids, dense);
    }
    return dense;
  }

  synchronized int size() {
    return size;
  }

  /** The sparse id of each dense one; the array may be longer than {@link #size}. */
  long[] sparse() {
    return table.sparse;
  }

  private synchronized void addMissing(long[] ids, int[] dense) {
    for (int row = 0; row < dense.length; row++) {
      if (dense[row] == ABSENT) {
        int known = table.find(ids[row]);
        dense[row] = known == ABSENT ? append(ids[row]) : known;
      }
    }
  }

  private int append(long id) {
    if (size == table.sparse.length) {
      if (table.slots.length == MOST_SLOTS) {
        throw new IllegalArgumentException("direct algorithms take at most " + size + " ids");
      }
      Table grown = new Table(table.slots.length * 2, table.sparse);
      IntStream.range(0, size).forEach(grown::enter);
      table = grown;
    }
    table.sparse[size] = id;
    table.enter(size);
    return size++;
  }
}
