package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.NativeMemory;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER, Type.NUMBER);
  private static final int ROWS = 200_000;
  private static final int PAGE_BYTES = 4096;

  private final RunContext context = new RunContext(new NativeMemory(), new SymbolDictionary());

  /** Its pages are zeros until they are asked for, so a read of any other fails its check. */
  private final class UncachedFile {
    final BitSet pages = new BitSet();
    final TableFile file;

    UncachedFile(TableImage image, long memoryBytes) {
      MemorySegment disk = image.bytes();
      MemorySegment cache = context.memory().allocate(disk.byteSize()).unverified();
      RecordingPager pager =
          new RecordingPager(
              true,
              memoryBytes,
              asked -> {
                long start = (asked.address() - cache.address()) / PAGE_BYTES * PAGE_BYTES;
                long end = asked.address() - cache.address() + asked.byteSize();
                for (long at = start; at < end; at += PAGE_BYTES) {
                  MemorySegment.copy(
                      disk, at, cache, at, Math.min(PAGE_BYTES, disk.byteSize() - at));
                  pages.set((int) (at / PAGE_BYTES));
                }
              });
      file = TableFile.open(image.part(0, 0, 0), cache, context.symbols(), pager);
    }

    long askedBytes() {
      return (long) pages.cardinality() * PAGE_BYTES;
    }
  }

  @Test
  void aMergeAsksForAllThatItReadsAndKeepsWithinItsShareOfMemory() {
    long memoryBytes = 16 << 20;
    RunSchema schema = new RunSchema(TYPES, List.of(0));
    List<UncachedFile> runs =
        IntStream.range(0, 8)
            .mapToObj(seed -> TableImage.sorted(rows(seed), schema, RowMerge.SET, context))
            .map(image -> new UncachedFile(image, memoryBytes))
            .toList();
    long allBytes = runs.stream().mapToLong(run -> run.file.bytes()).sum();
    RowCursor merged =
        RunMerger.merge(runs.stream().map(run -> run.file).toList(), RowMerge.ALL, context);
    long[] read = {0};
    merged.drainTo((_, count) -> {
      read[0] += count;
      long asked = runs.stream().mapToLong(UncachedFile::askedBytes).sum();
      long ahead = asked - allBytes * read[0] / (8L * ROWS);
      assertTrue(ahead < memoryBytes / 8, ahead + " bytes ahead");
    });
    assertEquals(8L * ROWS, read[0]);
  }

  @Test
  void aRangeThatIsExpectedCostsOnlyItsOwnPages() {
    UncachedFile run = new UncachedFile(TableImage.unordered(rows(1), TYPES, context), 1L << 30);
    run.file.expectRows(65_000, 3000);
    for (int row = 65_000; row < 68_000; row += 1000) {
      assertEquals(1000, run.file.read(row, 1000).rows());
    }
    assertTrue(run.askedBytes() < run.file.bytes() / 25, run.askedBytes() + " bytes");
  }

  /** Keys repeat, and so do the last column's values. */
  private RowCursor rows(int seed) {
    Random random = new Random(seed);
    long[][] columns = {
      random.longs(ROWS, 0, ROWS / 2).toArray(),
      random.longs(ROWS).toArray(),
      random.longs(ROWS, 0, 50).map(draw -> draw / 49).toArray()
    };
    return RowCursor.of(new RowBlock(TYPES, columns, ROWS, context.symbols()));
  }
}
