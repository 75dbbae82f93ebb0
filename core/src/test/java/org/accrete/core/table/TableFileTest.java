package org.accrete.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.accrete.core.table.BlockChecksums.FORMAT_VERSION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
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
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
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
        TableFile file = open(image);
        assertEquals(rowsOf(block), rowsOf(file.read(0, file.rows())), "seed " + seed);
        assertEquals(Digest.of(block), image.statistics().digest());
      }
    }
  }

  @Test
  void aFlippedBitIsRefusedOrChangesNothing() {
    int refused = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      RowBlock block = randomBlock(random);
      List<Integer> key = block.types().isEmpty() || seed % 3 == 0 ? List.of() : List.of(0);
      TableImage image = image(block, key, 0);
      assertEquals(Checksums.of(image.bytes()), image.part(0, 0, 0).checksum());
      List<Object> expected = readEveryWay(image, key, block);
      for (int flip = 0; flip < 40; flip++) {
        // Half of the flips are aimed at the checksums and the footer.
        long size = image.bytes().byteSize();
        long at = size - 1 - random.nextLong(flip % 2 == 0 ? 28 : size);
        int bit = random.nextInt(8);
        flip(image, at, bit);
        try {
          assertEquals(expected, readEveryWay(image, key, block), "seed " + seed);
        } catch (CorruptBlock _) {
          refused++;
        }
        flip(image, at, bit);
      }
    }
    assertTrue(refused > 2000, refused + " refused");
  }

  @Test
  void aLookupVerifiesItsOwnBlocksEveryTimeAndNoOthers() {
    TableImage image = image(numbers(0), List.of(0), 0);
    TableFile file = open(image);
    int group = find(file, List.of(0), List.of(777L, 0L));
    int blocksThatMatter = 0;
    for (long at = 100; at < image.bytes().byteSize(); at += 1 << BlockChecksums.BLOCK_BITS) {
      flip(image, at, 0);
      try {
        assertEquals(group, find(file, List.of(0), List.of(777L, 0L)));
      } catch (CorruptBlock _) {
        blocksThatMatter++;
      }
      flip(image, at, 0);
    }
    assertTrue(blocksThatMatter >= 1 && blocksThatMatter <= 4, blocksThatMatter + " blocks");
  }

  /** A checksum that multiplies words misses all of one word if the other cancels its mask. */
  @Test
  void noValueHidesDamageToItsNeighbour() {
    TableImage image = TableWriter.segment(numbers(0), memory);
    image.bytes().set(BlockChecksums.LONG, 0, Hashing.extend(Hashing.SEED, 0));
    int sound = BlockChecksums.of(FORMAT_VERSION, image.bytes().address(), 0, 0);
    flip(image, Long.BYTES, 0);
    assertNotEquals(sound, BlockChecksums.of(FORMAT_VERSION, image.bytes().address(), 0, 0));
  }

  @Test
  void norDoesItInAFileOfFormat4() {
    int bodyBytes = 10_000;
    int word = 5 << 10;
    MemoryBlock block = memory.allocate(BlockChecksums.fileBytes(bodyBytes));
    block.putLong(word, Hashing.extend(Hashing.SEED, 0));
    int checksum = BlockChecksums.write(block, bodyBytes, BlockChecksums.MULTIPLYING_VERSION);
    Part part = new Part(1, 0, 0, 1, block.size(), checksum);
    BlockVerifier verifier = new BlockVerifier(part, block.unverified());
    verifier.verify(0, bodyBytes);
    verifier.verifyBlock(BlockVerifier.blockOf(bodyBytes));

    block.putLong(word + Long.BYTES, 1);
    verifier.verify(0, 4096);
    assertThrows(CorruptBlock.class, () -> verifier.verify(0, bodyBytes));
    assertThrows(CorruptBlock.class, () -> verifier.verifyBlock(BlockVerifier.blockOf(word)));
    assertThrows(CorruptBlock.class, () -> new BlockVerifier(part, block.unverified()));
  }

  @Test
  void noOneOrTwoFlippedBitsKeepABlocksChecksum() {
    Random random = new Random(1);
    int bits = ((1 << BlockChecksums.BLOCK_BITS) + Long.BYTES) * Byte.SIZE;
    TableImage image = TableWriter.segment(numbers(0), memory);
    long address = image.bytes().address();
    for (int pattern : new int[] {0, -1, random.nextInt()}) {
      image.bytes().fill((byte) pattern);
      int sound = BlockChecksums.of(FORMAT_VERSION, address, 0, 0);
      for (int first = 0; first < bits; first++) {
        flip(image, first / Byte.SIZE, first % Byte.SIZE);
        assertNotEquals(sound, BlockChecksums.of(FORMAT_VERSION, address, 0, 0));
        for (int second = 0; second < first; second++) {
          flip(image, second / Byte.SIZE, second % Byte.SIZE);
          assertNotEquals(
              sound, BlockChecksums.of(FORMAT_VERSION, address, 0, 0), first + " and " + second);
          flip(image, second / Byte.SIZE, second % Byte.SIZE);
        }
        flip(image, first / Byte.SIZE, first % Byte.SIZE);
      }
    }
  }

  @Test
  void aCopyIsVerifiedWholeAndOutlivesDamageToTheFile() {
    TableImage image = image(numbers(0), List.of(0), 0);
    TableFile file = open(image);
    TableFile copy = file.copyTo(memory.allocate(file.bytes()).unverified());
    var rows = rowsOf(file.read(0, file.rows()));
    flip(image, file.bytes() / 2, 3);
    assertEquals(rows, rowsOf(copy.read(0, copy.rows())));
    assertThrows(CorruptBlock.class, () -> file.copyTo(memory.allocate(file.bytes()).unverified()));
  }

  @Test
  void aScanVerifiesEveryTimeItReads() {
    TableImage image = TableWriter.segment(numbers(0), memory);
    TableFile file = open(image);
    file.read(0, file.rows());
    flip(image, image.bytes().byteSize() / 2, 3);
    assertThrows(CorruptBlock.class, () -> file.read(0, file.rows()));
  }

  @Test
  void anotherFilesValidBlocksDoNotPass() {
    TableImage image = TableWriter.segment(numbers(0), memory);
    MemorySegment other = TableWriter.segment(numbers(1), memory).bytes();
    assertThrows(CorruptBlock.class, () -> TableFile.open(image.part(0, 0, 0), other, symbols));
    image.bytes().copyFrom(other.asSlice(0, other.byteSize() - BlockChecksums.FOOTER_BYTES));
    assertThrows(CorruptBlock.class, () -> open(image));
  }

  @Test
  void anotherFormatIsNamedAndNotTakenForDamage() {
    MemorySegment bytes = TableWriter.segment(numbers(0), memory).bytes();
    bytes.set(BlockChecksums.INT, bytes.byteSize() - 3 * Integer.BYTES, 99);
    Part part = new Part(1, 0, 0, 1, bytes.byteSize(), Checksums.of(bytes));
    assertTrue(
        assertThrows(IllegalStateException.class, () -> TableFile.open(part, bytes, symbols))
            .toString()
            .contains("format 99"));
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
  @Test
  void aLoadedColumnOfLongRunsIsSmallAndReadsBackFromAnyRow() {
    Random random = new Random(1);
    int rows = 50_000;
    long[][] columns = new long[2][rows];
    for (int row = 0; row < rows; row++) {
      boolean changes = row == 0 || random.nextInt(20) == 0;
      columns[0][row] = changes ? random.nextLong() : columns[0][row - 1];
      columns[1][row] = symbols.intern("snapshot " + row / 100);
    }
    RowBlock block = new RowBlock(List.of(Type.NUMBER, Type.SYMBOL), columns, rows, symbols);
    TableImage image = TableWriter.segment(block, memory);
    assertTrue(image.bytes().byteSize() < rows, image.bytes().byteSize() + " bytes");
    TableFile file = open(image);
    List<List<Long>> expected = rowsOf(block);
    for (int read = 0, from = 0; read < 500; read++) {
      from = from == rows || read % 50 == 0 ? random.nextInt(rows) : from;
      int count = Math.min(rows - from, random.nextInt(2000));
      assertEquals(expected.subList(from, from + count), rowsOf(file.read(from, count)));
      from += count;
    }
  }

  @Test
  void anIndexWithFewRowsToAKeyAddsLittleToThem() {
    int rows = 200_000;
    long[][] columns = {new Random(1).longs(rows).toArray(), new Random(2).longs(rows).toArray()};
    System.arraycopy(columns[0], 0, columns[0], rows - rows / 20, rows / 20);
    RowBlock block = new RowBlock(List.of(Type.NUMBER, Type.NUMBER), columns, rows, symbols);
    assertTrue(image(block, List.of(0), 0).bytes().byteSize() < 19L * rows);
  }

  private TableFile index(RowBlock block, List<Integer> key, int runRows) {
    return open(image(block, key, runRows));
  }

  private TableFile open(TableImage image) {
    return TableFile.open(image.part(0, 0, 0), image.bytes(), symbols);
  }

  private List<Object> readEveryWay(TableImage image, List<Integer> key, RowBlock block) {
    TableFile file = open(image);
    List<Object> seen = new ArrayList<>();
    for (int row = 0; !key.isEmpty() && row < block.rows(); row += 1 + block.rows() / 50) {
      int group = find(file, key, List.of(block.columns()[0][row]));
      long[] value = new long[1];
      int last = block.types().size() - 1;
      file.gather(last, new int[] {last == 0 ? group : file.start(group)}, 1, value);
      seen.add(value[0]);
    }
    seen.add(Digest.of(file.read(0, file.rows())));
    return seen;
  }

  private static void flip(TableImage image, long at, int bit) {
    image.bytes().set(JAVA_BYTE, at, (byte) (image.bytes().get(JAVA_BYTE, at) ^ 1 << bit));
  }

  private RowBlock numbers(long seed) {
    long[][] columns = {
      IntStream.range(0, 50_000).asLongStream().toArray(), new Random(seed).longs(50_000).toArray()
    };
    return new RowBlock(List.of(Type.NUMBER, Type.NUMBER), columns, 50_000, symbols);
  }

  private TableImage image(RowBlock block, List<Integer> key, int runRows) {
    try (Rows rows = new Rows(memory, block.types().size());
        SortedRunBuffer buffer = new SortedRunBuffer(block.types(), key, runRows, memory);
        TableWriter writer = new TableWriter(block.types(), key, block.rows(), symbols, memory)) {
      rows.append(block.columns(), block.rows());
      if (runRows > 0) {
        rows.forEachBlock(0, buffer::append);
      }
      RowGrouper.of(runRows > 0 ? buffer : rows, block.types(), key, false, memory, writer);
      return writer.finish();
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
