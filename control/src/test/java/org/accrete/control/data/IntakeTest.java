package org.accrete.control.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.base.table.Part;
import org.accrete.base.table.Statistics;
import org.accrete.control.state.Block;
import org.junit.jupiter.api.Test;

class IntakeTest {
  private static final int BLOCKS = 400;
  private static final int SAMPLED = 1024;

  private final Random random = new Random(6);

  /** In a large cluster all blocks are under way at once, so none was trimmed by its sender. */
  @Test
  void aFewSampledRowsAreEnoughForTheNextLeader() {
    Intake intake = new Intake(0, 1, List.of());
    List<Block> committed =
        IntStream.range(0, BLOCKS).mapToObj(this::block).map(intake::add).toList();

    int logged = committed.stream().mapToInt(block -> block.statistics().sample().size()).sum();
    assertTrue(logged < BLOCKS * SAMPLED / 10, logged + " sampled rows went into the log");
    assertEquals(intake.statistics().sample(), new Intake(0, 1, committed).statistics().sample());
  }

  private Block block(int number) {
    List<Statistics.Sampled> sample =
        random
            .longs(SAMPLED, 0, Long.MAX_VALUE)
            .mapToObj(ticket -> new Statistics.Sampled(ticket, new long[0]))
            .toList();
    return new Block(
        new Part(0, 0, number, SAMPLED, 1, 0), new Statistics(SAMPLED, 0, List.of(), sample));
  }
}
