package org.accrete.core.memory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** The blocks that caches have {@linkplain Pager#borrow borrowed}. Safe for any thread. */
public final class MemoryLoans {
  private final SequencedMap<MemoryBlock, Runnable> recalls = new LinkedHashMap<>();
  private long bytes;

  public synchronized long bytes() {
    return bytes;
  }

  public synchronized MemoryBlock lend(MemoryBlock block, Runnable recall) {
    recalls.put(block, recall);
    bytes += block.size();
    return block;
  }

  public synchronized void repaid(MemoryBlock block) {
    recalls.remove(block);
    bytes -= block.size();
  }

  /**
   * Recalls the latest, and says whether there was one. The borrower's lock comes before this
   * one's.
   */
  public boolean recallOne() {
    Optional<Runnable> recall = latest();
    recall.ifPresent(Runnable::run);
    return recall.isPresent();
  }

  private synchronized Optional<Runnable> latest() {
    return Optional.ofNullable(recalls.lastEntry()).map(Map.Entry::getValue);
  }
}
