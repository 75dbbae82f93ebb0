package org.accrete.storage.local;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One nameless, sparse file that can stand behind any part of a {@link AddressRegion}, at the same
 * offset. A crash leaves nothing behind. Safe for any thread.
 */
final class SpillFile {
  /** The system may cache each write as one piece, all of which a later store makes dirty. */
  private static final int SLICE_BYTES = 256 << 10;

  private static final MemorySegment ZEROS = Arena.global().allocate(SLICE_BYTES);

  /** Made when first needed, and kept for the life of the process. */
  private record Open(FileChannel channel, int descriptor) {}

  private final FileDisk disk;
  private final long base;
  private final String name = "spills/" + UUID.randomUUID();
  private volatile @Nullable Open open;

  /** The offsets of the blocks that take space on the disk. */
  private final Set<Long> occupied = ConcurrentHashMap.newKeySet();

  SpillFile(FileDisk disk, long base) {
    this.disk = disk;
    this.base = base;
  }

  /** Writes zeros for a block. A hole would meet a full disk as a signal, mid-store. */
  void reserve(MemorySegment block) throws IOException {
    try (FileDisk.Claim _ = occupy(block)) {
      for (long done = 0; done < block.byteSize(); ) {
        MemorySegment zeros = ZEROS.asSlice(0, Math.min(ZEROS.byteSize(), block.byteSize() - done));
        done += writeAt(offset(block) + done, zeros);
      }
    }
  }

  /** Copies a block that is in memory to the file. */
  void write(MemorySegment block) throws IOException {
    try (FileDisk.Claim _ = occupy(block)) {
      for (long done = 0; done < block.byteSize(); ) {
        done += writeAt(offset(block) + done, slice(block, done));
      }
    }
  }

  /** Copies the file to a block that is in memory. */
  void read(MemorySegment block) throws IOException {
    for (long done = 0; done < block.byteSize(); ) {
      int count = readAt(offset(block) + done, slice(block, done));
      if (count < 0) {
        throw new EOFException("the spill file is cut short");
      }
      done += count;
    }
  }

  /** From now on the block's addresses show the file, and the memory that they had is free. */
  void map(MemorySegment block) throws IOException {
    if (!Libc.mapFile(block.address(), block.byteSize(), open().descriptor(), offset(block))) {
      throw new IOException("the system refuses to map the spill file");
    }
  }

  /** Gives back the block's space on disk, where the system can. */
  void discard(MemorySegment block) {
    if (occupied.remove(offset(block))) {
      disk.spilled(-block.byteSize());
    }
    Open file = open;
    if (file != null) {
      Libc.punchHole(file.descriptor(), offset(block), block.byteSize());
    }
  }

  private int writeAt(long position, MemorySegment bytes) throws IOException {
    try {
      return open().channel().write(bytes.asByteBuffer(), position);
    } catch (IOException e) {
      throw disk.noted(e, name);
    }
  }

  private int readAt(long position, MemorySegment into) throws IOException {
    try {
      return open().channel().read(into.asByteBuffer(), position);
    } catch (IOException e) {
      throw disk.noted(e);
    }
  }

  private FileDisk.Claim occupy(MemorySegment block) throws IOException {
    return disk.claim(
        block.byteSize(), () -> disk.spilled(occupied.add(offset(block)) ? block.byteSize() : 0));
  }

  private synchronized Open open() throws IOException {
    Open file = open;
    if (file == null) {
      FileChannel channel = disk.create(name);
      int descriptor = Libc.open(disk.path(name));
      disk.delete(name);
      if (descriptor < 0) {
        channel.close();
        throw new IOException("the system refuses to open the spill file");
      }
      file = new Open(channel, descriptor);
      open = file;
    }
    return file;
  }

  private long offset(MemorySegment block) {
    return block.address() - base;
  }

  private static MemorySegment slice(MemorySegment block, long from) {
    return block.asSlice(from, Math.min(SLICE_BYTES, block.byteSize() - from));
  }
}
