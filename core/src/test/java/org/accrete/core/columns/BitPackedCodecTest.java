package org.accrete.core.columns;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class BitPackedCodecTest {
  private static final int HEADER_BYTES = 10;

  private final Random random = new Random(1);
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void columnsOfEveryWidthAndLengthComeBack() {
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      for (int rows : new int[] {0, 1, 2, 7, 8, 9, 33, 1024}) {
        for (long base : new long[] {0, -3, Long.MAX_VALUE - 5, random.nextLong()}) {
          long mask = bits == Long.SIZE ? -1 : (1L << bits) - 1;
          long[] values = random.longs(rows).map(each -> base + (each & mask)).toArray();
          var _ = bytesOf(values, false);
          var _ = bytesOf(values, true);
        }
      }
    }
  }

  @Test
  void anOfferAmongTwelveHundredPartitionsTakesEightyTwoBits() {
    long[] keys =
        random
            .longs()
            .filter(key -> Hashing.partition(Hashing.ofOne(key), 1200) == 600)
            .limit(64)
            .toArray();
    long[] cells = random.longs(64, Integer.MIN_VALUE, Integer.MIN_VALUE + 200_000_000).toArray();
    assertEquals(HEADER_BYTES + 54 * 8, bytesOf(keys, true));
    assertEquals(HEADER_BYTES + 28 * 8, bytesOf(cells, false));
  }

  @Test
  void narrowKeysAreNotHashed() {
    assertEquals(HEADER_BYTES + 20 * 8, bytesOf(random.longs(64, 0, 1 << 20).toArray(), true));
  }

  /** Reads them back both from the middle of a frame and from its very end. */
  private int bytesOf(long[] values, boolean areKeys) {
    ByteSink out = new ByteSink();
    RunLengthCodec.writeTightly(out, Type.NUMBER, values.clone(), values.length, symbols, areKeys);
    RunLengthCodec.writeTightly(out, Type.NUMBER, values.clone(), values.length, symbols, areKeys);
    ByteBuffer in = ColumnCodec.reader(out.take());
    long[] read = new long[values.length];
    for (int turn = 0; turn < 2; turn++) {
      Arrays.fill(read, 42);
      RunLengthCodec.read(in, Type.NUMBER, read, read.length, symbols);
      assertArrayEquals(values, read);
    }
    assertFalse(in.hasRemaining());
    return in.position() / 2;
  }
}
