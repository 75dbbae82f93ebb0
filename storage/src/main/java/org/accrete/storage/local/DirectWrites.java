package org.accrete.storage.local;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes with {@code O_DIRECT}, which neither fills the page cache nor disturbs it. */
final class DirectWrites {
  private final long alignment;

  /** For a file system with blocks of this size. */
  DirectWrites(long blockBytes) {
    alignment = blockBytes;
  }

  /**
   * Writes the whole blocks that the bytes begin with to a file that exists, and says how many
   * bytes those were. It writes none if the file system has no such writes, or refuses this one: an
   * ordinary write then tells why.
   */
  long write(Path path, long position, MemorySegment bytes) {
    long length = bytes.byteSize() - bytes.byteSize() % alignment;
    if (length == 0 || position % alignment != 0) {
      return 0;
    }
    try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE, DirectReads.DIRECT);
        Arena arena = Arena.ofConfined()) {
      MemorySegment buffer = arena.allocate(length, alignment).copyFrom(bytes.asSlice(0, length));
      return file.write(buffer.asByteBuffer(), position);
    } catch (UnsupportedOperationException | IllegalArgumentException | IOException refused) {
      return 0;
    }
  }
}
