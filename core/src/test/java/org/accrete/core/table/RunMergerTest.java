package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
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

  /** Each run has a few snapshots of most keys. They may be apart, touch or overlap. */
  @Test
  void runsOfAppendedSnapshotsMergeInOrder() {
    RunSchema schema = new RunSchema(List.of(Type.NUMBER, Type.NUMBER), List.of(0));
    for (int seed = 0; seed < 60; seed++) {
      RandomRows any = new RandomRows(seed);
      List<TableFile> runs = new ArrayList<>();
      try (RunSorter all = new RunSorter(schema, any.context)) {
        for (int run = 0; run < 5; run++) {
          long first = run * (7L - seed % 3);
          long[] cells =
              LongStream.range(0, 7 * 500).filter(_ -> any.random.nextInt(5) > 0).toArray();
          long[][] columns = {
            LongStream.of(cells).map(cell -> cell / 7).toArray(),
            LongStream.of(cells).map(cell -> first + cell % 7).toArray()
          };
          RowBlock block = new RowBlock(schema.types(), columns, cells.length, any.symbols);
          RowCursor.of(block).drainTo(all);
          runs.add(
              TableImage.sorted(RowCursor.of(block), schema, RowMerge.SET, any.context)
                  .open(any.symbols));
        }
        Collections.shuffle(runs, any.random);
        assertEquals(
            any.read(all.sorted(RowMerge.SET)),
            any.read(RunMerger.merge(runs, RowMerge.SET, any.context)),
            "seed " + seed);
      }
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
