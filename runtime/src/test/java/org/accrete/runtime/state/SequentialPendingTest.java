package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Store;
import org.junit.jupiter.api.Test;

class SequentialPendingTest {
  @Test
  void aRewindCountsAFiringThatWasCutShort() {
    ScratchBuffers scratch = new ScratchBuffers(new NativeMemory(), new SymbolDictionary(), 8);
    try (StoreState store = StoreState.of(Store.Merge.SET, List.of(Type.NUMBER), true, scratch)) {
      store.merge(new long[][] {{1, 2, 3}}, 3);
      store.pending().take(1, new long[1][8]);
      store.pending().fired(1);
      store.pending().take(1, new long[1][8]);

      assertEquals(1, store.pending().rewind(5, 5));
      assertEquals(2, store.pending().count());
    }
  }
}
