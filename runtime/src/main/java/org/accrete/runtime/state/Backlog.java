package org.accrete.runtime.state;

import static java.util.Objects.requireNonNull;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.columns.ColumnCodec;
import org.accrete.core.columns.RunLengthCodec;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.jspecify.annotations.Nullable;

/**
 * Rows that have reached a partition and must wait: packed, in order of arrival, and on disk if
 * memory is short. They are checkpointed, so they hold no generation open.
 *
 * <p>Rows for a store are {@link #take}n and merged, and then need not be kept. Rows of an exchange
 * are fired like any other source's, and stay until every checkpoint is past their firing.
 */
public final class Backlog implements FactSource, Checkpointed, AutoCloseable {
  private static final int CHUNK_BYTES_PER_VECTOR_ROW = 256;
  private static final int ROWS = 0;
  private static final int LENGTH = 4;
  private static final int HEADER_BYTES = 8;

  /** Whole batches, each after a header. */
  private static final class Chunk {
    final MemoryBlock block;
    final long firstRow;
    long endRow;
    long written;

    Chunk(MemoryBlock block, long firstRow) {
      this.block = block;
      this.firstRow = firstRow;
      endRow = firstRow;
    }
  }

  /** A cursor at one batch. Moving on to the next is cheap. */
  private final class Reader {
    private @Nullable Chunk chunk;
    private long offset;
    long firstRow;
    int rows;
    private int length;

    /** Moves to the batch that holds the row, and gives its chunk. */
    Chunk seek(long row) {
      Chunk at = chunk;
      if (at == null || row < firstRow || row >= at.endRow) {
        at = requireNonNull(chunks.floorEntry(row)).getValue();
        memory.pager().prefetch(at.block);
        chunk = at;
        offset = 0;
        firstRow = at.firstRow;
      }
      while (true) {
        rows = at.block.getInt(offset + ROWS);
        length = at.block.getInt(offset + LENGTH);
        if (row < firstRow + rows) {
          return at;
        }
        firstRow += rows;
        offset += HEADER_BYTES + length;
      }
    }

    /** Moves to the batch that holds the row, and gives it without its header. */
    byte[] packed(long row) {
      return seek(row).block.read(offset + HEADER_BYTES, length);
    }

    /** Copies rows from one batch into the columns, starting at {@code at}, and says how many. */
    int read(long from, long limit, long[][] columns, int at) {
      byte[] packed = packed(from);
      int skipped = (int) (from - firstRow);
      int count = (int) Math.min(limit, rows - skipped);
      long[][] unpacked = unpack(packed, rows);
      for (int column = 0; column < types.size(); column++) {
        System.arraycopy(unpacked[column], skipped, columns[column], at, count);
      }
      return count;
    }
  }

  private final List<Type> types;
  private final Memory memory;
  private final ScratchBuffers scratch;
  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private final Reader reader = new Reader();
  private final Reader saver = new Reader();
  private long size;
  private long bytes;
  private long taken;
  private long saved;
  private long checkpointEnd;
  private long savedAndTaken;

  public Backlog(List<Type> types, Memory memory, ScratchBuffers scratch) {
    this.types = types;
    this.memory = memory;
    this.scratch = scratch;
  }

  /** Appends at most a vector of rows that are packed already. */
  public void add(int rows, ByteBuffer packed) {
    int length = packed.remaining();
    Chunk last = withRoomFor(HEADER_BYTES + length);
    last.block.putInt(last.written + ROWS, rows);
    last.block.putInt(last.written + LENGTH, length);
    last.block.write(last.written + HEADER_BYTES, MemorySegment.ofBuffer(packed));
    last.written += HEADER_BYTES + length;
    size += rows;
    last.endRow = size;
  }

  @Override
  public long size() {
    return size;
  }

  /** The rows that have not been taken. */
  public long waiting() {
    return size - taken;
  }

  public long bytes() {
    return bytes;
  }

  @Override
  public int read(long from, int limit, long[][] columns) {
    return reader.read(from, limit, columns, 0);
  }

  /** Hands the oldest waiting batch to its store, and says how many rows that was. */
  public int take(ObjIntConsumer<long[][]> store) {
    long[][] columns = unpack(reader.packed(taken), reader.rows);
    int skipped = (int) (taken - reader.firstRow);
    int rows = reader.rows - skipped;
    for (int column = 0; skipped > 0 && column < types.size(); column++) {
      System.arraycopy(columns[column], skipped, columns[column], 0, rows);
    }
    store.accept(columns, rows);
    // Small batches are saved together, so the checkpoint may end inside this one.
    savedAndTaken += Math.min(rows, saved - taken);
    discard(taken + rows);
    return rows;
  }

  /**
   * How many of the rows in the checkpoint have since been taken. They are its first, and a
   * checkpoint that begins now will have them in their store.
   */
  public long savedAndTaken() {
    return savedAndTaken;
  }

  @Override
  public boolean discardBefore(long row) {
    boolean any = row > taken;
    discard(Math.max(row, taken));
    return any;
  }

  @Override
  public long discarded() {
    return taken;
  }

  /** Stops waiting for the rows before this one. */
  public void discard(long endRow) {
    if (endRow > size) {
      throw new IllegalStateException("a backlog of " + size + " rows cannot drop " + endRow);
    }
    taken = endRow;
    saved = Math.max(saved, taken);
    while (!chunks.isEmpty() && chunks.firstEntry().getValue().endRow <= taken) {
      free(chunks.pollFirstEntry().getValue());
    }
  }

  @Override
  public void beginCheckpoint() {
    checkpointEnd = size;
  }

  @Override
  public boolean save(ByteSink out) {
    if (saved >= checkpointEnd) {
      return false;
    }
    saver.seek(saved);
    if (saver.firstRow < saved || 2 * saver.rows <= scratch.vectorRows) {
      saveCoalesced(out);
      return true;
    }
    byte[] packed = saver.packed(saved);
    out.putInt(saver.rows).putInt(packed.length).put(packed);
    saved += saver.rows;
    return true;
  }

  /** Among many partitions a batch has few rows, and its headers would outweigh them. */
  private void saveCoalesced(ByteSink out) {
    int rows = (int) Math.min(scratch.vectorRows, checkpointEnd - saved);
    long[][] columns = new long[types.size()][rows];
    for (int at = 0; at < rows; ) {
      at += saver.read(saved + at, rows - at, columns, at);
    }
    byte[] packed = pack(columns, rows);
    out.putInt(rows).putInt(packed.length).put(packed);
    saved += rows;
  }

  @Override
  public void markAllDirty() {
    saved = taken;
    savedAndTaken = 0;
  }

  @Override
  public void restore(ByteBuffer section) {
    int rows = section.getInt();
    int length = section.getInt();
    add(rows, section.slice(section.position(), length));
    section.position(section.position() + length);
  }

  private byte[] pack(long[][] columns, int count) {
    ByteSink packed = new ByteSink();
    for (int column = 0; column < types.size(); column++) {
      RunLengthCodec.write(
          packed, types.get(column), Arrays.copyOf(columns[column], count), count, scratch.symbols);
    }
    return packed.take();
  }

  private long[][] unpack(byte[] packed, int rows) {
    return scratch.unpack(ColumnCodec.reader(packed), types, rows);
  }

  private Chunk withRoomFor(int batchBytes) {
    Chunk last = chunks.isEmpty() ? null : chunks.lastEntry().getValue();
    if (last != null && last.written + batchBytes <= last.block.size()) {
      return last;
    } else if (last != null && memory.pager().isUnderPressure()) {
      memory.pager().pageOut(last.block);
    }
    int chunkBytes = Math.max(CHUNK_BYTES_PER_VECTOR_ROW * scratch.vectorRows, batchBytes);
    Chunk fresh = new Chunk(memory.allocateCold(chunkBytes), size);
    chunks.put(size, fresh);
    bytes += chunkBytes;
    return fresh;
  }

  private void free(Chunk chunk) {
    bytes -= chunk.block.size();
    memory.free(chunk.block);
  }

  @Override
  public void close() {
    discard(size);
  }
}
