package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

class ReadByPageTest {
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER);
  private static final int ROWS = 400_000;
  private static final int PROBES = 20;
  private static final int PAGE_BYTES = 4096;

  /** Every other page is wiped, so a read of one would fail its check. */
  @Test
  void aProbeAsksForAFewPagesAndReadsNoOther() {
    SymbolDictionary symbols = new SymbolDictionary();
    long[][] columns = {new Random(1).longs(ROWS).toArray(), new Random(2).longs(ROWS).toArray()};
    try (TableImage image =
        TableImage.sorted(
            RowCursor.of(new RowBlock(TYPES, columns, ROWS, symbols)),
            new RunSchema(TYPES, List.of(0)),
            RowMerge.SET,
            new RunContext(new NativeMemory(), symbols))) {
      MemorySegment bytes = image.bytes();
      Set<Long> asked = new HashSet<>();
      TableFile file =
          TableFile.open(
              image.part(0, 0, 0),
              bytes,
              symbols,
              new RecordingPager(stretch -> {
                long start = stretch.address() - bytes.address();
                LongStream.rangeClosed(
                        start / PAGE_BYTES, (start + stretch.byteSize() - 1) / PAGE_BYTES)
                    .forEach(asked::add);
              }));
      long[] expected = Arrays.copyOf(columns[1], PROBES);
      assertArrayEquals(expected, probe(file, columns[0]));
      assertEquals(Set.of(), asked);

      file.readByPage(true);
      assertArrayEquals(expected, probe(file, columns[0]));
      assertTrue(asked.size() <= 3 * PROBES, asked.size() + " pages");
      LongStream.range(0, bytes.byteSize() / PAGE_BYTES)
          .filter(page -> !asked.contains(page))
          .forEach(page -> bytes.asSlice(page * PAGE_BYTES, PAGE_BYTES).fill((byte) 0));
      assertArrayEquals(expected, probe(file, columns[0]));
    }
  }

  private static long[] probe(TableFile file, long[] keys) {
    long[] hashes = Arrays.stream(keys, 0, PROBES).map(Hashing::ofOne).toArray();
    int[] groups = new int[PROBES];
    long[] values = new long[PROBES];
    file.find(new long[][] {keys}, hashes, PROBES, groups);
    file.gather(1, groups, PROBES, values);
    return values;
  }
}
