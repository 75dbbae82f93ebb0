package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import org.accrete.core.memory.Memory;

/** A table file in memory, ready to be written to disks. Closing it frees the memory. */
public final class TableImage implements AutoCloseable {
  private final MemorySegment bytes;
  private final Statistics statistics;
  private final int checksum;
  private final Memory memory;

  TableImage(MemorySegment bytes, int checksum, Statistics statistics, Memory memory) {
    this.bytes = bytes;
    this.statistics = statistics;
    this.checksum = checksum;
    this.memory = memory;
  }

  public MemorySegment bytes() {
    return bytes;
  }

  public Statistics statistics() {
    return statistics;
  }

  /** The name of these bytes as one part of a table. */
  public Part part(long table, int partition, int ordinal) {
    return new Part(table, partition, ordinal, statistics.rows(), bytes.byteSize(), checksum);
  }

  @Override
  public void close() {
    memory.free(bytes);
  }
}
