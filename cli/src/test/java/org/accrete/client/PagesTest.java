package org.accrete.client;

import static org.accrete.client.FakeNodes.healthy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.accrete.base.columns.Digest;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.cluster.api.Output;
import org.accrete.cluster.api.Reply;
import org.accrete.cluster.api.Schema;
import org.accrete.cluster.api.Snapshot;
import org.junit.jupiter.api.Test;

class PagesTest {
  private static final int ROWS = 3 * Output.PAGE_ROWS + 5;

  @Test
  void deliversEveryRowOnceThoughANodeIsDead() {
    assertEquals(
        (long) ROWS * (ROWS - 1) / 2,
        sum(new FakeNodes().with("dead", FakeNodes.DEAD).with("good", serving(0))));
  }

  @Test
  void refusesRowsThatAreNotTheAnnouncedOnes() {
    assertThrows(ClusterError.class, () -> sum(new FakeNodes().with("wrong", serving(1))));
  }

  private static long sum(FakeNodes nodes) {
    String digest = Digest.format(Digest.of(numbers(0, ROWS)));
    Output output =
        new Output(ROWS, digest, List.of(new Schema.Column("n", Type.NUMBER)), List.of());
    AtomicLong sum = new AtomicLong();
    nodes
        .client(Client.USUAL_PATIENCE)
        .rows("1", new Snapshot(false, 1, Map.of("numbers", output)), "numbers")
        .read(block -> sum.addAndGet(LongStream.of(block.columns()[0]).sum()), Meter.NONE);
    return sum.get();
  }

  private static FakeNodes.Behaviour serving(long offset) {
    return healthy(request -> {
      long from = Long.parseLong(request.target().replaceAll(".*from=([0-9]+).*", "$1"));
      RowBlock page = numbers(from + offset, Math.min(ROWS, from + Output.PAGE_ROWS) + offset);
      return new Reply(200, "application/octet-stream", page.encode());
    });
  }

  private static RowBlock numbers(long from, long to) {
    long[] values = LongStream.range(from, to).toArray();
    return new RowBlock(List.of(Type.NUMBER), new long[][] {values}, values.length, new Symbols());
  }
}
