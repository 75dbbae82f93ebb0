package org.accrete.runtime.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchCoalescerTest {
  @Test
  void joinsSmallBatchesOfOnePartitionAndChannelUpToAVector() {
    List<String> merged = new ArrayList<>();
    BatchCoalescer coalescer =
        new BatchCoalescer(
            8,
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

  /** Its generation stands for its first value. */
  private static Batch batch(int partition, int channel, int firstValue, int rows) {
    return new Batch(partition, channel, firstValue, rows, ByteBuffer.allocate(0), 0, 0, 0);
  }
}
