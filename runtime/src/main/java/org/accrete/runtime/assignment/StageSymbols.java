package org.accrete.runtime.assignment;

import java.util.concurrent.Executor;
import org.accrete.core.columns.OffHeapSymbols;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.Memory;
import org.accrete.core.plan.StagePlan;

/**
 * One stage's symbols on one node, and its account on the heap.
 *
 * <p>A stage whose symbols outgrow the heap fails. But a fault or a handover may bring it those of
 * other nodes, which must not fail it. So from then on, symbols that would crowd the heap go off
 * it. So they do from the start in an index build, which makes up no symbols, and ends every load.
 */
final class StageSymbols {
  final HeapBudget.Account heap;
  final SymbolDictionary dictionary;
  private final OffHeapSymbols offHeap;
  private volatile boolean mayInherit;

  /** It may inherit as much as so many nodes' heaps could hold. */
  StageSymbols(HeapBudget budget, String analyst, Memory memory, int nodes, StagePlan plan) {
    HeapBudget.Account account = budget.open(analyst);
    heap = account;
    mayInherit = plan.onlyRepartitions();
    long inMemory = mayInherit ? memory.pager().capacityBytes() / 2 : 0;
    offHeap = new OffHeapSymbols(memory, Math.max(inMemory, nodes * budget.leasableBytes()));
    dictionary =
        new SymbolDictionary(
            account::charge, more -> mayInherit && !account.hasRoomToSpare(more), offHeap);
  }

  void allowInheritance() {
    mayInherit = true;
  }

  boolean isDamaged() {
    return offHeap.isDamaged();
  }

  void close(Executor freeing) {
    heap.close();
    offHeap.close(freeing);
  }
}
