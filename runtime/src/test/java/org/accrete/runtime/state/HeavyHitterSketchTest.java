package org.accrete.runtime.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.plan.Hub;
import org.accrete.core.plan.Route;
import org.accrete.core.plan.Store;
import org.accrete.core.plan.Store.Merge;
import org.junit.jupiter.api.Test;

class HeavyHitterSketchTest {
  private static final int VECTOR = 1024;
  private static final List<Integer> KEY = List.of(0);
  private static final long HUB = Hashing.extend(Hashing.SEED, -5);

  @Test
  void aKeyWithATenthOfTheRowsIsFoundAmongMillionsOfOthers() {
    List<Hub> hubs = watched(new Route.Hashed(KEY));
    assertEquals(List.of(HUB), hubs.stream().map(Hub::hash).toList());
    assertEquals(400 * VECTOR, (double) hubs.getFirst().rows(), 40 * VECTOR);
  }

  @Test
  void aKeyThatIsSlicedAlreadyIsNotReported() {
    assertEquals(List.of(), watched(new Route.Sliced(KEY, List.of(HUB), List.of(1))));
  }

  @Test
  void onlyWhatCouldBeSpreadIsWatched() {
    assertTrue(watch(Merge.MIN, new Route.Hashed(KEY)).isEmpty());
    assertTrue(watch(Merge.SET, new Route.Hashed(List.of(0, 1))).isEmpty());
    assertTrue(watch(Merge.COUNT, new Route.Hashed(KEY)).isPresent());
  }

  private static List<Hub> watched(Route route) {
    HeavyHitterSketch watch = watch(Merge.SET, route).orElseThrow();
    Random random = new Random(1);
    for (int batch = 0; batch < 4000; batch++) {
      long[] keys =
          random.longs(VECTOR, 0, 1L << 40).map(key -> key % 10 == 0 ? -5 : key).toArray();
      watch.merging(new long[][] {keys, new long[VECTOR]}, VECTOR);
    }
    return watch.hubs(0);
  }

  private static Optional<HeavyHitterSketch> watch(Merge merge, Route route) {
    List<Type> types = List.of(Type.NUMBER, Type.NUMBER);
    return HeavyHitterSketch.of(
        new Store("r", types, merge, route, List.of(), Optional.empty()), true, VECTOR);
  }
}
