package org.accrete.runtime.state;

import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;

/** Numbers of facts, off the heap. It holds no memory while it is empty. */
final class FactStack implements AutoCloseable {
  private final NativeArray facts;
  private int size;

  FactStack(Memory memory) {
    facts = new NativeArray(memory);
  }

  boolean isEmpty() {
    return size == 0;
  }

  void push(int fact) {
    facts.reserveInts(size + 1);
    facts.setInt(size++, fact);
  }

  /** Removes at most so many, and says how many. */
  int pop(int most, int[] out) {
    int count = Math.min(most, size);
    for (int i = 0; i < count; i++) {
      out[i] = facts.getInt(--size);
    }
    if (size == 0) {
      close();
    }
    return count;
  }

  @Override
  public void close() {
    facts.close();
    size = 0;
  }
}
