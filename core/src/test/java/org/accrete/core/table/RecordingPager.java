package org.accrete.core.table;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;
import org.accrete.core.memory.MemoryBlock;
import org.accrete.core.memory.Pager;

/** Passes on each stretch of a file that is asked for. */
record RecordingPager(boolean isReadingDisk, long capacityBytes, Consumer<MemorySegment> asked)
    implements Pager {
  /** For a node whose files are all cached. */
  RecordingPager(Consumer<MemorySegment> asked) {
    this(false, Long.MAX_VALUE, asked);
  }

  @Override
  public void readAhead(MemorySegment mapped) {
    asked.accept(mapped);
  }

  @Override
  public boolean isUnderPressure() {
    return false;
  }

  @Override
  public void pageIn(MemoryBlock block) {}

  @Override
  public void pageOut(MemoryBlock block) {}

  @Override
  public void prefetch(MemoryBlock block) {}
}
