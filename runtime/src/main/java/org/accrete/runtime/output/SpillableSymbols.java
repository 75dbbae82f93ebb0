package org.accrete.runtime.output;

import org.accrete.core.columns.OffHeapSymbols;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.Reservation;

/**
 * The dictionary of one piece of background work. Further symbols go off the heap, so that no
 * request or query is refused for them.
 */
public final class SpillableSymbols implements AutoCloseable {
  private static final int HEAP_TO_SYMBOLS = 16;

  private final OffHeapSymbols offHeap;
  private final Reservation room;
  private final SymbolDictionary dictionary;

  /** About {@code rivals} such dictionaries may be in use at once. */
  public SpillableSymbols(Memory memory, HeapBudget heap, int rivals) {
    offHeap = new OffHeapSymbols(memory, memory.pager().capacityBytes() / 2);
    room = heap.lease();
    long mostHeapBytes = heap.leasableBytes() / HEAP_TO_SYMBOLS / rivals;
    dictionary =
        new SymbolDictionary(
            room::add,
            more -> room.bytes() + more > mostHeapBytes || more > room.freeBytes(),
            offHeap);
  }

  public SymbolDictionary dictionary() {
    return dictionary;
  }

  @Override
  public void close() {
    room.close();
    offHeap.close(Runnable::run);
  }
}
