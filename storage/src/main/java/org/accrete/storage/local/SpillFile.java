package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.BitSet;

/** One nameless, mapped file, from which blocks are cut. Not safe for several threads. */
final class SpillFile implements AutoCloseable {
  private static final MemorySegment ZEROS = Arena.global().allocate(1 << 20);

  final long address;

  private final Arena arena;
  private final int units;
  private final BitSet taken = new BitSet();

  /** No block has reached this unit, so from here on the file is still all zeros. */
  private int fresh;

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this object.
  SpillFile(FileDisk disk, String name, long bytes) throws IOException {
    disk.requireRoom(bytes);
    units = Region.unitsFor(bytes);
    long size = units * Region.UNIT_BYTES;
    try (FileChannel file = disk.create(name)) {
      disk.delete(name);
      // Writing reserves the space. A sparse file would meet a full disk as a signal, mid-store.
      for (long done = 0; done < size; ) {
        done +=
            file.write(ZEROS.asSlice(0, Math.min(ZEROS.byteSize(), size - done)).asByteBuffer());
      }
      arena = Arena.ofShared();
      address = file.map(FileChannel.MapMode.READ_WRITE, 0, size, arena).address();
    }
  }

  /** The address of a block of zeros, or 0 if there is no gap for it. */
  long cut(long bytes) {
    int count = Region.unitsFor(bytes);
    int first = Region.lowestGap(taken, count);
    if (first + count > units) {
      return 0;
    }
    long start = address + first * Region.UNIT_BYTES;
    if (first < fresh) {
      Libc.segment(start, bytes).fill((byte) 0);
    }
    taken.set(first, first + count);
    fresh = Math.max(fresh, first + count);
    return start;
  }

  boolean holds(MemorySegment block) {
    return block.address() - address < units * Region.UNIT_BYTES;
  }

  /** Says whether the file is now unused. */
  boolean giveBack(MemorySegment block) {
    int first = (int) ((block.address() - address) / Region.UNIT_BYTES);
    taken.clear(first, first + Region.unitsFor(block.byteSize()));
    return taken.isEmpty();
  }

  @Override
  public void close() {
    arena.close();
  }
}
