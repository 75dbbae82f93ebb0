package org.accrete.core.table;

import java.util.Optional;
import java.util.function.LongFunction;
import org.accrete.core.memory.MemoryBlock;

/** Keeps a {@link KeyTable} of a run that is probed often, and whose hashes identify its keys. */
final class CachedKeys extends ProbeCache<KeyTable> {
  /**
   * Adding so many keys to the table, in fresh memory, takes as long as it then saves in one
   * search.
   */
  private static final int KEYS_ADDED_PER_PROBE = 3;

  CachedKeys(PackedSeries keys) {
    super(keys);
  }

  /** As {@link KeyTable#find}, or else says false. */
  synchronized boolean find(long[] hashes, int from, int count, int[] groups) {
    KeyTable table = copyFor(count);
    if (table != null) {
      table.find(hashes, from, from + count, groups);
    }
    return table != null;
  }

  @Override
  boolean wouldHavePaid(long probed) {
    return probed * KEYS_ADDED_PER_PROBE > packed.size();
  }

  @Override
  Optional<KeyTable> begin(LongFunction<Optional<MemoryBlock>> room) {
    return KeyTable.begin(packed, room);
  }
}
