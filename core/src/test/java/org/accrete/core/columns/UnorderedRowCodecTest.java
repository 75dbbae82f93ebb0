package org.accrete.core.columns;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnorderedRowCodecTest {
  private static final int MOST_ROWS = 4096;
  private static final long SNAPSHOT = 1_000_000_000_000L;

  private final Random random = new Random(1);
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void anyRowsComeBack() {
    for (int trial = 0; trial < 3_000; trial++) {
      int rows = 1 + random.nextInt(1 << random.nextInt(10));
      long[][] columns = new long[random.nextInt(5)][rows];
      for (long[] column : columns) {
        int[] bits = random.ints(1 + random.nextInt(5), 0, Long.SIZE + 1).toArray();
        long base = random.nextLong();
        int follows = random.nextInt(2);
        Arrays.setAll(
            column,
            row -> base + follows * columns[0][row] + ofBits(bits[random.nextInt(bits.length)]));
      }
      var _ = bytesOfRoundTrip(columns, rows, random.nextInt(columns.length + 1));
    }
  }

  @Test
  void anIdBesideTheLeadTakesFewBits() {
    long[][] columns = new long[4][MOST_ROWS];
    for (int row = 0; row < MOST_ROWS; row++) {
      columns[1][row] = random.nextInt(100);
      columns[0][row] = columns[1][row] * SNAPSHOT + ofBits(24);
      columns[2][row] = columns[0][row] - (row % 10 == 0 ? 0 : SNAPSHOT) + ofBits(4);
      columns[3][row] = row % 100 == 0 ? ofBits(20) : 1;
    }
    int bytes = bytesOfRoundTrip(columns, MOST_ROWS, 1);
    assertTrue(bytes < 5.5 * MOST_ROWS, bytes + " bytes");
  }

  private long ofBits(int bits) {
    return bits == 0 ? 0 : random.nextLong() >>> (Long.SIZE - bits);
  }

  private int bytesOfRoundTrip(long[][] columns, int rows, int keyColumns) {
    UnorderedRowCodec codec =
        new UnorderedRowCodec(
            Collections.nCopies(columns.length, Type.NUMBER),
            IntStream.range(0, keyColumns).boxed().toList(),
            MOST_ROWS);
    ByteSink out = new ByteSink();
    codec.write(out, columns, rows, symbols);
    int bytes = out.size();
    ByteBuffer in = ColumnCodec.reader(out.putLong(0).take());
    long[][] read = new long[columns.length][rows];
    codec.read(in, read, rows, symbols);
    assertEquals(bytes, in.position());
    assertEquals(sorted(columns, rows), sorted(read, rows));
    return bytes;
  }

  private static List<String> sorted(long[][] columns, int rows) {
    return IntStream.range(0, rows)
        .mapToObj(row -> Arrays.stream(columns).map(column -> column[row]).toList().toString())
        .sorted()
        .toList();
  }
}
