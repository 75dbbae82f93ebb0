package org.accrete.core.table;

import java.util.Optional;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryLoans;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Pager;

/** Lends whatever is asked for, and overwrites what it gets back. */
final class LendingPager implements Pager {
  final MemoryLoans loans = new MemoryLoans();

  @Override
  public Optional<MemoryBlock> borrow(long bytes, Runnable recall) {
    return Optional.of(loans.lend(new NativeMemory().allocate(bytes), recall));
  }

  @Override
  public void giveBack(MemoryBlock borrowed) {
    borrowed.unverified().fill((byte) 0xDB);
    loans.repaid(borrowed);
  }

  @Override
  public boolean isUnderPressure() {
    return false;
  }

  @Override
  public long capacityBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void pageIn(MemoryBlock block) {}

  @Override
  public void pageOut(MemoryBlock block) {}

  @Override
  public void prefetch(MemoryBlock block) {}
}
