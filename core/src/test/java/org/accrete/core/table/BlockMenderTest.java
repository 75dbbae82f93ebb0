package org.accrete.core.table;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.accrete.core.memory.MemoryBlock;
import org.junit.jupiter.api.Test;

class BlockMenderTest {
  private final Random random = new Random(1);

  @Test
  void anyOneFlippedBitIsCorrectedWithoutAnotherCopy() throws IOException {
    assertEveryBitIsCorrected(file(300, BlockChecksums.FORMAT_VERSION));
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
    byte[] file = file(bodyBytes, BlockChecksums.FORMAT_VERSION);
    byte[] even = file.clone();
    byte[] odd = file.clone();
    for (int block = 0; block < bodyBytes / 128; block++) {
      Arrays.fill(block % 2 == 0 ? even : odd, block * 128, (block + 1) * 128, (byte) 0);
    }
    Arrays.fill(odd, bodyBytes, odd.length, (byte) 0);
    assertArrayEquals(file, mend(file, odd, even));
  }

  @Test
  void nothingIsMadeWithoutAFooter() throws IOException {
    byte[] file = file(300, BlockChecksums.FORMAT_VERSION);
    assertFalse(BlockMender.mend(part(file), List.of(copy(new byte[file.length])), (_, _) -> {}));
  }

  private byte[] file(int bodyBytes, int version) {
    byte[] body = new byte[bodyBytes];
    random.nextBytes(body);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment file = arena.allocate(BlockChecksums.fileBytes(bodyBytes));
      BlockChecksums.write(
          new MemoryBlock(file.copyFrom(MemorySegment.ofArray(body))), bodyBytes, version);
      return file.toArray(JAVA_BYTE);
    }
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

  private static Part part(byte[] file) {
    return new Part(1, 0, 0, 1, file.length, Checksums.of(MemorySegment.ofArray(file)));
  }
}
