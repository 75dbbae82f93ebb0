package org.accrete.runtime.state;

import java.util.Optional;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.Rows;
import org.jspecify.annotations.Nullable;

/**
 * Numbers groups from 0. If an index has the same key, its groups keep their numbers there, and
 * only the others are hashed.
 */
final class GroupNumbers implements AutoCloseable {
  private final @Nullable IndexKeys indexKeys;
  private final int indexed;
  private final Rows others;
  private final RowHashIndex hashed;
  private final ScratchBuffers scratch;
  private int[] missing = {};
  private int[] missingNumbers = {};
  private long[][] missingKeys = {};

  GroupNumbers(int keyWidth, Optional<IndexKeys> index, ScratchBuffers scratch) {
    this.scratch = scratch;
    indexKeys = index.filter(keys -> keys.count() > 0 && keys.count() < Rows.MAX_ROWS).orElse(null);
    indexed = indexKeys == null ? 0 : indexKeys.count();
    others = new Rows(scratch.factMemory, keyWidth);
    hashed = new RowHashIndex(others, keyWidth, scratch);
  }

  /** Every number so far is below this. */
  int limit() {
    return indexed + others.size();
  }

  /** Gives the number of the group in each row's leading columns. */
  void find(long[][] columns, int count, int[] numbers) {
    if (indexKeys == null) {
      hashed.findOrAdd(columns, count, numbers);
      return;
    } else if (missing.length < count) {
      missing = new int[scratch.vectorRows];
      missingNumbers = new int[scratch.vectorRows];
      missingKeys = new long[others.width()][scratch.vectorRows];
    }
    indexKeys.find(columns, count, scratch.hashes, numbers);
    int absent = 0;
    for (int i = 0; i < count; i++) {
      missing[absent] = i;
      absent += numbers[i] >>> 31;
    }
    SelectionVectors.gather(columns, missing, absent, missingKeys);
    hashed.findOrAdd(missingKeys, absent, missingNumbers);
    for (int i = 0; i < absent; i++) {
      numbers[missing[i]] = indexed + missingNumbers[i];
    }
  }

  @Override
  public void close() {
    others.close();
    hashed.close();
  }
}
