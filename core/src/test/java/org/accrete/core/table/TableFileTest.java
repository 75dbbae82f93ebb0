package org.accrete.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Rows;
import org.junit.jupiter.api.Test;

class TableFileTest {
  private final Memory memory = new NativeMemory();
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void loadedRowsReadBackInOrderThroughAnotherDictionary() {
    for (int seed = 0; seed < 200; seed++) {
      RowBlock block = randomBlock(new Random(seed));
      RowBlock received = RowBlock.decode(block.encode(), new SymbolDictionary());
      try (TableImage image = TableWriter.segment(received, memory)) {
        TableFile file = TableFile.open(image.bytes(), symbols);
        assertEquals(rowsOf(block), rowsOf(file.read(0, file.rows())), "seed " + seed);
        assertEquals(Digest.of(block), image.statistics().digest());
      }
    }
  }

  @Test
  void damageThatACheckOverlooksIsInAnUnreadColumn() {
    int overlooked = 0;
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      RowBlock block = randomBlock(random);
      if (block.types().isEmpty()) {
        continue;
      }
      int spared = random.nextInt(block.types().size());
      Unread unread = new Unread(Set.of(spared));
      try (TableImage image = TableWriter.segment(block, memory)) {
        MemorySegment bytes = image.bytes();
        int name = image.part(0, 0, 0).checksum();
        assertEquals(name, Checksums.of(bytes, unread), "seed " + seed);
        List<Stripe> stripes = Stripe.listedIn(bytes);
        for (int flip = 0; flip < 200; flip++) {
          // Half of the flips are aimed at the list of stripes.
          long at = bytes.byteSize() - 1 - random.nextLong(flip % 2 == 0 ? 100 : bytes.byteSize());
          byte sound = bytes.get(JAVA_BYTE, at);
          bytes.set(JAVA_BYTE, at, (byte) (sound ^ 1 << random.nextInt(8)));
          boolean inSpared = stripes.get(spared).start() <= at && at < stripes.get(spared).end();
          assertEquals(inSpared, Checksums.of(bytes, unread) == name, "seed " + seed);
          overlooked += inSpared ? 1 : 0;
          bytes.set(JAVA_BYTE, at, sound);
        }
      }
    }
    assertTrue(overlooked > 0);
  }

  @Test
  void anUncheckedColumnCannotBeRead() {
    RowBlock row = new RowBlock(List.of(Type.NUMBER), new long[][] {{7}}, 1, symbols);
    try (TableImage image = TableWriter.segment(row, memory)) {
      TableFile file = TableFile.open(image.bytes(), new Unread(Set.of(0)), symbols);
      assertThrows(IndexOutOfBoundsException.class, () -> file.read(0, 1));
    }
  }

  @Test
  void everyKeyFindsExactlyItsDistinctRows() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      RowBlock block = randomBlock(random);
      List<Integer> columns =
          new ArrayList<>(IntStream.range(0, block.types().size()).boxed().toList());
      Collections.shuffle(columns, random);
      List<Integer> key = columns.subList(0, random.nextInt(columns.size() + 1));
      TableFile file = index(block, key, random.nextInt(3) == 0 ? 0 : 1 << random.nextInt(4, 16));

      Map<List<Long>, Set<List<Long>>> expected =
          rowsOf(block).stream()
              .collect(
                  Collectors.groupingBy(
                      row -> key.stream().map(row::get).toList(), Collectors.toSet()));
      assertEquals(expected.size(), file.groups(), "seed " + seed);
      assertEquals(new HashSet<>(rowsOf(block)).size(), file.rows(), "seed " + seed);
      for (Set<List<Long>> rows : expected.values()) {
        int group = find(file, key, rows.iterator().next());
        int start = file.start(group);
        assertEquals(rows, new HashSet<>(rowsOf(file.read(start, file.start(group + 1) - start))));
      }
      if (!key.isEmpty()) {
        assertEquals(TableFile.ABSENT, find(file, key, Collections.nCopies(4, -77_777L)));
      }
    }
  }

  @Test
  void statisticsOfPartsAddUp() {
    Statistics total = Statistics.EMPTY;
    for (int part = 0; part < 10; part++) {
      int offset = part * 10_000;
      long[] ids = IntStream.range(0, 20_000).mapToLong(i -> offset + i).toArray();
      long[] skewed = Arrays.stream(ids).map(id -> id % 4 == 0 ? 7 : id).toArray();
      RowBlock block =
          new RowBlock(
              List.of(Type.NUMBER, Type.NUMBER), new long[][] {ids, skewed}, 20_000, symbols);
      total = total.plus(TableWriter.segment(block, memory).statistics());
    }
    assertEquals(200_000, total.rows());
    assertEquals(110_000, (double) total.distinct(0), 20_000);
    long hits = total.sample().stream().filter(row -> row.values()[1] == 7).count();
    assertTrue(Math.abs(hits * 4.0 / total.sample().size() - 1) < 0.15, hits + " hits");
  }

  /** Groups plain rows if {@code runRows} is 0, and otherwise sorted runs. */
  private TableFile index(RowBlock block, List<Integer> key, int runRows) {
    try (Rows rows = new Rows(memory, block.types().size());
        SortedRunBuffer buffer = new SortedRunBuffer(block.types(), key, runRows, memory);
        TableWriter writer = new TableWriter(block.types(), key, block.rows(), symbols, memory)) {
      rows.append(block.columns(), block.rows());
      if (runRows > 0) {
        rows.forEachBlock(0, buffer::append);
      }
      RowGrouper.of(runRows > 0 ? buffer : rows, block.types(), key, false, memory, writer);
      return TableFile.open(writer.finish().bytes(), symbols);
    }
  }

  private static int find(TableFile file, List<Integer> key, List<Long> row) {
    long[][] values = row.stream().map(value -> new long[] {value}).toArray(long[][]::new);
    long[] hashes = new long[1];
    new KeyColumns(file.types(), key).hashAll(values, 1, hashes);
    int[] groups = new int[1];
    file.find(key.stream().map(c -> values[c]).toArray(long[][]::new), hashes, 1, groups);
    return groups[0];
  }

  private RowBlock randomBlock(Random random) {
    int rows = random.nextInt(20) == 0 ? 70_000 : random.nextInt(1 << random.nextInt(9));
    List<Type> types =
        random.ints(random.nextInt(5), 0, 4).mapToObj(i -> Type.values()[i]).toList();
    long[][] columns = new long[types.size()][];
    for (int column = 0; column < columns.length; column++) {
      int shift = random.nextInt(64);
      columns[column] = random.longs(rows).map(bits -> bits >> shift).toArray();
      if (types.get(column) == Type.SYMBOL) {
        columns[column] =
            Arrays.stream(columns[column]).map(v -> symbols.intern("é" + v)).toArray();
      }
    }
    return new RowBlock(types, columns, rows, symbols);
  }

  private static List<List<Long>> rowsOf(RowBlock block) {
    return IntStream.range(0, block.rows())
        .mapToObj(row -> Arrays.stream(block.columns()).map(column -> column[row]).toList())
        .toList();
  }
}
