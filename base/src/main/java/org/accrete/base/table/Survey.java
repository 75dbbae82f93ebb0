package org.accrete.base.table;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.accrete.base.columns.Digest;
import org.accrete.base.columns.Hashing;
import org.accrete.base.columns.RowBlock;
import org.accrete.base.columns.Symbols;
import org.accrete.base.columns.Type;
import org.accrete.base.memory.Rows;

/** Takes the {@link Statistics} of one part's rows. */
public final class Survey {
  private static final int BLOCK_ROWS = 1024;

  /**
   * A part samples at a fixed rate, so that parts of any size merge fairly, up to about this many.
   */
  private static final int PART_SAMPLE_ROWS = 1024;

  private static final int SAMPLE_ONE_IN = 16;

  private Survey() {}

  public static Statistics of(Rows rows, List<Type> types, Symbols symbols) {
    List<byte[]> sketches =
        Stream.generate(() -> new byte[1 << Statistics.SKETCH_BITS]).limit(types.size()).toList();
    List<Statistics.Sampled> sample = new ArrayList<>();
    // A lone row is always sampled, which lets the planner read a table of one row.
    int oneIn = rows.size() == 1 ? 1 : Math.max(SAMPLE_ONE_IN, rows.size() / PART_SAMPLE_ROWS);
    long winning = Long.MAX_VALUE / oneIn;
    long digest = 0;
    long[] hashes = new long[Math.min(BLOCK_ROWS, rows.size())];
    long[][] block = new long[types.size()][hashes.length];
    for (int first = 0; first < rows.size(); first += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rows.size() - first);
      for (int column = 0; column < block.length; column++) {
        rows.read(column, first, count, block[column]);
        // Not the routing hash, whose high bits are nearly constant within a partition.
        Arrays.fill(hashes, ~Hashing.SEED);
        Hashing.extendAll(hashes, block[column], types.get(column).portableBits(), count);
        sketch(hashes, count, sketches.get(column));
      }
      digest += Digest.of(new RowBlock(types, block, count, symbols));
      for (int i = 0; i < count; i++) {
        long ticket = Hashing.extend(digest, i) >>> 1;
        if (ticket < winning) {
          sample.add(new Statistics.Sampled(ticket, portableRow(block, i, types)));
        }
      }
    }
    return new Statistics(rows.size(), digest, sketches, sample);
  }

  private static void sketch(long[] hashes, int count, byte[] registers) {
    for (int i = 0; i < count; i++) {
      int register = (int) hashes[i] & (registers.length - 1);
      int rank = Long.numberOfLeadingZeros(hashes[i]) + 1;
      if (rank > registers[register]) {
        registers[register] = (byte) rank;
      }
    }
  }

  private static long[] portableRow(long[][] block, int row, List<Type> types) {
    long[] values = new long[block.length];
    for (int column = 0; column < values.length; column++) {
      values[column] = block[column][row] & types.get(column).portableBits();
    }
    return values;
  }
}
