package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.accrete.core.columns.RowBlock;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;

/** A run in memory, ready to be read or written to disks. Closing it frees the memory. */
public final class TableImage implements AutoCloseable {
  private final MemoryBlock file;
  private final WrittenRun written;
  private final Memory memory;

  /** The pieces may be spilled, but need no checksums then: the run has its own. */
  private TableImage(
      RowCursor rows, Function<Consumer<MemorySegment>, RunWriter> newWriter, Memory memory) {
    this.memory = memory;
    List<MemoryBlock> pieces = new ArrayList<>();
    Consumer<MemorySegment> output =
        bytes ->
            pieces.add(
                memory.allocate(bytes.byteSize(), piece -> piece.unverified().copyFrom(bytes)));
    try (RunWriter writer = newWriter.apply(output)) {
      rows.drainTo(writer);
      written = writer.finish();
      file = memory.allocate(written.bytes());
      for (long end = file.size(); end > 0; memory.free(pieces.removeLast())) {
        end -= pieces.getLast().size();
        file.unverified().asSlice(end).copyFrom(pieces.getLast().unverified());
      }
    } finally {
      pieces.forEach(memory::free);
    }
  }

  /** Of rows that are in the {@link RowOrder} already. */
  public static TableImage ordered(RowCursor rows, RunSchema schema, RunContext context) {
    return new TableImage(rows, output -> new RunWriter(schema, context, output), context.memory());
  }

  /** Of rows that it first sorts. */
  public static TableImage sorted(
      RowCursor rows, RunSchema schema, RowMerge merge, RunContext context) {
    try (RunSorter sorter = new RunSorter(schema, context)) {
      rows.drainTo(sorter);
      return ordered(sorter.sorted(merge), schema, context);
    }
  }

  /** Of rows as they come, with no key. */
  public static TableImage unordered(RowCursor rows, List<Type> types, RunContext context) {
    return new TableImage(
        rows, output -> RunWriter.unordered(types, context, output), context.memory());
  }

  public static TableImage unordered(RowBlock block, Memory memory) {
    return unordered(RowCursor.of(block), block.types(), new RunContext(memory, block.symbols()));
  }

  /** They may have been on disk, so a reader must verify them against the {@link #part}. */
  public MemorySegment bytes() {
    return file.unverified();
  }

  public Statistics statistics() {
    return written.statistics();
  }

  /** The name of these bytes as one part of a table. */
  public Part part(long table, int partition, int ordinal) {
    return written.part(table, partition, ordinal);
  }

  /** A reader, for as long as this is open. */
  public TableFile open(SymbolDictionary symbols) {
    return TableFile.open(part(0, 0, 0), bytes(), symbols, memory.pager());
  }

  @Override
  public void close() {
    memory.free(file);
  }
}
