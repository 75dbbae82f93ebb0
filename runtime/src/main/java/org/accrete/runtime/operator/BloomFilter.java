package org.accrete.runtime.operator;

import org.accrete.core.columns.Hashing;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.RunList;
import org.accrete.core.table.TableFile;

/**
 * One bit for each key of a small table, with many clear bits between. A scan that looks for a few
 * keys among millions of rows rules nearly all of them out here, with one multiplication each.
 */
final class BloomFilter {
  /** More would not stay in the processor's cache. */
  private static final int MOST_LOG_WORDS = 17;

  /** With more keys, over a fifth of the bits would be set. */
  static final int MOST_KEYS = 16 << MOST_LOG_WORDS;

  private static final int LOG_BITS_PER_KEY = 6;

  private final NativeArray words;
  private final int logBits;

  /** The table must have one key column, and {@code block} is room to work in. */
  BloomFilter(RunList index, long[] block, PartitionContext partition) {
    int logWords = Math.min(MOST_LOG_WORDS, KeyColumns.bitsFor(index.groups()));
    logBits = logWords + LOG_BITS_PER_KEY;
    words = partition.newWorkArray();
    words.reserve(1 << logWords);
    index.runs().forEach(file -> add(file, block));
  }

  private void add(TableFile file, long[] block) {
    int column = file.schema().key().getFirst();
    for (int first = 0; first < file.groups(); first += block.length) {
      int count = Math.min(block.length, file.groups() - first);
      file.readStored(column, first, count, block, 0);
      for (int i = 0; i < count; i++) {
        int bit = bit(block[i]);
        words.set(bit / Long.SIZE, words.get(bit / Long.SIZE) | 1L << bit);
      }
    }
  }

  /** Lists the rows whose value may be a key, and says how many there are. */
  int pass(long[] values, int count, int[] rows) {
    int passed = 0;
    for (int row = 0; row < count; row++) {
      int bit = bit(values[row]);
      if ((words.get(bit >>> LOG_BITS_PER_KEY) >>> bit & 1) != 0) {
        rows[passed++] = row;
      }
    }
    return passed;
  }

  private int bit(long value) {
    return Hashing.slot(value, logBits);
  }
}
