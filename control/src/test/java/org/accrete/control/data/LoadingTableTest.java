package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.control.state.LoadedBlock;
import org.accrete.core.table.Part;
import org.accrete.core.table.Statistics;
import org.junit.jupiter.api.Test;

class LoadingTableTest {
  private static final int BLOCKS = 400;
  private static final int SAMPLED = 1024;

  private final Random random = new Random(6);

  /** In a large cluster all blocks are under way at once, so none was trimmed by its sender. */
  @Test
  void aFewSampledRowsAreEnoughForTheNextLeader() {
    LoadingTable loadingTable = new LoadingTable(0, 1, List.of());
    List<LoadedBlock> committed =
        IntStream.range(0, BLOCKS).mapToObj(this::block).map(loadingTable::add).toList();

    int logged = committed.stream().mapToInt(block -> block.statistics().sample().size()).sum();
    assertTrue(logged < BLOCKS * SAMPLED / 10, logged + " sampled rows went into the log");
    assertEquals(
        loadingTable.statistics().sample(),
        new LoadingTable(0, 1, committed).statistics().sample());
  }

  private LoadedBlock block(int number) {
    List<Statistics.Sampled> sample =
        random
            .longs(SAMPLED, 0, Long.MAX_VALUE)
            .mapToObj(ticket -> new Statistics.Sampled(ticket, new long[0]))
            .toList();
    return new LoadedBlock(
        new Part(0, 0, number, SAMPLED, 1, 0),
        new Statistics(SAMPLED, 0, List.of(), sample),
        List.of());
  }
}
