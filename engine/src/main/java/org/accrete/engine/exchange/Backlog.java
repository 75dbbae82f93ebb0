package org.accrete.engine.exchange;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.accrete.base.columns.Packing;
import org.accrete.base.memory.Memory;
import org.jspecify.annotations.Nullable;

/**
 * One partition's batches that must wait, in order and still packed. All but the first and last few
 * are on disk. Its owner bounds it.
 */
public final class Backlog implements AutoCloseable {
  private static final int CHANNEL = 0;
  private static final int GENERATION = 4;
  private static final int ROWS = 8;
  private static final int LENGTH = 12;
  private static final int HEADER_BYTES = 16;

  private static final class Chunk {
    final MemorySegment block;
    long written;
    long read;

    Chunk(MemorySegment block) {
      this.block = block;
    }
  }

  private final int partition;
  private final Memory memory;
  private final int chunkBytes;
  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private long rows;
  private long bytes;

  public Backlog(int partition, Memory memory, int chunkBytes) {
    this.partition = partition;
    this.memory = memory;
    this.chunkBytes = chunkBytes;
  }

  public long rows() {
    return rows;
  }

  public long bytes() {
    return bytes;
  }

  public void add(Batch batch) {
    int length = batch.columns().remaining();
    Chunk last = withRoomFor(HEADER_BYTES + length);
    MemorySegment entry = last.block.asSlice(last.written, HEADER_BYTES + length);
    entry.set(JAVA_INT_UNALIGNED, CHANNEL, batch.channel());
    entry.set(JAVA_INT_UNALIGNED, GENERATION, batch.generation());
    entry.set(JAVA_INT_UNALIGNED, ROWS, batch.rows());
    entry.set(JAVA_INT_UNALIGNED, LENGTH, length);
    entry.asSlice(HEADER_BYTES).copyFrom(MemorySegment.ofBuffer(batch.columns()));
    last.written += entry.byteSize();
    bytes += entry.byteSize();
    rows += batch.rows();
  }

  /** The oldest batch, for which no credit is owed any more. */
  public @Nullable Batch poll() {
    Chunk first = chunks.peekFirst();
    if (first == null) {
      return null;
    } else if (first.read == 0) {
      memory.pager().pageIn(first.block);
    }
    MemorySegment entry = first.block.asSlice(first.read);
    int length = entry.get(JAVA_INT_UNALIGNED, LENGTH);
    ByteBuffer columns = Packing.reader(new byte[length]);
    MemorySegment.ofBuffer(columns).copyFrom(entry.asSlice(HEADER_BYTES, length));
    Batch batch =
        Batch.paidFor(
            partition,
            entry.get(JAVA_INT_UNALIGNED, CHANNEL),
            entry.get(JAVA_INT_UNALIGNED, GENERATION),
            entry.get(JAVA_INT_UNALIGNED, ROWS),
            columns);
    first.read += HEADER_BYTES + length;
    bytes -= HEADER_BYTES + length;
    rows -= batch.rows();
    if (first.read == first.written) {
      memory.free(chunks.removeFirst().block);
    }
    return batch;
  }

  private Chunk withRoomFor(int entryBytes) {
    Chunk last = chunks.peekLast();
    if (last == null || last.written + entryBytes > last.block.byteSize()) {
      if (last != null && last.read == 0) {
        memory.pager().pageOut(last.block);
      }
      chunks.add(new Chunk(memory.allocate(Math.max(chunkBytes, entryBytes))));
    }
    return chunks.getLast();
  }

  @Override
  public void close() {
    chunks.forEach(chunk -> memory.free(chunk.block));
    chunks.clear();
  }
}
