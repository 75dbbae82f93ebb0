package org.accrete.runtime.memory;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.Pager;
import org.accrete.core.memory.Reservation;

/**
 * What one partition touches at random: the blocks of its stores, and the tables that it probes. It
 * moves them into memory and out again a step at a time.
 */
public final class WorkingSet implements Memory {
  private static final long STEP_BYTES = 4 << 20;

  private final Memory memory;
  private final int partitions;
  private final List<MemorySegment> tables = new ArrayList<>();
  private final SequencedSet<MemoryBlock> inside = new LinkedHashSet<>();
  private final SequencedSet<MemoryBlock> outside = new LinkedHashSet<>();
  private BooleanSupplier storesFlush = () -> false;
  private long bytes;
  private int tablesRead;
  private long position;
  private volatile boolean byPage;

  /** The node has so many partitions in all. */
  public WorkingSet(Memory memory, int partitions) {
    this.partitions = partitions;
    this.memory = memory;
  }

  public synchronized void probes(MemorySegment table) {
    tables.add(table);
    bytes += table.byteSize();
  }

  public synchronized long bytes() {
    return bytes;
  }

  /** From now on, this says whether the stores keep themselves small by flushing runs. */
  public void setStoresFlush(BooleanSupplier flush) {
    storesFlush = flush;
  }

  /** The stores' bytes, if they flush and so need no turn in memory. */
  public long flushableBytes() {
    return storesFlush.getAsBoolean() ? storeBytes() : 0;
  }

  /** Without the tables. */
  public synchronized long storeBytes() {
    return bytes - tables.stream().mapToLong(MemorySegment::byteSize).sum();
  }

  @Override
  public MemoryBlock allocate(long size) {
    return add(memory.allocate(size));
  }

  @Override
  public MemoryBlock allocateCold(long size) {
    return add(memory.allocateCold(size));
  }

  private synchronized MemoryBlock add(MemoryBlock block) {
    inside.add(block);
    bytes += block.size();
    return block;
  }

  @Override
  public synchronized void free(MemoryBlock block) {
    inside.remove(block);
    outside.remove(block);
    bytes -= block.size();
    memory.free(block);
  }

  @Override
  public long fairShareBytes() {
    return pager().capacityBytes() / Math.max(1, partitions);
  }

  public void readByPage(boolean wanted) {
    byPage = wanted;
  }

  @Override
  public boolean isReadByPage() {
    return byPage;
  }

  @Override
  public Reservation reserve() {
    return memory.reserve();
  }

  @Override
  public Pager pager() {
    return memory.pager();
  }

  /** Starts over, since a block that was wanted in memory may have found no room there. */
  public synchronized void beginPagingIn(boolean withTables) {
    outside.addAll(inside);
    inside.clear();
    tablesRead = withTables ? 0 : tables.size();
    position = 0;
  }

  /** Says whether there was anything left to move. */
  public synchronized boolean pageIn() {
    return pageInStores() || readTables();
  }

  /** As {@link #pageIn}, but without the tables. */
  public synchronized boolean pageInStores() {
    return move(outside, inside, memory.pager()::pageIn);
  }

  /** Says whether there was anything left to move. */
  public synchronized boolean pageOut() {
    return move(inside, outside, memory.pager()::pageOut);
  }

  /** Has the system read what is on disk into its cache. */
  public synchronized void prefetch() {
    inside.forEach(memory.pager()::prefetch);
    outside.forEach(memory.pager()::prefetch);
  }

  private static boolean move(
      SequencedSet<MemoryBlock> from, Set<MemoryBlock> to, Consumer<MemoryBlock> how) {
    boolean any = !from.isEmpty();
    for (long moved = 0; moved < STEP_BYTES && !from.isEmpty(); ) {
      MemoryBlock block = from.removeFirst();
      to.add(block);
      how.accept(block);
      moved += block.size();
    }
    return any;
  }

  private boolean readTables() {
    if (tablesRead == tables.size()) {
      return false;
    }
    MemorySegment table = tables.get(tablesRead);
    long end = Math.min(table.byteSize(), position + STEP_BYTES);
    for (; table.isMapped() && position < end; position += Pager.READ_AHEAD_BYTES) {
      table.asSlice(position, Math.min(Pager.READ_AHEAD_BYTES, end - position)).load();
    }
    tablesRead += end == table.byteSize() ? 1 : 0;
    position = end == table.byteSize() ? 0 : end;
    return true;
  }
}
