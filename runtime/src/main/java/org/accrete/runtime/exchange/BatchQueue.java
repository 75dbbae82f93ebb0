package org.accrete.runtime.exchange;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.MemoryExhausted;
import org.accrete.core.memory.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * Batches in order of arrival: on the heap while the {@link Reservation} has room, and otherwise
 * off it. Any thread adds, and one takes.
 *
 * <p>A batch that fits nowhere is dropped, and the stage recovers as from any lost message.
 */
final class BatchQueue {
  /** What the objects of one batch take. Among many partitions that is more than its rows do. */
  private static final int OBJECT_BYTES = 160;

  private static final int CHUNK_BYTES = 256 << 10;

  /** Whole batches, each after its length. */
  private static final class Chunk {
    final MemoryBlock block;
    long read;
    long written;

    Chunk(MemoryBlock block) {
      this.block = block;
    }
  }

  private final Reservation heap;
  private final Memory memory;
  private final Queue<Batch> onHeap = new ConcurrentLinkedQueue<>();

  /** Later than all on the heap. Guarded by this, as a spilled block must be. */
  private final Deque<Chunk> offHeap = new ArrayDeque<>(0);

  private volatile boolean overflows;
  private volatile boolean closed;

  /** Set before {@code closed} is read, so that a chunk is either refused or freed. */
  private volatile boolean hasOverflowed;

  BatchQueue(Reservation heap, Memory memory) {
    this.heap = heap;
    this.memory = memory;
  }

  /** Says whether the batch was kept. */
  boolean add(Batch batch) {
    if (overflows || !heap.tryAdd(OBJECT_BYTES + batch.bytes())) {
      return addOffHeap(batch);
    }
    onHeap.add(batch);
    if (closed) {
      dropHeap();
    }
    return true;
  }

  @Nullable Batch poll() {
    Batch batch = pollHeap();
    return batch == null && overflows ? pollOffHeap() : batch;
  }

  boolean isEmpty() {
    return onHeap.isEmpty() && (!overflows || closed);
  }

  /** Drops what it holds, and whatever is added later. Never waits for the lock or the disk. */
  void close(Executor freeing) {
    closed = true;
    dropHeap();
    if (hasOverflowed) {
      freeing.execute(this::dropOffHeap);
    }
  }

  private void dropHeap() {
    while (pollHeap() != null) {}
  }

  private synchronized void dropOffHeap() {
    offHeap.forEach(chunk -> memory.free(chunk.block));
    offHeap.clear();
    overflows = false;
  }

  private @Nullable Batch pollHeap() {
    Batch batch = onHeap.poll();
    if (batch != null) {
      heap.add(-OBJECT_BYTES - batch.bytes());
    }
    return batch;
  }

  private synchronized boolean addOffHeap(Batch batch) {
    hasOverflowed = true;
    if (closed) {
      return false;
    }
    byte[] packed = pack(batch);
    long needed = (long) Integer.BYTES + packed.length;
    if (offHeap.isEmpty() || offHeap.getLast().written + needed > offHeap.getLast().block.size()) {
      try {
        offHeap.add(new Chunk(memory.allocate(Math.max(needed, CHUNK_BYTES))));
      } catch (MemoryExhausted noRoom) {
        return false;
      }
    }
    Chunk last = offHeap.getLast();
    last.block.putInt(last.written, packed.length);
    last.block.write(last.written + Integer.BYTES, MemorySegment.ofArray(packed));
    last.written += needed;
    overflows = true;
    return true;
  }

  private synchronized @Nullable Batch pollOffHeap() {
    Chunk first = offHeap.peek();
    if (first == null || closed) {
      return null;
    }
    byte[] packed = first.block.read(first.read + Integer.BYTES, first.block.getInt(first.read));
    first.read += Integer.BYTES + packed.length;
    if (first.read == first.written) {
      memory.free(offHeap.remove().block);
      overflows = !offHeap.isEmpty();
    }
    return unpack(packed);
  }

  private static byte[] pack(Batch batch) {
    MemorySegment columns = MemorySegment.ofBuffer(batch.columns());
    return new ByteSink()
        .putInt(batch.partition())
        .putInt(batch.channel())
        .putInt(batch.generation())
        .putInt(batch.rows())
        .putInt(batch.member())
        .putInt(batch.worker())
        .putInt(batch.bytes())
        .put(columns, 0, (int) columns.byteSize())
        .take();
  }

  private static Batch unpack(byte[] packed) {
    ByteBuffer in = ColumnCodec.reader(packed);
    // The columns are what is left once all the numbers have been read.
    return new Batch(
        in.getInt(),
        in.getInt(),
        in.getInt(),
        in.getInt(),
        in,
        in.getInt(),
        in.getInt(),
        in.getInt());
  }
}
