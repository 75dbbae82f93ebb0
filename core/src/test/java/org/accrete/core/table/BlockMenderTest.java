package org.accrete.core.table;

import static org.accrete.core.table.LegacyFiles.part;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.accrete.core.columns.ByteSink;
import org.junit.jupiter.api.Test;

class BlockMenderTest {
  private final Random random = new Random(1);

  @Test
  void anyOneFlippedBitIsCorrectedWithoutAnotherCopy() throws IOException {
    assertEveryBitIsCorrected(run(300));
    assertEveryBitIsCorrected(file(300, LegacyFiles.CRC_VERSION));
    assertEveryBitIsCorrected(file(300, BlockChecksums.MULTIPLYING_VERSION));
  }

  private static void assertEveryBitIsCorrected(byte[] file) throws IOException {
    for (int bit = 0; bit < file.length * Byte.SIZE; bit++) {
      byte[] damaged = file.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertArrayEquals(file, mend(file, damaged), "bit " + bit);
    }
  }

  @Test
  void eachBlockComesFromACopyInWhichItIsWhole() throws IOException {
    int bodyBytes = 600_000;
    byte[] file = file(bodyBytes, LegacyFiles.CRC_VERSION);
    byte[] even = file.clone();
    byte[] odd = file.clone();
    for (int block = 0; block < bodyBytes / 128; block++) {
      Arrays.fill(block % 2 == 0 ? even : odd, block * 128, (block + 1) * 128, (byte) 0);
    }
    Arrays.fill(odd, bodyBytes, odd.length, (byte) 0);
    assertArrayEquals(file, mend(file, odd, even));
  }

  @Test
  void eachLineOfARunComesFromACopyInWhichItIsWhole() throws IOException {
    byte[] file = run(600_000);
    byte[] even = file.clone();
    byte[] odd = file.clone();
    int lines = (int) Lines.lines(600_000);
    for (int line = 0; line < lines; line++) {
      Arrays.fill(line % 2 == 0 ? even : odd, line * 64, (line + 1) * 64, (byte) 0);
    }
    Arrays.fill(odd, lines * 64, odd.length, (byte) 0);
    assertArrayEquals(file, mend(file, odd, even));
  }

  /**
   * The part's checksum has the lines' polynomial, so it would pass a line that was guessed wrong.
   */
  @Test
  void damageThatIsOneBitFromAnotherSoundLineIsNotTakenForThatLine() throws IOException {
    byte[] file = run(300);
    byte[] damaged = file.clone();
    damaged[0] ^= 1;
    Lines.toggle(damaged, 0, Lines.remainder(file, 0) ^ Lines.remainder(damaged, 0));
    assertEquals(part(file), part(damaged));
    damaged[9] ^= 1;
    assertFalse(BlockMender.confirm(part(file), copy(mend(file, damaged))));
    byte[] large = run(600_000);
    assertTrue(BlockMender.confirm(part(large), copy(large)));
  }

  @Test
  void nothingIsMadeWithoutAFooter() throws IOException {
    byte[] file = file(300, LegacyFiles.CRC_VERSION);
    assertFalse(BlockMender.mend(part(file), List.of(copy(new byte[file.length])), (_, _) -> {}));
  }

  private byte[] file(int bodyBytes, int version) {
    byte[] body = new byte[bodyBytes];
    random.nextBytes(body);
    return LegacyFiles.of(body, version);
  }

  private byte[] run(int bodyBytes) {
    byte[] body = new byte[bodyBytes];
    random.nextBytes(body);
    ByteSink file = new ByteSink();
    LineWriter writer = new LineWriter(some -> file.put(some, 0, (int) some.byteSize()));
    writer.write(body, bodyBytes);
    writer.finish();
    return file.take();
  }

  /** Writes the result over the first of the copies. */
  private static byte[] mend(byte[] file, byte[]... copies) throws IOException {
    BlockMender.mend(
        part(file),
        Arrays.stream(copies).map(BlockMenderTest::copy).toList(),
        (position, bytes) -> MemorySegment.ofArray(copies[0]).asSlice(position).copyFrom(bytes));
    return copies[0];
  }

  private static BlockMender.Copy copy(byte[] bytes) {
    return (position, into) ->
        into.copyFrom(MemorySegment.ofArray(bytes).asSlice(position, into.byteSize()));
  }
}
