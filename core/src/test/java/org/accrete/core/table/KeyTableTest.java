package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

class KeyTableTest {
  private static final int KEYS = 21_000;
  private static final long TABLE_BYTES = KEYS / 7 * 64;

  private final Random random = new Random(1);
  private final LendingPager pager = new LendingPager();

  @Test
  void keysAreFoundInAnyRangeOfHashes() {
    for (int bits : List.of(20, 40, 56, 58, 59, 62)) {
      long span = 1L << bits;
      for (long first : List.of(0L, -span, Long.MAX_VALUE - span / 2, 1L << 60)) {
        LongStream hubs = random.longs(20);
        expectFound(
            LongStream.concat(random.longs(KEYS, 0, span).map(at -> first + at), hubs), bits <= 58);
      }
    }
  }

  @Test
  void hashesThatCrowdABucketOrShareTheirLowBitsAreFound() {
    LongStream.Builder hashes = LongStream.builder();
    random.longs(KEYS, 0, 1L << 56).forEach(hashes);
    for (long i = 0; i < 200; i++) {
      hashes.add((1L << 55) + i).add((1L << 54) + (i << 16)).add((i & ~1) << 48);
    }
    expectFound(hashes.build(), true);
  }

  @Test
  void aFewProbesMakeNoTableUnlessAllKeysAreExpected() {
    long[] hashes = random.longs(KEYS, 0, 1L << 56).toArray();
    TableFile file = runOf(hashes);
    find(file, Arrays.copyOf(hashes, 100));
    assertEquals(0, pager.loans.bytes());
    file.expectAllKeys();
    find(file, Arrays.copyOf(hashes, 100));
    assertEquals(TABLE_BYTES + 64, pager.loans.bytes());
    find(file, hashes);
    assertEquals(TABLE_BYTES + 64, pager.loans.bytes(), "nothing else is unpacked");
  }

  /** Seeks the hashes and some that differ in a bit, before and after the memory is recalled. */
  private void expectFound(LongStream hashes, boolean lieClosely) {
    long[] sorted = hashes.map(hash -> hash ^ Long.MIN_VALUE).distinct().sorted().toArray();
    long[] present = Arrays.stream(sorted).map(hash -> hash ^ Long.MIN_VALUE).toArray();
    long[] sought =
        Arrays.stream(present)
            .flatMap(hash ->
                LongStream.of(
                    hash,
                    hash ^ (1L << random.nextInt(64)),
                    hash & (-1L << 16),
                    hash & (-1L << 48)))
            .toArray();
    int[] expected =
        Arrays.stream(sought)
            .mapToInt(hash -> Arrays.binarySearch(sorted, hash ^ Long.MIN_VALUE))
            .map(group -> Math.max(TableFile.ABSENT, group))
            .toArray();
    TableFile file = runOf(present);
    for (int round = 0; round < 2; round++) {
      file.expectAllKeys();
      find(file, Arrays.copyOf(sought, 1));
      assertEquals(lieClosely, pager.loans.recallOne(), "a table is begun, and recalled half made");
      file.expectAllKeys();
      assertArrayEquals(expected, find(file, sought));
      while (pager.loans.bytes() > 0) {
        assertTrue(pager.loans.recallOne());
      }
    }
  }

  private static int[] find(TableFile file, long[] hashes) {
    int[] groups = new int[hashes.length];
    file.find(new long[][] {keysOf(hashes)}, hashes, hashes.length, groups);
    return groups;
  }

  private TableFile runOf(long[] hashes) {
    SymbolDictionary symbols = new SymbolDictionary();
    List<Type> types = List.of(Type.NUMBER);
    RowBlock rows = new RowBlock(types, new long[][] {keysOf(hashes)}, hashes.length, symbols);
    RunContext context = new RunContext(new NativeMemory(), symbols);
    TableFile file =
        TableImage.sorted(
                RowCursor.of(rows), new RunSchema(types, List.of(0)), RowMerge.SET, context)
            .open(symbols);
    file.cacheIn(pager);
    return file;
  }

  private static long[] keysOf(long[] hashes) {
    return Arrays.stream(hashes).map(Hashing::invert).toArray();
  }
}
