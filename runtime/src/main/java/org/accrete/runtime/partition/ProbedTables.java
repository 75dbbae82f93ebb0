package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.Pager;
import org.accrete.core.table.TableFile;

/**
 * Copies into memory the small files that a partition probes over and over. A copy is verified
 * once, whereas a probe of the file must verify every block that it reads.
 */
final class ProbedTables implements AutoCloseable {
  /** One probe of a file takes about as much longer as copying this many bytes does. */
  private static final int BYTES_PER_PROBE = 512;

  /** A node has dozens of partitions, whose stores have the first claim on its memory. */
  private static final int MEMORY_TO_COPY = 128;

  private final Memory memory;
  private final Map<TableFile, Long> probes = new HashMap<>();
  private final Map<TableFile, TableFile> copies = new HashMap<>();
  private final List<MemoryBlock> blocks = new ArrayList<>();

  ProbedTables(Memory memory) {
    this.memory = memory;
  }

  /** The file or its copy, in which the caller will look up so many keys. */
  TableFile forProbes(TableFile file, int keys) {
    Pager pager = memory.pager();
    if (!copies.containsKey(file)
        && file.bytes() <= pager.capacityBytes() / MEMORY_TO_COPY
        && probes.merge(file, (long) keys, Long::sum) * BYTES_PER_PROBE > file.bytes()
        && pager.isKnownToBeAmple()) {
      copies.put(file, copy(file));
    }
    return copies.getOrDefault(file, file);
  }

  /** A copy that was spilled could change after it had been verified, so the file serves then. */
  private TableFile copy(TableFile file) {
    MemoryBlock block = memory.allocate(file.bytes());
    if (block.hasChecksums()) {
      memory.free(block);
      return file;
    }
    blocks.add(block);
    return file.copyTo(block.unverified());
  }

  @Override
  public void close() {
    blocks.forEach(memory::free);
    blocks.clear();
  }
}
