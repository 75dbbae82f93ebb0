package org.accrete.core.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class FrozenWordsTest {
  private static final int LINE = MemoryBlock.LINE_BYTES;

  private final List<MemorySegment> files = new ArrayList<>();
  private final Memory spilled =
      new Memory() {
        @Override
        public MemoryBlock allocate(long bytes) {
          MemoryBlock block = new NativeMemory().allocate(bytes);
          block.addChecksums(new NativeMemory().allocate(block.checksumBytes()), true);
          files.add(block.unverified());
          return block;
        }

        @Override
        public void free(MemoryBlock block) {}
      };
  private final long[] written = new Random(1).longs(FrozenWords.place(2, 0)).toArray();
  private final FrozenWords words = write();

  @Test
  void everyWordComesBack() {
    for (int word = 0; word < 2 * FrozenWords.PER_LINE; word++) {
      int place = FrozenWords.place(word % 2, word / 2);
      assertEquals(written[place], read(place));
    }
  }

  @Test
  void anyOneOrTwoFlippedBitsOfALineAreNoticed() {
    for (int one = 0; one < LINE * Byte.SIZE; one++) {
      flip(one);
      assertThrows(CorruptSpill.class, () -> read(3));
      for (int other = 0; other < one; other++) {
        flip(other);
        assertThrows(CorruptSpill.class, () -> read(3));
        flip(other);
      }
      flip(one);
    }
  }

  @Test
  void soIsALineThatIsMisplacedLostOrLeftFromEarlier() {
    MemorySegment file = files.getFirst();
    file.copyFrom(file.asSlice(LINE));
    assertThrows(CorruptSpill.class, () -> read(0));
    file.fill((byte) 0);
    assertThrows(CorruptSpill.class, () -> read(0));
    write();
    file.copyFrom(files.getLast());
    assertThrows(CorruptSpill.class, () -> read(0));
  }

  private FrozenWords write() {
    FrozenWords fresh = new FrozenWords(2, spilled);
    fresh.append(written.clone());
    return fresh;
  }

  private long read(int place) {
    long[] out = new long[1];
    words.gather(new int[] {place}, 1, out);
    return out[0];
  }

  private void flip(int bit) {
    MemorySegment file = files.getFirst();
    file.set(JAVA_BYTE, bit / 8, (byte) (file.get(JAVA_BYTE, bit / 8) ^ (1 << (bit % 8))));
  }
}
