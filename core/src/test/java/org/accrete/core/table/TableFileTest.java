package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Pager;
import org.junit.jupiter.api.Test;

class TableFileTest {
  private static final int ROWS = 200_000;

  private final RandomRows.CountingMemory memory = new RandomRows.CountingMemory();
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void unorderedRowsReadBackInOrderFromAnyRow() {
    for (int seed = 0; seed < 300; seed++) {
      RandomRows any = new RandomRows(seed);
      List<List<Long>> rows = any.draw();
      RowBlock block = any.block(rows);
      RowBlock received = RowBlock.decode(block.encode(), symbols);
      TableImage image =
          TableImage.unordered(
              RowCursor.of(received),
              block.types(),
              new RunContext(memory, symbols, any.context.limits()));
      TableFile file = image.open(any.symbols);
      assertEquals(rows, any.read(file.cursor(HashRange.ALL)), "seed " + seed);
      assertEquals(Digest.of(block), image.statistics().digest());
      int[] positions =
          any.random.ints(Math.min(500, rows.size()), 0, Math.max(1, rows.size())).toArray();
      for (int column = 0; column < block.types().size() && !rows.isEmpty(); column++) {
        long[] all = block.columns()[column];
        long[] values = new long[positions.length];
        image.open(any.symbols).gather(column, positions, positions.length, values);
        assertArrayEquals(
            Arrays.stream(positions).mapToLong(row -> all[row]).toArray(), values, "seed " + seed);
        assertEquals(
            Statistics.ColumnBounds.of(block, column), image.statistics().bounds().get(column));
        assertTrue(
            file.bounds(column, positions[0], positions[0] + 1)
                .admit(block.types().get(column).sortable(values[0])));
      }
    }
  }

  @Test
  void theBytesDoNotDependOnHowTheRowsAreHandedOver() {
    for (int seed = 0; seed < 100; seed++) {
      RandomRows any = new RandomRows(seed);
      List<List<Long>> rows = any.merged(any.draw(), RowMerge.SET);
      try (RunWriter writer = new RunWriter(any.schema, any.context, _ -> {}).withoutStatistics()) {
        for (int first = 0, count; first < rows.size(); first += count) {
          count = Math.min(rows.size() - first, any.random.nextInt(1 << any.random.nextInt(12)));
          writer.add(any.block(rows.subList(first, first + count)).columns(), count);
        }
        assertEquals(any.run(rows).part(1, 2, 3), writer.finish().part(1, 2, 3), "seed " + seed);
      }
    }
  }

  /** Dense keys are merged with the run's, and sparse ones are looked up. */
  @Test
  void keysInTheRunsOwnOrderAreFoundAsTheyAreOneByOne() {
    Random random = new Random(1);
    TableFile file = index(LongStream.range(0, ROWS).filter(_ -> random.nextInt(4) > 0).toArray());
    long[] all =
        LongStream.range(0, ROWS)
            .map(key -> Hashing.ofOne(key) ^ Long.MIN_VALUE)
            .sorted()
            .toArray();
    for (int trial = 0; trial < 300; trial++) {
      int count = 1 + random.nextInt(1024);
      int steps = 2 + trial % 7;
      long[] hashes = new long[count];
      for (int i = 0,
              at = trial % 5 == 0 ? 0 : trial % 5 == 1 ? ROWS - count / 2 : random.nextInt(ROWS);
          i < count;
          i++, at += random.nextInt(steps)) {
        hashes[i] = all[Math.min(at, ROWS - 1)] ^ Long.MIN_VALUE;
      }
      long[] keys = Arrays.stream(hashes).map(Hashing::invert).toArray();
      int[] together = new int[count];
      file.find(new long[][] {keys}, hashes, count, together);
      int[] alone = new int[1];
      for (int i = 0; i < count; i++) {
        file.find(new long[][] {{keys[i]}}, new long[] {hashes[i]}, 1, alone);
        assertEquals(alone[0], together[i], "trial " + trial);
      }
    }
  }

  @Test
  void statisticsOfPartsAddUp() {
    Statistics total = Statistics.EMPTY;
    for (int part = 0; part < 10; part++) {
      long[] ids = LongStream.range(part * 10_000L, part * 10_000L + 20_000).toArray();
      long[] skewed = Arrays.stream(ids).map(id -> id % 4 == 0 ? 7 : id).toArray();
      total = total.plus(TableImage.unordered(numbers(ids, skewed), memory).statistics());
    }
    assertEquals(200_000, total.rows());
    assertEquals(110_000, (double) total.distinct(0), 20_000);
    long hits = total.sample().stream().filter(row -> row.values()[1] == 7).count();
    assertTrue(Math.abs(hits * 4.0 / total.sample().size() - 1) < 0.15, hits + " hits");
  }

  @Test
  void columnsThatRepeatOrCountUpAreSmall() {
    long[] haloes = LongStream.range(0, ROWS).map(row -> Hashing.ofOne(row / 20)).toArray();
    long[] snapshots = LongStream.range(0, ROWS).map(row -> row % 100).toArray();
    long bytes = TableImage.unordered(numbers(haloes, snapshots), memory).bytes().byteSize();
    assertTrue(bytes < ROWS, bytes + " bytes");
  }

  @Test
  void anIndexWithFewRowsToAKeyAddsLittleToThem() {
    long[] keys = new Random(1).longs(ROWS).toArray();
    System.arraycopy(keys, 0, keys, ROWS - ROWS / 20, ROWS / 20);
    long[] values = new Random(2).longs(ROWS).toArray();
    assertTrue(index(keys, values).bytes() < 17L * ROWS, index(keys, values).bytes() + " bytes");
    assertTrue(index(LongStream.range(0, ROWS).toArray(), values).bytes() < 12L * ROWS);
  }

  @Test
  void hubsFromOtherPartitionsLeaveTheBucketsEven() {
    long first = HashRange.ofPartition(700, 1000).first();
    long[] hashes =
        LongStream.concat(
                new Random(1).longs(10_000, 0, Long.MAX_VALUE / 500).map(offset -> first + offset),
                new Random(2).longs(20))
            .toArray();
    TableImage image = image(Arrays.stream(hashes).map(Hashing::invert).toArray());
    Part part = image.part(0, 0, 0);
    LineReader body =
        new LineReader(part, image.bytes(), Footer.of(part, image.bytes()), Pager.NONE);
    RunHeader header = RunHeader.read(body);
    KeyDirectory directory =
        new KeyDirectory(
            header.series(body)[1 + RunHeader.Extra.FENCES.ordinal()],
            header.groups(),
            header.blockBits());
    assertTrue(Arrays.stream(hashes).mapToInt(directory::bucketOf).distinct().count() > 3000);
  }

  @Test
  void aWideRunIsWrittenInBoundedMemory() {
    long[][] columns = new long[25][];
    Arrays.setAll(columns, column -> new Random(column).longs(1000).toArray());
    RunLimits limits = RunLimits.forVectorsOf(64);
    try (RunWriter writer =
        RunWriter.unordered(
            numbers(columns).types(), new RunContext(memory, symbols, limits), _ -> {})) {
      IntStream.range(0, 200).forEach(_ -> writer.add(columns, 1000));
      assertTrue(writer.finish().bytes() > 100 * memory.peak, memory.peak + " bytes");
    }
    assertEquals(0, memory.bytes);
  }

  @Test
  void aScanOfAWideRunAsksAheadForItsOwnColumnsAlone() {
    long[][] columns = new long[25][];
    Arrays.setAll(columns, column -> new Random(column).longs(ROWS).toArray());
    TableImage image = TableImage.unordered(numbers(columns), memory);
    AtomicLong asked = new AtomicLong();
    TableFile file =
        TableFile.open(
            image.part(0, 0, 0),
            image.bytes(),
            symbols,
            new RecordingPager(stretch -> asked.addAndGet(stretch.byteSize())));
    RunList.of(List.of(file)).cursor(List.of(0, 12, 24), HashRange.ALL).drainTo((_, _) -> {});
    assertEquals(3.0 / 25, (double) asked.get() / file.bytes(), 0.001);
  }

  @Test
  void thousandsOfConstantColumnsTakeLittleRoom() {
    long[][] columns = new long[5000][];
    Arrays.fill(columns, new long[2000]);
    long bytes = TableImage.unordered(numbers(columns), memory).bytes().byteSize();
    assertTrue(bytes < 100L * columns.length, bytes + " bytes");
  }

  private TableFile index(long[]... columns) {
    return image(columns).open(symbols);
  }

  private TableImage image(long[]... columns) {
    RowBlock block = numbers(columns);
    return TableImage.sorted(
        RowCursor.of(block),
        new RunSchema(block.types(), List.of(0)),
        RowMerge.SET,
        new RunContext(memory, symbols));
  }

  private RowBlock numbers(long[]... columns) {
    return new RowBlock(
        Collections.nCopies(columns.length, Type.NUMBER), columns, columns[0].length, symbols);
  }
}
