package org.accrete.core.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class MemoryBlockTest {
  private static final int BYTES = 16 << 10;

  private final Memory memory = new NativeMemory();
  private final Random random = new Random(1);
  private final MemoryBlock sums = withChecksums(memory.allocate(BYTES / 16));
  private final MemoryBlock spilled = memory.allocate(BYTES);

  MemoryBlockTest() {
    spilled.write(0, randomBytes(BYTES));
    spilled.addChecksums(sums, false);
  }

  @Test
  void checksumsChangeNothingThatIsReadOrWritten() {
    MemoryBlock plain = memory.allocate(BYTES);
    plain.copyFrom(spilled);
    for (int round = 0; round < 5000; round++) {
      int at = random.nextInt(BYTES - 1000);
      int stride = random.nextInt(8, 20);
      int width = 1 << random.nextInt(4);
      long[] values = random.longs(10).toArray();
      MemorySegment bytes = randomBytes(random.nextInt(300));
      for (MemoryBlock block : List.of(plain, spilled)) {
        block.clear(width);
        block.put(at, values[0], width);
        block.putLongs(at + 11, stride, values, 2, 8);
        block.write(at + 300, bytes);
      }
      int from = Math.max(0, at - random.nextInt(9));
      assertEquals(plain.getLong(from), spilled.getLong(from));
      assertEquals(plain.getInt(from), spilled.getInt(from));
      assertArrayEquals(plain.read(from, 600 + width), spilled.read(from, 600 + width));
      long[] read = new long[10];
      plain.getLongs(from, stride, values, 1, 9);
      spilled.getLongs(from, stride, read, 1, 9);
      read[0] = values[0];
      assertArrayEquals(values, read);
    }
    spilled.verify();
  }

  @Test
  void norDoTheyInStretchesOfWholeLines() {
    MemoryBlock plain = memory.allocate(BYTES);
    plain.copyFrom(spilled);
    for (int round = 0; round < 1000; round++) {
      long[] values = random.longs(1 + random.nextInt(200)).toArray();
      long at = random.nextLong(1000) * Long.BYTES;
      plain.putLongs(at, Long.BYTES, values, 1, values.length - 1);
      spilled.putLongs(at, Long.BYTES, values, 1, values.length - 1);
      long from = random.nextLong(1000) * Long.BYTES;
      long[] read = values.clone();
      plain.getLongs(from, Long.BYTES, values, 1, values.length - 1);
      spilled.getLongs(from, Long.BYTES, read, 1, read.length - 1);
      assertArrayEquals(values, read);
    }
    spilled.verify();
  }

  @Test
  void noWayOfReadingPassesAFlippedBit() {
    for (int bit = 0; bit < MemoryBlock.LINE_BYTES * Byte.SIZE; bit++) {
      int at = MemoryBlock.LINE_BYTES + bit / Byte.SIZE;
      flip(spilled, at, bit);
      for (Executable read :
          List.<Executable>of(
              () -> spilled.getLong(at - 7),
              () -> spilled.getInt(at),
              () -> spilled.getLongs(at - 27, 9, new long[4], 0, 4),
              () -> spilled.getLongs(at & -8, 8, new long[4], 0, 4),
              () -> spilled.getLongs(8, 8, new long[100], 1, 99),
              () -> spilled.read(at, 1),
              () -> memory.allocate(BYTES).copyFrom(spilled),
              spilled::verify)) {
        assertThrows(CorruptSpill.class, read);
      }
      flip(spilled, at, bit);
    }
  }

  @Test
  void noTwoFlippedBitsCancel() {
    for (int first = 0; first < MemoryBlock.LINE_BYTES * Byte.SIZE; first += 31) {
      flip(spilled, first / Byte.SIZE, first);
      for (int second = first + 1; second < MemoryBlock.LINE_BYTES * Byte.SIZE; second++) {
        flip(spilled, second / Byte.SIZE, second);
        assertThrows(CorruptSpill.class, () -> spilled.getLong(0));
        flip(spilled, second / Byte.SIZE, second);
      }
      flip(spilled, first / Byte.SIZE, first);
    }
  }

  @Test
  void aWriteDoesNotMakeDamagePass() {
    flip(spilled, 7, 0);
    spilled.putInt(0, 5);
    assertThrows(CorruptSpill.class, () -> spilled.getInt(4));
  }

  @Test
  void aWriteThatTheDiskLostIsNoticedThoughItsChecksumWasLostToo() {
    MemorySegment oldBytes = MemorySegment.ofArray(spilled.read(0, BYTES));
    MemorySegment oldSums = MemorySegment.ofArray(sums.read(0, BYTES / 16));
    spilled.putLong(800, 1);
    spilled.unverified().copyFrom(oldBytes);
    sums.unverified().copyFrom(oldSums);
    assertThrows(CorruptSpill.class, () -> spilled.getLong(800));
  }

  private MemoryBlock withChecksums(MemoryBlock block) {
    block.addChecksums(memory.allocate(block.checksumBytes()), true);
    return block;
  }

  private MemorySegment randomBytes(int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return MemorySegment.ofArray(bytes);
  }

  private static void flip(MemoryBlock block, int at, int bit) {
    MemorySegment bytes = block.unverified();
    bytes.set(JAVA_BYTE, at, (byte) (bytes.get(JAVA_BYTE, at) ^ 1 << bit % Byte.SIZE));
  }
}
