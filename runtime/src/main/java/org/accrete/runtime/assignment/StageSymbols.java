package org.accrete.runtime.assignment;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.accrete.core.columns.OffHeapSymbols;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.memory.HeapBudget;
import org.accrete.core.memory.LimitExceeded;
import org.accrete.core.memory.Memory;
import org.accrete.runtime.port.ClusterOrders;
import org.accrete.runtime.port.StageOrder;

/**
 * One stage's symbols on one node, and its account on the heap.
 *
 * <p>A stage whose symbols outgrow the heap fails. But a fault or a handover may bring it those of
 * other nodes, which must not fail it. So from then on, symbols that would crowd the heap go off
 * it. So they do from the start in an index build, which makes up no symbols.
 *
 * <p>A fault must not reprieve a stage that makes symbols without end, which would fill the node's
 * memory and then its disk. So the rules of the partitions that one node began with may never make
 * more than one heap could hold, wherever they run. With no fault, that node would have failed.
 */
final class StageSymbols {
  final HeapBudget.Account heap;
  final SymbolDictionary dictionary;
  private final OffHeapSymbols offHeap;
  private final long mostMadeBytes;

  private final List<Integer> firstOwners;

  /** By the partition's first owner, or if that is unknown by the partition. */
  private final Map<Integer, AtomicLong> madeBytes = new ConcurrentHashMap<>();

  private volatile boolean mayInherit;

  /** It may inherit as much as so many nodes' heaps could hold. */
  StageSymbols(HeapBudget budget, Memory memory, ClusterOrders orders, StageOrder order) {
    HeapBudget.Account account = budget.open(order.analyst());
    heap = account;
    mayInherit = order.plan().onlyRepartitions();
    mostMadeBytes = mayInherit ? Long.MAX_VALUE : budget.leasableBytes();
    firstOwners = order.firstOwners();
    int nodes = orders.members().size();
    long inMemory = mayInherit ? memory.pager().capacityBytes() / 2 : 0;
    offHeap = new OffHeapSymbols(memory, Math.max(inMemory, nodes * budget.leasableBytes()));
    dictionary =
        new SymbolDictionary(
            account::charge, more -> mayInherit && !account.hasRoomToSpare(more), offHeap);
  }

  void allowInheritance() {
    mayInherit = true;
  }

  /** Takes the size of the new symbols that the partition's rules make. */
  LongConsumer accountOf(int partition) {
    int maker = firstOwners.isEmpty() ? partition : firstOwners.get(partition);
    AtomicLong made = madeBytes.computeIfAbsent(maker, _ -> new AtomicLong());
    return bytes -> {
      if (made.addAndGet(bytes) > mostMadeBytes) {
        throw new LimitExceeded(
            "its symbols and rules need more than %d MiB; use fewer or shorter symbols"
                .formatted(mostMadeBytes >> 20));
      }
    };
  }

  boolean isDamaged() {
    return offHeap.isDamaged();
  }

  void close(Executor freeing) {
    heap.close();
    offHeap.close(freeing);
  }
}
