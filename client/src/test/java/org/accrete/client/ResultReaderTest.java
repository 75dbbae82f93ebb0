package org.accrete.client;

import static org.accrete.client.FakeNodes.healthy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.accrete.client.api.HttpReply;
import org.accrete.client.api.OutputInfo;
import org.accrete.client.api.Schema;
import org.accrete.client.api.SnapshotInfo;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.junit.jupiter.api.Test;

class ResultReaderTest {
  private static final int ROWS = 3 * OutputInfo.PAGE_ROWS + 5;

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
    OutputInfo output =
        new OutputInfo(ROWS, digest, List.of(new Schema.Column("n", Type.NUMBER)), List.of());
    AtomicLong sum = new AtomicLong();
    nodes
        .client(Client.DEFAULT_TIMEOUT)
        .rows("1", new SnapshotInfo(false, 1, Map.of("numbers", output)), "numbers")
        .read(
            block -> sum.addAndGet(LongStream.of(block.columns()[0]).sum()), ProgressListener.NONE);
    return sum.get();
  }

  private static FakeNodes.Behaviour serving(long offset) {
    return healthy(request -> {
      long from = Long.parseLong(request.target().replaceAll(".*from=([0-9]+).*", "$1"));
      RowBlock page = numbers(from + offset, Math.min(ROWS, from + OutputInfo.PAGE_ROWS) + offset);
      return new HttpReply(200, "application/octet-stream", page.encode());
    });
  }

  private static RowBlock numbers(long from, long to) {
    long[] values = LongStream.range(from, to).toArray();
    return new RowBlock(
        List.of(Type.NUMBER), new long[][] {values}, values.length, new SymbolDictionary());
  }
}
