package org.accrete.runtime.components;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.plan.Store.Merge;
import org.accrete.runtime.state.ValueRanking;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class BestSeedsTest {
  private final BestSeeds met = new BestSeeds(new NativeMemory(), 2);
  private ValueRanking ranking = ValueRanking.of(Type.NUMBER, Merge.MIN);

  @AfterEach
  void close() {
    met.close();
  }

  @Test
  void aBeatenSeedIsDroppedAndTheBestPassesWheneverItIsRead() {
    assertEquals(List.of(3L, 9L), passed(0, 3, 9));
    assertEquals(List.of(3L), passed(0, 3, 9));
    assertEquals(List.of(9L, Long.MAX_VALUE), passed(1, 9, Long.MAX_VALUE));
    assertEquals(List.of(Long.MIN_VALUE), passed(0, 4, Long.MIN_VALUE));
  }

  @Test
  void cellsWithoutContactsNeverBeatEachOther() {
    assertEquals(List.of(1L), passed(-1, 1));
    assertEquals(List.of(2L), passed(-7, 2));
    assertEquals(List.of(3L), passed(0, 3));
  }

  @Test
  void seedsAreComparedAsTheirStoreWould() {
    ranking = ValueRanking.of(Type.UNSIGNED, Merge.MAX);
    assertEquals(List.of(0L, 5L), passed(1, 0, 5));
    assertEquals(List.of(-1L), passed(1, 4, -1));
  }

  private List<Long> passed(long component, long... seeds) {
    int count = seeds.length;
    long[] components = new long[count];
    Arrays.fill(components, component);
    int[] chosen = new int[count];
    int kept =
        met.choose(components, seeds, count, ranking, chosen, new int[count], new long[count]);
    return Arrays.stream(chosen, 0, kept).mapToObj(row -> seeds[row]).toList();
  }
}
