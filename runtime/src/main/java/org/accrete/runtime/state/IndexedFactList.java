package org.accrete.runtime.state;

import java.util.List;
import java.util.Optional;
import org.accrete.core.memory.RowList;
import org.accrete.core.memory.Rows;
import org.jspecify.annotations.Nullable;

/**
 * The hashed facts of {@link KeyedFacts}, and then the indexed ones. It is quick to read in order.
 */
public final class IndexedFactList implements RowList {
  private final IndexKeys keys;
  private final int keyWidth;
  private final FactSlots slots;
  private final Rows hashed;
  private final int hashedRows;
  private final Object stampLock;
  private @Nullable IndexKeys reader;

  /** The indexed facts that were last read, how many come before them, and the slot after them. */
  private int[] block = {};

  private int before;
  private int nextSlot;

  IndexedFactList(
      IndexKeys keys,
      int keyWidth,
      FactSlots slots,
      Rows hashed,
      int hashedRows,
      Object stampLock) {
    this.hashedRows = hashedRows;
    this.stampLock = stampLock;
    this.keys = keys;
    this.keyWidth = keyWidth;
    this.slots = slots;
    this.hashed = hashed;
  }

  /** The indexed facts, if they already are in the order of a run with this key. */
  public Optional<RowList> indexedInOrderOf(List<Integer> key) {
    return slots.isDense() && keys.areInOrderOf(key)
        ? Optional.of(new IndexedFactList(keys, keyWidth, slots, hashed, 0, stampLock))
        : Optional.empty();
  }

  /** The other facts. */
  public RowList hashed() {
    return hashed;
  }

  @Override
  public int size() {
    return hashedRows + slots.size();
  }

  @Override
  public int width() {
    return hashed.width();
  }

  /** What they would take as rows, from which the memory for sealing them is estimated. */
  @Override
  public long bytes() {
    return (long) size() * width() * Long.BYTES;
  }

  @Override
  public void read(int column, int firstRow, int count, long[] out) {
    int fromHashed = Math.clamp(hashedRows - firstRow, 0, count);
    if (fromHashed < count) {
      synchronized (stampLock) {
        seek(firstRow + fromHashed - hashedRows, count - fromHashed);
        readBlock(column, out);
      }
      System.arraycopy(out, 0, out, fromHashed, block.length);
    }
    if (fromHashed > 0) {
      hashed.read(column, firstRow, fromHashed, out);
    }
  }

  /** Only for indexed facts. */
  void readOrdinals(int firstRow, int count, long[] out, int at) {
    synchronized (stampLock) {
      seek(firstRow - hashedRows, count);
    }
    for (int i = 0; i < count; i++) {
      out[at + i] = block[i];
    }
  }

  /** The last fact must be an indexed one. */
  void readLastKey(long[][] key) {
    int[] ordinal = new int[1];
    synchronized (stampLock) {
      int slot = slots.capacity() - 1;
      while (!slots.isUsed(slot)) {
        slot--;
      }
      ordinal[0] = slots.keyOf(slot);
    }
    reader = reader == null ? keys.reopen() : reader;
    for (int column = 0; column < keyWidth; column++) {
      reader.gather(column, ordinal, 1, key[column]);
    }
  }

  private void readBlock(int column, long[] out) {
    if (column < keyWidth) {
      reader = reader == null ? keys.reopen() : reader;
      reader.gather(column, block, block.length, out);
      return;
    }
    for (int i = 0; i < block.length; i++) {
      out[i] = slots.value(slots.slotOf(block[i]));
    }
  }

  private void seek(int first, int count) {
    if (first == before && count == block.length) {
      return;
    }
    int passed = before + block.length;
    if (first < passed) {
      passed = 0;
      nextSlot = 0;
    }
    while (passed < first) {
      passed += slots.isUsed(nextSlot++) ? 1 : 0;
    }
    block = block.length == count ? block : new int[count];
    before = first;
    for (int listed = 0; listed < count; ) {
      int from = nextSlot;
      nextSlot += count - listed;
      listed = slots.list(from, nextSlot, block, listed);
    }
  }
}
