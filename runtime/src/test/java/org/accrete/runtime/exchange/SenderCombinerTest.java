package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.runtime.port.RuntimeLimits;
import org.junit.jupiter.api.Test;

class SenderCombinerTest {
  private static final int VECTOR = 64;
  private static final int ROWS = 1000 * VECTOR;

  @Test
  void growingDropsMoreRowsButNeverAKeysBest() {
    assertTrue(sentWith(1 << 20) < sentWith(0) / 2);
  }

  @Test
  void onlyAGreaterSymbolFollowsOneThatWasSent() {
    SymbolDictionary symbols = new SymbolDictionary();
    Channel channel =
        new Channel(
            List.of(Type.NUMBER, Type.SYMBOL), new Route.Hashed(List.of(0)), Store.Merge.MAX);
    try (SenderCombiner combiner =
        new SenderCombiner(channel, symbols, RuntimeLimits.standard(), new NativeMemory())) {
      List<String> sent =
          Stream.of("m", "a", "m", "z", "x")
              .filter(text -> combiner.filter(new long[][] {{0}, {symbols.intern(text)}}, 1) == 1)
              .toList();
      assertEquals(List.of("m", "z"), sent);
    }
  }

  /** Zero is among the keys, and no value is below it, as an empty slot must not claim either. */
  private static int sentWith(int cacheBytes) {
    Channel channel =
        new Channel(
            List.of(Type.NUMBER, Type.NUMBER), new Route.Hashed(List.of(0)), Store.Merge.MIN);
    RuntimeLimits standard = RuntimeLimits.standard();
    RuntimeLimits limits =
        new RuntimeLimits(
            VECTOR,
            VECTOR,
            standard.creditBytes(),
            1,
            cacheBytes,
            standard.checkpointChunkBytes(),
            1,
            1,
            1);
    Map<Long, Long> made = new HashMap<>();
    Map<Long, Long> sent = new HashMap<>();
    Random random = new Random(1);
    int total = 0;
    try (SenderCombiner combiner =
        new SenderCombiner(channel, new SymbolDictionary(), limits, new NativeMemory())) {
      for (int done = 0; done < ROWS; done += VECTOR) {
        long[][] rows = {
          random.longs(VECTOR, 0, 500).toArray(), random.longs(VECTOR, 0, 1 << 20).toArray()
        };
        keepLeast(rows, VECTOR, made);
        int count = combiner.filter(rows, VECTOR);
        keepLeast(combiner.survivors(), count, sent);
        assertEquals(made, sent);
        total += count;
      }
    }
    return total;
  }

  private static void keepLeast(long[][] rows, int count, Map<Long, Long> least) {
    for (int row = 0; row < count; row++) {
      least.merge(rows[0][row], rows[1][row], Math::min);
    }
  }
}
