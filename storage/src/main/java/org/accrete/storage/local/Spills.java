package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that is backed by nameless files, so the kernel can write it out and take the pages back.
 * A crash leaves nothing behind. Safe for any thread.
 */
final class Spills {

  private static final String FOLDER = "spills";

  /** Linux allows a process 65,530 mappings, and the JVM dies if it cannot have one. */
  private static final int MAX_FILES = 32_768;

  private static final MemorySegment ZEROS = Arena.global().allocate(1 << 20);

  private final FileDisk disk;
  private final Map<Long, Arena> arenasByAddress = new ConcurrentHashMap<>();
  private final AtomicLong serial = new AtomicLong();
  private final AtomicLong bytes = new AtomicLong();

  Spills(FileDisk disk) {
    this.disk = disk;
  }

  long bytes() {
    return bytes.get();
  }

  @SuppressWarnings("MustBeClosedChecker") // The arena lives until the segment is freed.
  MemorySegment allocate(long size) throws IOException {
    String name = FOLDER + "/" + serial.incrementAndGet();
    if (arenasByAddress.size() >= MAX_FILES) {
      throw new IOException("it already has " + MAX_FILES + " spill files; raise --memory");
    }
    disk.requireRoom(size);
    try (FileChannel file = disk.create(name)) {
      disk.delete(name);
      // Writing reserves the space. A sparse file would meet a full disk as a signal, mid-store.
      for (long done = 0; done < size; ) {
        done +=
            file.write(ZEROS.asSlice(0, Math.min(ZEROS.byteSize(), size - done)).asByteBuffer());
      }
      Arena arena = Arena.ofShared();
      long address = file.map(FileChannel.MapMode.READ_WRITE, 0, size, arena).address();
      arenasByAddress.put(address, arena);
      bytes.addAndGet(size);
      // The same class and scope as every other allocation, so that compiled loops stay valid.
      return Libc.segment(address, size);
    }
  }

  /** Says false, and does nothing, if the segment is not a spill. */
  boolean free(MemorySegment segment) {
    Arena arena = arenasByAddress.remove(segment.address());
    if (arena == null) {
      return false;
    }
    bytes.addAndGet(-segment.byteSize());
    arena.close();
    return true;
  }
}
