package org.accrete.workloads;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** `lineage` refuses a gap in the snapshots, so no generated universe may have one. */
final class SmallUniverseTest {
  @ParameterizedTest
  @CsvSource({"universe, 900, 75000", "universe, 900, 300000", "realistic-universe, 100, 20000"})
  void noSnapshotAfterTheFirstWithRowsIsEmpty(String kind, int snapshots, long rows) {
    for (long seed = 1; seed <= 40; seed++) {
      BitSet seen = new BitSet();
      new GeneratorSpec(kind, seed, rows, Map.of())
          .sources()
          .getFirst()
          .readAll(block -> {
            for (int row = 0; row < block.rows(); row++) {
              seen.set((int) block.columns()[1][row]);
            }
          });
      assertEquals(snapshots, seen.nextClearBit(seen.nextSetBit(0)), "seed " + seed);
    }
  }
}
