package org.accrete.core.columns;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RunLengthCodecTest {
  private final SymbolDictionary symbols = new SymbolDictionary();

  /** Returns the column's size in bytes. */
  private int roundTrip(Type type, long[] values) {
    ByteSink out = new ByteSink();
    RunLengthCodec.write(out, type, values.clone(), values.length, symbols);
    ByteBuffer in = ColumnCodec.reader(out.take());
    long[] read = new long[values.length];
    RunLengthCodec.read(in, type, read, read.length, symbols);
    assertArrayEquals(values, read);
    assertFalse(in.hasRemaining());
    return in.position();
  }

  @Test
  void runsOfAnyLengthComeBack() {
    Random random = new Random(1);
    for (int trial = 0; trial < 2000; trial++) {
      Type type = trial % 3 == 0 ? Type.SYMBOL : Type.NUMBER;
      long[] values = new long[random.nextInt(100)];
      int meanRun = 1 + random.nextInt(40);
      for (int row = 0; row < values.length; row++) {
        long fresh = random.nextLong() >> random.nextInt(64);
        values[row] =
            row > 0 && random.nextInt(meanRun) > 0
                ? values[row - 1]
                : type == Type.SYMBOL ? symbols.intern("s" + fresh) : fresh;
      }
      roundTrip(type, values);
    }
  }

  @Test
  void onlyColumnsWithRunsChangeInSize() {
    long[] inRuns = LongStream.range(0, 1000).map(row -> Hashing.extend(1, row / 10)).toArray();
    assertTrue(roundTrip(Type.NUMBER, inRuns) < 1000);
    assertEquals(8010, roundTrip(Type.NUMBER, new Random(1).longs(1000).toArray()));
    assertEquals(10, roundTrip(Type.NUMBER, new long[1000]));
  }
}
