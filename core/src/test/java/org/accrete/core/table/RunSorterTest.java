package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;

class RunSorterTest {
  @Test
  void rowsComeOutInTheDocumentedOrderAsOftenAsAsked() {
    for (int seed = 0; seed < 400; seed++) {
      RandomRows any = new RandomRows(seed);
      List<List<Long>> rows = new ArrayList<>();
      try (RunSorter sorter = new RunSorter(any.schema, any.context)) {
        for (int round = 0; round < 2; round++) {
          List<List<Long>> more = any.draw();
          rows.addAll(more);
          sorter.add(any.block(more).columns(), more.size());
          RowMerge merge = any.anyMerge();
          assertEquals(any.merged(rows, merge), any.read(sorter.sorted(merge)), "seed " + seed);
        }
        assertEquals(
            any.merged(rows, RowMerge.ALL),
            any.merged(any.read(RowCursor.of(sorter)), RowMerge.ALL));
        sorter.sorted(RowMerge.ALL).drainTo((_, _) -> {}, rows.size() / 2);
      }
      assertEquals(0, any.memory.bytes, "seed " + seed);
    }
  }

  @Test
  void aHubIsHeldAboutTwiceHoweverOftenItIsBinned() {
    RandomRows.CountingMemory memory = new RandomRows.CountingMemory();
    int rows = 1 << 20;
    Random random = new Random(1);
    long[] keys = random.longs(rows).map(bits -> bits % 100 == 0 ? bits : 7).toArray();
    long[] values =
        random
            .longs(rows)
            .map(bits -> bits >>> (bits % 100 == 0 ? random.nextInt(44) : 44))
            .toArray();
    RunSchema schema = new RunSchema(List.of(Type.NUMBER, Type.NUMBER), List.of(0));
    RunContext context = new RunContext(memory, new SymbolDictionary());
    try (RunSorter sorter = new RunSorter(schema, context);
        RunWriter writer = new RunWriter(schema, context, _ -> {})) {
      sorter.add(new long[][] {keys, values}, rows);
      writer.addFrom(sorter.sorted(RowMerge.ALL));
      assertEquals(rows, writer.finish().statistics().rows());
      assertTrue(memory.peak < 2.2 * sorter.bytes(), memory.peak + " bytes");
    }
  }
}
