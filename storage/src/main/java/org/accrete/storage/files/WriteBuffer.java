package org.accrete.storage.files;

import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.function.Consumer;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.storage.message.Chunking;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a file's bytes into aligned pieces of 2 MiB. The system caches such a piece as one huge
 * page, which halves the cost of reading the file at random. For one thread at a time.
 */
public final class WriteBuffer implements AutoCloseable {
  private static final int CHUNKS_PER_PIECE = 8;

  private final Memory memory;
  private final int pieceBytes;
  private final Consumer<MemorySegment> output;
  private @Nullable MemoryBlock piece;

  private long filled;

  /** The {@code output} takes the pieces in order, and may use each only until it returns. */
  public WriteBuffer(Memory memory, Chunking chunking, Consumer<MemorySegment> output) {
    this.memory = memory;
    this.output = output;
    pieceBytes = CHUNKS_PER_PIECE * chunking.chunkBytes();
  }

  public void append(MemorySegment bytes) {
    for (long done = 0, some; done < bytes.byteSize(); done += some) {
      piece = piece == null ? memory.allocate(pieceBytes) : piece;
      some = Math.min(bytes.byteSize() - done, pieceBytes - filled);
      piece.write(filled, bytes.asSlice(done, some));
      filled += some;
      if (filled == pieceBytes) {
        flush();
      }
    }
  }

  public void flush() {
    if (piece != null && filled > 0) {
      piece.verify();
      output.accept(piece.unverified().asSlice(0, filled));

      filled = 0;
    }
  }

  @Override
  public void close() {
    Optional.ofNullable(piece).ifPresent(memory::free);
    piece = null;
  }
}
