package org.accrete.runtime.exchange;

import java.util.concurrent.atomic.AtomicLong;
import org.accrete.core.memory.Memory;

/**
 * Where all of a node's {@link Inbox}es keep their batches. Credit bounds what each sender may have
 * waiting, but hundreds of senders may all send to one node. So the heap takes only so much, and
 * the rest goes to memory that can spill. Safe for any thread.
 */
public final class ArrivalSpace {
  final Memory memory;
  private final long mostHeapBytes;
  private final AtomicLong heapBytes = new AtomicLong();

  public ArrivalSpace(Memory memory, long mostHeapBytes) {
    this.memory = memory;
    this.mostHeapBytes = mostHeapBytes;
  }

  public long heapBytes() {
    return heapBytes.get();
  }

  boolean tryReserve(long bytes) {
    if (heapBytes.addAndGet(bytes) <= mostHeapBytes) {
      return true;
    }
    release(bytes);
    return false;
  }

  void release(long bytes) {
    heapBytes.addAndGet(-bytes);
  }
}
