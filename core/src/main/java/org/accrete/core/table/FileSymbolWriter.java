package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.MemoryBlock;

/** A table file's own list of symbols, in order of their first appearance. */
final class FileSymbolWriter {
  private final SymbolDictionary symbols;
  private long[] ids = new long[8];
  private int size;

  /** Open addressing, at most half full. A slot holds a place plus one. */
  private int[] slots = new int[2 * ids.length];

  FileSymbolWriter(SymbolDictionary symbols) {
    this.symbols = symbols;
  }

  int size() {
    return size;
  }

  long textBytes() {
    return Arrays.stream(ids, 0, size).map(symbols::length).sum();
  }

  /** Gives each symbol's place, and lists those that are new. */
  void translate(long[] values, int count, long[] places) {
    for (int i = 0; i < count; i++) {
      if (size == ids.length) {
        grow();
      }
      int slot = slotOf(values[i]);
      if (slots[slot] == 0) {
        ids[size] = values[i];
        slots[slot] = ++size;
      }
      places[i] = slots[slot] - 1L;
    }
  }

  private int slotOf(long id) {
    int slot = SecretHash.of(id) & (slots.length - 1);
    while (slots[slot] != 0 && ids[slots[slot] - 1] != id) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void grow() {
    ids = Arrays.copyOf(ids, 2 * size);
    slots = new int[2 * ids.length];
    for (int place = 0; place < size; place++) {
      slots[slotOf(ids[place])] = place + 1;
    }
  }

  /** Writes where each symbol starts, and the symbols after that. */
  void write(PackedField field, MemoryBlock file) {
    long[] starts = new long[field.count()];
    starts[0] = field.offset() + (long) field.stride() * field.count();
    for (int place = 0; place < size; place++) {
      byte[] bytes = symbols.bytes(ids[place]);
      file.write(starts[place], MemorySegment.ofArray(bytes));
      starts[place + 1] = starts[place] + bytes.length;
    }
    new PackedField.Accessor(field, file).write(0, starts, starts.length);
  }
}
