package org.accrete.runtime.memory;

import static org.junit.jupiter.api.Assertions.assertSame;

import java.lang.reflect.Proxy;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryPool;
import org.accrete.core.memory.Pager;
import org.junit.jupiter.api.Test;

class PagerDelegationTest {
  /** A store that saw {@link Pager#NONE} instead would rebuild its hash table on disk. */
  @Test
  void aPartitionsStoresSeeTheNodesPager() {
    Pager pager =
        (Pager)
            Proxy.newProxyInstance(
                Pager.class.getClassLoader(), new Class<?>[] {Pager.class}, (_, _, _) -> "pager");
    Memory node =
        new Memory() {
          @Override
          public MemoryBlock allocate(long bytes) {
            throw new UnsupportedOperationException();
          }

          @Override
          public void free(MemoryBlock block) {}

          @Override
          public Pager pager() {
            return pager;
          }
        };
    assertSame(pager, new WorkingSet(MemoryPool.of(node).child(), 1).pager());
  }
}
