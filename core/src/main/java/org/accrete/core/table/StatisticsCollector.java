package org.accrete.core.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;

/** Takes the {@link Statistics} of one part's rows, a block at a time. */
final class StatisticsCollector {
  /**
   * A part samples at a fixed rate, so that parts of any size merge fairly, up to about this many.
   */
  private static final int PART_SAMPLE_ROWS = 1024;

  private static final int SAMPLE_ONE_IN = 16;

  private final List<byte[]> sketches;
  private final List<Statistics.Sampled> sample = new ArrayList<>();
  private long[] hashes = new long[0];
  private long[] places = new long[0];

  private long lowestTicket = Long.MAX_VALUE;

  private int rows;
  private long digest;

  StatisticsCollector(int arity) {
    sketches = Stream.generate(() -> new byte[1 << Statistics.SKETCH_BITS]).limit(arity).toList();
  }

  void add(RowBlock block) {
    if (hashes.length < block.rows()) {
      hashes = new long[block.rows()];
      places = LongStream.range(0, block.rows()).toArray();
    }
    for (int column = 0; column < sketches.size(); column++) {
      // Not the routing hash, whose high bits are nearly constant within a partition.
      Arrays.fill(hashes, ~Hashing.SEED);
      long portableBits = block.types().get(column).portableBits();
      Hashing.extendAll(hashes, block.columns()[column], portableBits, block.rows());
      sketch(block.rows(), sketches.get(column));
    }
    digest += Digest.of(block, hashes);
    Arrays.fill(hashes, digest);
    Hashing.extendAll(hashes, places, -1L, block.rows());
    rows += block.rows();
    drawSample(block);
  }

  /** The sample has a row if the part has, so that the planner can read one. */
  Statistics result(List<Statistics.ColumnBounds> bounds, int groups) {
    return new Statistics(rows, digest, sketches, sample, bounds, groups)
        .upTo(Math.max(winningTicket(), lowestTicket))
        .withSampleOf(Statistics.SAMPLE_BYTES);
  }

  /** It only falls as rows come. */
  private long winningTicket() {
    return Long.MAX_VALUE / Math.max(SAMPLE_ONE_IN, rows / PART_SAMPLE_ROWS);
  }

  private void sketch(int count, byte[] registers) {
    for (int i = 0; i < count; i++) {
      int register = (int) hashes[i] & (registers.length - 1);
      int rank = Long.numberOfLeadingZeros(hashes[i]) + 1;
      if (rank > registers[register]) {
        registers[register] = (byte) rank;
      }
    }
  }

  private void drawSample(RowBlock block) {
    long winning = winningTicket();
    int count = block.rows();
    for (int i = 0; (i = next(i, count, Math.max(winning, lowestTicket - 1))) < count; i++) {
      sample.add(sampled(block, i));
      lowestTicket = Math.min(lowestTicket, hashes[i] >>> 1);
    }
  }

  /** The next row whose hash, less its last bit, is at most this. */
  private int next(int from, int count, long most) {
    for (int i = from; i < count; i++) {
      if (hashes[i] >>> 1 <= most) {
        return i;
      }
    }
    return count;
  }

  private Statistics.Sampled sampled(RowBlock block, int row) {
    long[] values = new long[sketches.size()];
    for (int column = 0; column < values.length; column++) {
      values[column] = block.columns()[column][row] & block.types().get(column).portableBits();
    }
    return new Statistics.Sampled(hashes[row] >>> 1, values);
  }
}
