package org.accrete.runtime.partition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.Pager;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/**
 * The tables that a partition probes. Small columns that are probed over and over are unpacked into
 * memory, whereas a probe of the file must verify and decode every value that it reads.
 */
final class ProbedTables implements AutoCloseable {
  /** A node has dozens of partitions, whose stores have the first claim on its memory. */
  private static final int MEMORY_TO_COLUMN = 128;

  private final Memory memory;
  private final Function<Long, List<TableFile>> parts;
  private final Map<Long, RunList> tables = new HashMap<>();
  private final List<MemoryBlock> blocks = new ArrayList<>();

  ProbedTables(Memory memory, Function<Long, List<TableFile>> parts) {
    this.memory = memory;
    this.parts = parts;
  }

  RunList index(long table) {
    return tables.computeIfAbsent(
        table,
        _ ->
            RunList.of(
                parts.apply(table).stream().map(run -> run.unpackingInto(this::room)).toList()));
  }

  private Optional<MemoryBlock> room(long bytes) {
    Pager pager = memory.pager();
    if (bytes > pager.capacityBytes() / MEMORY_TO_COLUMN || !pager.isKnownToBeAmple()) {
      return Optional.empty();
    }
    blocks.add(memory.allocate(bytes));
    return Optional.of(blocks.getLast());
  }

  @Override
  public void close() {
    blocks.forEach(memory::free);
    blocks.clear();
  }
}
