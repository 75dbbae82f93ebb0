package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;
import java.util.Optional;

/**
 * Moves a {@link Memory}'s blocks between memory and disk. A block keeps its address and contents,
 * and can be used wherever it is, so only speed depends on these calls. Safe for any thread.
 */
public interface Pager {
  /** Systems read no further ahead than about this, however much they are asked to. */
  long READ_AHEAD_BYTES = 128 << 10;

  /** For memory that is never short. */
  Pager NONE =
      new Pager() {
        @Override
        public boolean isUnderPressure() {
          return false;
        }

        @Override
        public long capacityBytes() {
          return Long.MAX_VALUE;
        }

        @Override
        public void pageIn(MemoryBlock block) {}

        @Override
        public void pageOut(MemoryBlock block) {}

        @Override
        public void prefetch(MemoryBlock block) {}
      };

  /** Whether the machine cannot cache what the node is using, so that random access is ruinous. */
  boolean isUnderPressure();

  /** Whether even reading at random is ruinous, and not only writing to what has been spilled. */
  default boolean isThrashing() {
    return isUnderPressure();
  }

  /** Whether the page cache has room for mapped files of this size. */
  default boolean canCache(long bytes) {
    return !isThrashing();
  }

  /**
   * Lends spare, zeroed memory to a cache, if there is enough. The block never spills, and counts
   * towards no quota. Before anything else would spill, {@code recall} is run on any thread, and
   * must {@link #giveBack} the block.
   */
  default Optional<MemoryBlock> borrow(long bytes, Runnable recall) {
    return Optional.empty();
  }

  default void giveBack(MemoryBlock borrowed) {}

  /** Whether the block is on disk, and could be paged in. */
  default boolean isSpilled(MemoryBlock block) {
    return false;
  }

  /** How much can be in memory at once. */
  long capacityBytes();

  /**
   * Brings a block into memory, if there is room. No other thread may use it meanwhile.
   *
   * @throws CorruptSpill if the disk fails or has changed the contents
   */
  void pageIn(MemoryBlock block);

  /** Moves a block to disk, if there is room. No other thread may use it meanwhile. */
  void pageOut(MemoryBlock block);

  /** Says that a block is about to be read through, where it lies. */
  void prefetch(MemoryBlock block);

  /**
   * Whether the node has lately had to read from its disk. If not, its files are probably all
   * cached, and asking for their pages would only cost time.
   */
  default boolean isReadingDisk() {
    return false;
  }

  /** As {@link #prefetch}, for a stretch of a mapped file. */
  default void readAhead(MemorySegment mapped) {}
}
