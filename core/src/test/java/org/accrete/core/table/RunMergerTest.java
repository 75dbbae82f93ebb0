package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.SymbolDictionary;
import org.junit.jupiter.api.Test;

class RunMergerTest {
  @Test
  void mergingRunsOnAnotherNodeGivesTheBytesOfSortingAllTheirRows() {
    for (int seed = 0; seed < 200; seed++) {
      RandomRows any = new RandomRows(seed);
      RunContext elsewhere =
          new RunContext(any.memory, new SymbolDictionary(), any.context.limits());
      List<List<Long>> all = new ArrayList<>();
      List<TableFile> runs = new ArrayList<>();
      for (int left = 1 + any.random.nextInt(12); left > 0; left--) {
        List<List<Long>> rows = any.draw();
        all.addAll(rows);
        runs.add(any.run(rows).open(elsewhere.symbols()));
      }
      RowMerge drawn = any.anyMerge();
      RowMerge merge = drawn == RowMerge.ALL ? RowMerge.SET : drawn;
      TableImage merged =
          TableImage.ordered(RunMerger.merge(runs, merge, elsewhere), any.schema, elsewhere);
      Collections.shuffle(all, any.random);
      TableImage sorted =
          TableImage.sorted(RowCursor.of(any.block(all)), any.schema, merge, any.context);

      assertEquals(
          any.merged(all, merge),
          any.read(merged.open(any.symbols).cursor(HashRange.ALL)),
          "seed " + seed);
      assertEquals(-1, merged.bytes().mismatch(sorted.bytes()), "seed " + seed);
    }
  }

  @Test
  void cuttingARunGivesEachPartitionTheRowsThatAreRoutedToIt() {
    for (int seed = 0; seed < 200; seed++) {
      RandomRows any = new RandomRows(seed);
      List<List<Long>> rows = any.merged(any.draw(), RowMerge.SET);
      TableFile run = any.run(rows).open(any.symbols);
      int partitions = 1 + any.random.nextInt(20);
      for (int partition : IntStream.range(0, partitions).toArray()) {
        HashRange range = HashRange.ofPartition(partition, partitions);
        List<List<Long>> expected =
            rows.stream()
                .filter(row -> Hashing.partition(any.hashOf(row), partitions) == partition)
                .toList();
        assertEquals(expected, any.read(run.cursor(range)), "seed " + seed);
      }
    }
  }
}
