package org.accrete.engine.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.NativeMemory;
import org.accrete.engine.port.Sizing;
import org.accrete.language.plan.Route;
import org.accrete.language.plan.Store;
import org.junit.jupiter.api.Test;

class SentCacheTest {
  private static final int VECTOR = 64;
  private static final int ROWS = 1000 * VECTOR;

  @Test
  void growingDropsMoreRowsButNeverAKeysBest() {
    assertTrue(sentWith(1 << 20) < sentWith(0) / 2);
  }

  @Test
  void onlyAGreaterSymbolFollowsOneThatWasSent() {
    Symbols symbols = new Symbols();
    Channel channel =
        new Channel(
            List.of(Type.NUMBER, Type.SYMBOL),
            new Route.Hashed(List.of(0)),
            Store.Merge.MAX,
            0,
            false);
    try (SentCache cache = new SentCache(channel, symbols, Sizing.standard(), new NativeMemory())) {
      List<String> sent =
          Stream.of("m", "a", "m", "z", "x")
              .filter(text -> cache.sift(new long[][] {{0}, {symbols.intern(text)}}, 1) == 1)
              .toList();
      assertEquals(List.of("m", "z"), sent);
    }
  }

  /** Zero is among the keys, and no value is below it, as an empty slot must not claim either. */
  private static int sentWith(int cacheBytes) {
    Channel channel =
        new Channel(
            List.of(Type.NUMBER, Type.NUMBER),
            new Route.Hashed(List.of(0)),
            Store.Merge.MIN,
            0,
            false);
    Sizing standard = Sizing.standard();
    Sizing sizing =
        new Sizing(
            VECTOR, VECTOR, standard.creditBytes(), 1, cacheBytes, standard.pieceBytes(), 1, 1, 1);
    Map<Long, Long> made = new HashMap<>();
    Map<Long, Long> sent = new HashMap<>();
    Random random = new Random(1);
    int total = 0;
    try (SentCache cache = new SentCache(channel, new Symbols(), sizing, new NativeMemory())) {
      for (int done = 0; done < ROWS; done += VECTOR) {
        long[][] rows = {
          random.longs(VECTOR, 0, 500).toArray(), random.longs(VECTOR, 0, 1 << 20).toArray()
        };
        keepLeast(rows, VECTOR, made);
        int count = cache.sift(rows, VECTOR);
        keepLeast(cache.survivors(), count, sent);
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
