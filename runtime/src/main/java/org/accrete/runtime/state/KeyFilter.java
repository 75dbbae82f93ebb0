package org.accrete.runtime.state;

import org.accrete.core.columns.SecretHash;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.NativeArray;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.TableFile;

/**
 * A blocked Bloom filter of one run's keys. It takes a byte for each, reads one word for a test,
 * and passes about one absent key in thirty.
 */
final class KeyFilter implements AutoCloseable {
  private static final int KEYS_PER_WORD = 8;

  private final NativeArray words;
  private final int wordCount;

  /** Holds the result of reads that only warm the cache, so that they are not elided. */
  @SuppressWarnings("unused")
  private int touched;

  private KeyFilter(int keys, Memory memory) {
    wordCount = keys / KEYS_PER_WORD + 1;
    words = new NativeArray(memory);
    words.reserve(wordCount);
  }

  /** The run's key must be its leading columns. */
  static KeyFilter of(TableFile run, Memory memory) {
    int keyWidth = run.schema().key().size();
    long[][] keys = new long[keyWidth][RowList.BLOCK_ROWS];
    long[] hashes = new long[RowList.BLOCK_ROWS];
    KeyFilter filter = new KeyFilter(run.rows(), memory);
    try {
      for (int first = 0; first < run.rows(); first += hashes.length) {
        int count = Math.min(hashes.length, run.rows() - first);
        for (int column = 0; column < keyWidth; column++) {
          run.read(column, first, count, keys[column]);
        }
        SecretHash.ofRows(keys, keyWidth, count, hashes);
        filter.add(hashes, count);
      }
    } catch (RuntimeException e) {
      filter.close();
      throw e;
    }
    return filter;
  }

  private void add(long[] hashes, int count) {
    prefetch(hashes, count);
    for (int i = 0; i < count; i++) {
      int word = wordOf(hashes[i]);
      words.set(word, words.get(word) | bitsOf(hashes[i]));
    }
  }

  /** Lists the keys that the run may have, given their {@link SecretHash}es, and says how many. */
  int pass(long[] hashes, int count, int[] passed) {
    prefetch(hashes, count);
    int listed = 0;
    for (int i = 0; i < count; i++) {
      passed[listed] = i;
      listed += (bitsOf(hashes[i]) & ~words.get(wordOf(hashes[i]))) == 0 ? 1 : 0;
    }
    return listed;
  }

  private void prefetch(long[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += words.touch(wordOf(hashes[i]));
    }
    touched = sum;
  }

  private int wordOf(long hash) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  @Override
  public void close() {
    words.close();
  }
}
