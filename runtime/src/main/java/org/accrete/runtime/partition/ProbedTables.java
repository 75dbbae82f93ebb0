package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.Pager;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;
import org.jspecify.annotations.Nullable;

/**
 * The tables that a partition probes. It copies into memory the small ones that are probed over and
 * over. A copy is verified once, whereas a probe of the file must verify every block that it reads.
 */
final class ProbedTables implements AutoCloseable {
  /** One probe of a file takes about as much longer as copying this many bytes does. */
  private static final int BYTES_PER_PROBE = 64;

  /** A node has dozens of partitions, whose stores have the first claim on its memory. */
  private static final int MEMORY_TO_COPY = 128;

  private final Memory memory;
  private final Function<Long, List<TableFile>> parts;
  private final Map<Long, Probed> tables = new HashMap<>();
  private final List<MemoryBlock> blocks = new ArrayList<>();

  private static final class Probed {
    final RunList files;
    @Nullable RunList copies;
    long probes;

    Probed(RunList files) {
      this.files = files;
    }
  }

  ProbedTables(Memory memory, Function<Long, List<TableFile>> parts) {
    this.memory = memory;
    this.parts = parts;
  }

  RunList index(long table) {
    return probed(table).files;
  }

  /** The files or their copies, in which the caller will look up so many keys. */
  RunList forProbes(long table, int keys) {
    Probed probed = probed(table);
    Pager pager = memory.pager();
    probed.probes += keys;
    if (probed.copies == null
        && probed.files.bytes() <= pager.capacityBytes() / MEMORY_TO_COPY
        && probed.probes * BYTES_PER_PROBE > probed.files.bytes()
        && pager.isKnownToBeAmple()) {
      probed.copies = RunList.of(probed.files.runs().stream().map(this::copy).toList());
    }
    return probed.copies == null ? probed.files : probed.copies;
  }

  private Probed probed(long table) {
    return tables.computeIfAbsent(table, _ -> new Probed(RunList.of(parts.apply(table))));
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
