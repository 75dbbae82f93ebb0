package org.accrete.core.table;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.Hashing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LegacyFileTest {
  private static final int ROWS = 1500;

  @ParameterizedTest
  @ValueSource(strings = {"loaded", "grouped", "unique", "unkeyed"})
  void everyLayoutIsScannedWholeOrRefused(String name) throws IOException {
    byte[] sample = LegacyFiles.sample(name);
    long bodyBytes = Footer.of(LegacyFiles.part(sample), MemorySegment.ofArray(sample)).bodyBytes();
    byte[] older =
        LegacyFiles.of(Arrays.copyOf(sample, (int) bodyBytes), BlockChecksums.MULTIPLYING_VERSION);
    RandomRows any = new RandomRows(1);
    List<List<Long>> expected =
        LongStream.range(0, ROWS)
            .mapToObj(row ->
                List.of(
                    ((long) Math.sqrt((double) row)) * 1000 - 7000,
                    any.symbols.intern("snapshot " + row / 100),
                    row))
            .toList();
    for (byte[] file : List.of(sample, older)) {
      assertEquals(expected, scan(LegacyFiles.part(file), file, any));
      int refused = 0;
      for (int trial = 0; trial < 100; trial++) {
        byte[] damaged = file.clone();
        damaged[any.random.nextInt(file.length)] ^= (byte) (1 << any.random.nextInt(Byte.SIZE));
        try {
          assertEquals(expected, scan(LegacyFiles.part(file), damaged, any));
        } catch (CorruptBlock _) {
          refused++;
        }
      }
      assertTrue(refused > 50, refused + " refused");
    }
  }

  private static List<List<Long>> scan(Part part, byte[] file, RandomRows any) {
    TableFile opened = TableFile.open(part, LegacyFiles.inNativeMemory(file), any.symbols);
    return any.read(opened.cursor(HashRange.ALL)).stream()
        .sorted(Comparator.comparing(List::getLast))
        .toList();
  }

  /** A checksum that multiplies words misses all of one word if the other cancels its mask. */
  @ParameterizedTest
  @ValueSource(ints = {BlockChecksums.MULTIPLYING_VERSION, LegacyFiles.CRC_VERSION})
  void noValueHidesDamageToItsNeighbour(int version) {
    byte[] body = new byte[10_000];
    int word = 5 << 10;
    ColumnCodec.reader(body).putLong(word, Hashing.extend(Hashing.SEED, 0));
    byte[] bytes = LegacyFiles.of(body, version);
    Part part = LegacyFiles.part(bytes);
    MemorySegment file = LegacyFiles.inNativeMemory(bytes);
    Footer footer = Footer.of(part, file);
    BlockVerifier verifier = new BlockVerifier(part, file, footer);
    verifier.verify(0, body.length);
    verifier.verifyBlock(BlockVerifier.blockOf(body.length));

    file.set(BlockChecksums.LONG, word + Long.BYTES, 1);
    verifier.verify(0, 4096);
    assertThrows(CorruptBlock.class, () -> verifier.verify(0, body.length));
    assertThrows(CorruptBlock.class, () -> verifier.verifyBlock(BlockVerifier.blockOf(word)));
    assertThrows(CorruptBlock.class, () -> new BlockVerifier(part, file, footer).verify(word, 1));
  }
}
