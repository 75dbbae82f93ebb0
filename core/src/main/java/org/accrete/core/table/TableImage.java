package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;

/** A table file in memory, ready to be written to disks. Closing it frees the memory. */
public final class TableImage implements AutoCloseable {
  private final MemoryBlock file;
  private final Statistics statistics;
  private final int checksum;
  private final Memory memory;

  /** Has the body written, and adds its {@link BlockChecksums}. */
  TableImage(
      long bodyBytes, Consumer<MemoryBlock> writeBody, Statistics statistics, Memory memory) {
    file = memory.allocate(BlockChecksums.fileBytes(bodyBytes), writeBody);
    try {
      checksum = BlockChecksums.write(file, bodyBytes);
    } catch (RuntimeException e) {
      memory.free(file);
      throw e;
    }
    this.statistics = statistics;
    this.memory = memory;
  }

  /** They may have been on disk, so a reader must verify them against the {@link #part}. */
  public MemorySegment bytes() {
    return file.unverified();
  }

  public Statistics statistics() {
    return statistics;
  }

  /** The name of these bytes as one part of a table. */
  public Part part(long table, int partition, int ordinal) {
    return new Part(table, partition, ordinal, statistics.rows(), file.size(), checksum);
  }

  @Override
  public void close() {
    memory.free(file);
  }
}
