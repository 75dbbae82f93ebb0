package org.accrete.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.Digest;
import org.accrete.core.columns.Hashing;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeMemory;
import org.accrete.core.memory.Pager;
import org.junit.jupiter.api.Test;

class DamagedRunTest {
  private static final List<Type> TYPES = List.of(Type.NUMBER, Type.NUMBER);

  private final Memory memory = new NativeMemory();
  private final SymbolDictionary symbols = new SymbolDictionary();

  @Test
  void damageIsRefusedOrChangesNothing() {
    int refused = 0;
    for (int seed = 0; seed < 60; seed++) {
      RandomRows any = new RandomRows(seed);
      List<List<Long>> rows = any.draw();
      TableImage image = any.run(rows);
      Part part = image.part(0, 0, 0);
      assertEquals(Checksums.of(image.bytes()), part.checksum());
      List<Object> expected = readEveryWay(any, rows, image.open(any.symbols));
      for (int trial = 0; trial < 40; trial++) {
        MemorySegment copy = memory.allocate(part.bytes()).unverified().copyFrom(image.bytes());
        try {
          TableFile file = TableFile.open(part, damage(copy, any.random), any.symbols);
          assertEquals(expected, readEveryWay(any, rows, file), "seed " + seed);
        } catch (CorruptBlock _) {
          refused++;
        }
      }
    }
    assertTrue(refused > 2000, refused + " refused");
  }

  /**
   * Flips a bit, anywhere or near the end; zeroes or misplaces a stretch; or cuts the file short.
   */
  private static MemorySegment damage(MemorySegment file, Random random) {
    long at = random.nextLong(file.byteSize());
    long line = at & -Lines.LINE_BYTES;
    MemorySegment stretch = file.asSlice(line, Math.min(file.byteSize() - line, 512));
    switch (random.nextInt(5)) {
      case 0 -> flip(file, at * Byte.SIZE + random.nextInt(Byte.SIZE));
      case 1 -> flip(file, file.byteSize() * Byte.SIZE - 1 - random.nextInt(28 * Byte.SIZE));
      case 2 -> stretch.fill((byte) 0);
      case 3 -> file.copyFrom(stretch);
      default -> {
        return file.asSlice(0, at);
      }
    }
    return file;
  }

  private static List<Object> readEveryWay(RandomRows any, List<List<Long>> rows, TableFile file) {
    return List.of(
        Arrays.toString(any.find(RunList.of(List.of(file)), rows)),
        Digest.of(file.read(0, file.rows())));
  }

  @Test
  void aLookupVerifiesItsOwnLinesEveryTimeAndNoOthers() {
    TableImage image = index(0);
    TableFile file = image.open(symbols);
    for (long key : new long[] {777, -777}) {
      int group = find(file, key);
      int linesThatMatter = 0;
      for (long at = 10; at < file.bytes(); at += Lines.LINE_BYTES) {
        flip(image.bytes(), at * Byte.SIZE);
        try {
          assertEquals(group, find(file, key));
        } catch (CorruptBlock _) {
          linesThatMatter++;
        }
        flip(image.bytes(), at * Byte.SIZE);
      }
      assertTrue(linesThatMatter >= 1 && linesThatMatter <= 4, linesThatMatter + " lines");
    }
  }

  @Test
  void noOneOrTwoFlippedBitsInABatchOfLinesPass() {
    int bits = 2 * Lines.LINE_BYTES * Byte.SIZE;
    for (int pattern : new int[] {0, -1, 0x5A}) {
      byte[] body = new byte[1000];
      Arrays.fill(body, (byte) pattern);
      ByteSink written = new ByteSink();
      LineWriter writer = new LineWriter(some -> written.put(some, 0, (int) some.byteSize()));
      writer.write(body, body.length);
      Footer footer = writer.finish();
      MemorySegment file =
          memory
              .allocate(written.size())
              .unverified()
              .copyFrom(MemorySegment.ofArray(written.take()));
      LineReader reader =
          new LineReader(new Part(1, 0, 0, 1, file.byteSize(), 0), file, footer, Pager.NONE);
      ReadBuffer buffer = ReadBuffer.ofThread();
      Arrays.setAll(buffer.firstBits, i -> i % 2 * 600L);
      Arrays.fill(buffer.lengths, 1);
      Runnable read = () -> reader.fetchEach(4, buffer);
      read.run();
      for (int first = 0; first < bits; first++) {
        flip(file, first);
        assertThrows(CorruptBlock.class, read::run);
        for (int second = first % 3; second < first; second += pattern == 0 ? 1 : 3) {
          flip(file, second);
          assertThrows(CorruptBlock.class, read::run);
          flip(file, second);
        }
        flip(file, first);
      }
    }
  }

  @Test
  void aCopiedColumnIsVerifiedWholeAndOutlivesDamageToTheFile() {
    TableImage image = index(0);
    TableFile file = image.open(symbols);
    LendingPager pager = new LendingPager();
    file.cacheIn(pager);
    int[] firstRow = new int[2 * file.rows()];
    long[] values = new long[firstRow.length];
    file.gather(1, firstRow, 1, values);
    assertEquals(0, pager.loans.bytes());
    file.gather(1, firstRow, firstRow.length, values);
    flip(image.bytes(), file.bytes() * 4);
    assertEquals(image.statistics().digest(), Digest.of(file.read(0, file.rows())));

    pager.loans.recallOne();
    assertThrows(CorruptBlock.class, () -> file.gather(1, firstRow, firstRow.length, values));
    file.cacheIn(Pager.NONE);
    assertEquals(0, pager.loans.bytes());
  }

  @Test
  void aScanVerifiesItsOwnColumnsEveryTimeAndNoOthers() {
    TableImage image = index(0);
    TableFile file = image.open(symbols);
    long[] keys = file.read(0, file.rows()).columns()[0];
    flip(image.bytes(), file.bytes() * 4);
    long[] values = new long[file.rows()];
    assertThrows(CorruptBlock.class, () -> file.read(1, 0, file.rows(), values));
    file.read(0, 0, file.rows(), values);
    assertArrayEquals(keys, values);
  }

  @Test
  void anotherFilesValidLinesDoNotPass() {
    TableImage image = index(0);
    TableFile file = image.open(symbols);
    MemorySegment other = index(1).bytes();
    assertEquals(file.bytes(), other.byteSize());
    assertThrows(CorruptBlock.class, () -> TableFile.open(image.part(0, 0, 0), other, symbols));
    long line = (file.bytes() / 2) & -Lines.LINE_BYTES;
    image.bytes().asSlice(line).copyFrom(other.asSlice(line, Lines.LINE_BYTES));
    assertThrows(CorruptBlock.class, () -> file.read(0, file.rows()));
    assertNotEquals(image.part(0, 0, 0).checksum(), Checksums.of(image.bytes()));
    image.bytes().copyFrom(other.asSlice(0, other.byteSize() - Footer.BYTES));
    assertThrows(CorruptBlock.class, () -> image.open(symbols));
  }

  @Test
  void anotherFormatIsNamedAndNotTakenForDamage() {
    MemorySegment bytes = index(0).bytes();
    bytes.set(BlockChecksums.INT, bytes.byteSize() - 3 * Integer.BYTES, 99);
    Part part = new Part(1, 0, 0, 1, bytes.byteSize(), Checksums.of(bytes));
    assertTrue(
        assertThrows(IllegalStateException.class, () -> TableFile.open(part, bytes, symbols))
            .toString()
            .contains("format 99"));
  }

  private TableImage index(long seed) {
    long[][] columns = {
      LongStream.range(0, 50_000).toArray(), new Random(seed).longs(50_000).toArray()
    };
    return TableImage.sorted(
        RowCursor.of(new RowBlock(TYPES, columns, 50_000, symbols)),
        new RunSchema(TYPES, List.of(0)),
        RowMerge.SET,
        new RunContext(memory, symbols));
  }

  private static int find(TableFile file, long key) {
    int[] group = new int[1];
    file.find(new long[][] {{key}}, new long[] {Hashing.ofOne(key)}, 1, group);
    return group[0];
  }

  private static void flip(MemorySegment file, long bit) {
    long at = bit / Byte.SIZE;
    file.set(JAVA_BYTE, at, (byte) (file.get(JAVA_BYTE, at) ^ (1 << (bit % Byte.SIZE))));
  }
}
