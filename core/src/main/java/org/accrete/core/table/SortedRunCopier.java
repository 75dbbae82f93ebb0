package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.accrete.core.columns.ByteSink;
import org.accrete.core.memory.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Copies the runs of one {@link SortedRunBuffer} to another byte for byte, so that no row is
 * unpacked, hashed or sorted again. A run travels as its layout and then pieces of its bytes. The
 * rows must hold no symbols, whose ids are good on one node only.
 *
 * <p>A run counts only once all of it has arrived. It then replaces the receiver's unsorted rows,
 * which must all be among its own.
 */
public final class SortedRunCopier implements AutoCloseable {
  private static final int BETWEEN_RUNS = -1;

  private final SortedRunBuffer buffer;
  private final Memory memory;
  private final int pieceBytes;
  private int runsWritten;
  private long bytesWritten = BETWEEN_RUNS;
  private @Nullable BinnedRun arriving;
  private long bytesArrived;

  /** The {@code memory} is the buffer's. */
  public SortedRunCopier(SortedRunBuffer buffer, Memory memory, int pieceBytes) {
    this.buffer = buffer;
    this.memory = memory;
    this.pieceBytes = pieceBytes;
  }

  /** The rows of the runs that have been written in full. */
  public int rowsWritten() {
    return runsWritten * buffer.runRows();
  }

  /** Writes the next section of the first run that has not been written in full. */
  public void write(ByteSink out) {
    BinnedRun run = buffer.runs().get(runsWritten);
    if (bytesWritten == BETWEEN_RUNS) {
      run.writeLayout(out);
      bytesWritten = 0;
      return;
    }
    int length = (int) Math.min(pieceBytes, run.bytes.size() - bytesWritten);
    out.putInt(length).put(run.bytes.read(bytesWritten, length));
    bytesWritten += length;
    if (bytesWritten == run.bytes.size()) {
      runsWritten++;
      bytesWritten = BETWEEN_RUNS;
    }
  }

  /** Goes back to writing the first run. */
  public void startOver() {
    runsWritten = 0;
    bytesWritten = BETWEEN_RUNS;
  }

  /** Reads a section. They must come in the order in which they were written. */
  public void read(ByteBuffer section) {
    if (arriving == null) {
      arriving = new BinnedRun(section, buffer.width(), buffer.runRows(), memory);
      bytesArrived = 0;
      return;
    }
    BinnedRun run = arriving;
    int length = section.getInt();
    run.bytes.write(bytesArrived, MemorySegment.ofBuffer(section).asSlice(0, length));
    section.position(section.position() + length);
    bytesArrived += length;
    if (bytesArrived == run.bytes.size()) {
      arriving = null;
      buffer.replaceUnsorted(run);
    }
  }

  @Override
  public void close() {
    if (arriving != null) {
      memory.free(arriving.bytes);
      arriving = null;
    }
  }
}
