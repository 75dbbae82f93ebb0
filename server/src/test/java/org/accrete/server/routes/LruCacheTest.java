package org.accrete.server.routes;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Map;
import org.accrete.workloads.GeneratorSpec;
import org.junit.jupiter.api.Test;

class LruCacheTest {
  @Test
  void largeGeneratorsPushEachOtherOut() {
    LruCache<GeneratorSpec, String> cache = new LruCache<>((spec, _) -> spec.heapBytes(), 40 << 20);
    GeneratorSpec small = new GeneratorSpec("halo-graph", 0, 1000, Map.of());
    cache.put(large(1), "kept");
    cache.put(small, "kept");
    assertEquals("kept", cache.get(large(1), () -> "made again"));
    cache.put(large(2), "kept");
    assertEquals("kept", cache.get(large(2), () -> "made again"));
    assertEquals("made again", cache.get(large(1), () -> "made again"));
  }

  private static GeneratorSpec large(long seed) {
    return new GeneratorSpec("halo-graph", seed, 10_000_000_000L, Map.of());
  }
}
