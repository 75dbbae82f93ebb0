package org.accrete.core.memory;

import java.lang.foreign.MemorySegment;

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
        public void pageIn(MemorySegment block) {}

        @Override
        public void pageOut(MemorySegment block) {}

        @Override
        public void prefetch(MemorySegment block) {}
      };

  /** Whether the machine cannot cache what the node is using, so that random access is ruinous. */
  boolean isUnderPressure();

  /** Whether even reading at random is ruinous, and not only writing to what has been spilled. */
  default boolean isThrashing() {
    return isUnderPressure();
  }

  /** Whether most of the memory is known to be free, so that space may be spent for speed. */
  default boolean isKnownToBeAmple() {
    return false;
  }

  /** Whether the block is known to be on disk. */
  default boolean isSpilled(MemorySegment block) {
    return false;
  }

  /** How much can be in memory at once. */
  long capacityBytes();

  /**
   * Brings a block into memory, if there is room. No other thread may use it meanwhile.
   *
   * @throws MemoryExhausted if the disk fails, and the contents are lost
   */
  void pageIn(MemorySegment block);

  /** Moves a block to disk, if there is room. No other thread may write to it meanwhile. */
  void pageOut(MemorySegment block);

  /** Says that a block is about to be read through, where it lies. */
  void prefetch(MemorySegment block);
}
