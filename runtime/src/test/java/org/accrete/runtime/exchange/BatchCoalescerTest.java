package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.Type;
import org.accrete.core.table.KeyColumns;
import org.junit.jupiter.api.Test;

class BatchCoalescerTest {
  @Test
  void joinsSmallBatchesOfOnePartitionAndChannelUpToAVector() {
    List<String> merged = new ArrayList<>();
    BatchCoalescer coalescer =
        new BatchCoalescer(
            8,
            Map.of(),
            batch ->
                new long[][] {
                  LongStream.range(0, 8).map(row -> batch.generation() + row).toArray()
                },
            (like, columns, count) ->
                merged.add(
                    like.partition()
                        + "."
                        + like.channel()
                        + " "
                        + Arrays.toString(Arrays.copyOf(columns[0], count))));

    coalescer.add(batch(1, 1, 70, 1));
    for (int first = 10; first <= 50; first += 10) {
      coalescer.add(batch(1, 0, first, 2));
    }
    coalescer.add(batch(0, 0, 60, 1));
    coalescer.add(batch(1, 0, 80, 3));
    coalescer.flush();
    coalescer.flush();

    assertEquals(
        List.of(
            "1.0 [80, 81, 82]",
            "0.0 [60]",
            "1.0 [10, 11, 20, 21, 30, 31, 40, 41]",
            "1.0 [50, 51]",
            "1.1 [70]"),
        merged);
  }

  @Test
  void ordersSeveralVectorsByHash() {
    List<Long> merged = new ArrayList<>();
    BatchCoalescer coalescer =
        new BatchCoalescer(
            64,
            Map.of(0, KeyColumns.leading(List.of(Type.NUMBER), 1)),
            batch -> {
              long[] keys = LongStream.range(0, 64).map(row -> batch.generation() + row).toArray();
              return new long[][] {keys, Arrays.stream(keys).map(key -> -key).toArray()};
            },
            (_, columns, count) -> {
              for (int row = 0; row < count; row++) {
                assertEquals(-columns[0][row], columns[1][row]);
                merged.add(columns[0][row]);
              }
            });
    for (int first = 0; first < 500; first += 50) {
      coalescer.add(batch(0, 0, first, 50));
    }
    coalescer.flush();

    assertEquals(LongStream.range(0, 500).boxed().toList(), merged.stream().sorted().toList());
    int furthest = 0;
    for (long key : merged) {
      int bin = Hashing.partition(Hashing.ofOne(key), 64);
      assertTrue(bin >= furthest - 1);
      furthest = Math.max(furthest, bin);
    }
  }

  /** Its generation stands for its first value. */
  private static Batch batch(int partition, int channel, int firstValue, int rows) {
    return new Batch(partition, channel, firstValue, rows, ByteBuffer.allocate(0), 0, 0, 0);
  }
}
