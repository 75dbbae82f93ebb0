package org.accrete.runtime.state;

import java.util.Arrays;
import org.accrete.core.columns.SecretHash;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.memory.FrozenWords;
import org.accrete.core.memory.Memory;
import org.accrete.core.memory.RowList;
import org.accrete.core.table.KeyColumns;
import org.accrete.core.table.TableFile;

/**
 * A blocked Bloom filter of one run's keys. It takes a byte for each, reads one word for a test,
 * and passes about one absent key in twenty-five.
 *
 * <p>Each stretch of the run has a <em>segment</em> of the filter, which is built in the
 * processor's cache and then written once. So a filter that has spilled is written in order.
 */
final class KeyFilter implements AutoCloseable {
  static final int SEGMENT_KEYS = 1 << 17;
  private static final int KEYS_PER_LINE = 64;

  private final FrozenWords words;
  private final KeyColumns key;
  private final int segmentKeys;
  private final int segmentLines;

  /** The routing hash of each segment's last key, with its sign flipped so that they ascend. */
  private final long[] fences;

  private KeyFilter(TableFile run, Memory memory) {
    key = KeyColumns.leading(run.types(), run.schema().key().size());
    fences = new long[Math.max(1, Math.ceilDiv(run.rows(), SEGMENT_KEYS))];
    segmentKeys = Math.ceilDiv(run.rows(), fences.length);
    segmentLines = segmentKeys / KEYS_PER_LINE + 1;
    words = new FrozenWords(fences.length * segmentLines, memory);
  }

  /** The run's key must be its leading columns. */
  static KeyFilter of(TableFile run, Memory memory) {
    KeyFilter filter = new KeyFilter(run, memory);
    try {
      filter.fill(run);
    } catch (RuntimeException e) {
      filter.close();
      throw e;
    }
    return filter;
  }

  private void fill(TableFile run) {
    long[][] keys = new long[key.columns().length][RowList.BLOCK_ROWS];
    long[] hashes = new long[RowList.BLOCK_ROWS];
    long[] bits = new long[FrozenWords.place(segmentLines, 0)];
    for (int segment = 0, row = 0; segment < fences.length; segment++) {
      int count = 0;
      for (int end = row + Math.min(segmentKeys, run.rows() - row); row < end; row += count) {
        count = Math.min(hashes.length, end - row);
        for (int column = 0; column < keys.length; column++) {
          run.read(column, row, count, keys[column]);
        }
        SecretHash.ofRows(keys, keys.length, count, hashes);
        for (int i = 0; i < count; i++) {
          bits[placeOf(0, hashes[i])] |= bitsOf(hashes[i]);
        }
      }
      words.append(bits);
      Arrays.fill(bits, 0);
      key.hashAll(keys, count, hashes);
      fences[segment] = hashes[Math.max(0, count - 1)] ^ Long.MIN_VALUE;
    }
  }

  /**
   * Lists the keys that the run may have in {@code scratch.chosen}, and says how many. {@code
   * scratch.hashes} must have their {@link SecretHash}es.
   */
  int pass(long[][] keys, int count, ScratchBuffers scratch) {
    int[] places = scratch.rows;
    long[] onFence = scratch.mismatches;
    findSegments(keys, count, places, onFence);
    for (int i = 0; i < count; i++) {
      places[i] = placeOf(places[i], scratch.hashes[i]);
    }
    words.gather(places, count, scratch.values);
    int listed = 0;
    for (int i = 0; i < count; i++) {
      scratch.chosen[listed] = i;
      listed += (bitsOf(scratch.hashes[i]) & ~(scratch.values[i] | onFence[i])) == 0 ? 1 : 0;
    }
    return listed;
  }

  /** Keys with a fence's hash may lie on both sides of it, so {@code onFence} is all ones. */
  private void findSegments(long[][] keys, int count, int[] segments, long[] onFence) {
    Arrays.fill(segments, 0, count, 0);
    if (fences.length == 1) {
      Arrays.fill(onFence, 0, count, 0);
      return;
    }
    long[] hashes = onFence;
    key.hashAll(keys, count, hashes);
    for (int left = fences.length; left > 1; left -= left / 2) {
      int half = left / 2;
      for (int i = 0; i < count; i++) {
        long fence = fences[segments[i] + half - 1];
        segments[i] += half & (int) -SelectionVectors.isLess(fence, hashes[i] ^ Long.MIN_VALUE);
      }
    }
    for (int i = 0; i < count; i++) {
      onFence[i] = fences[segments[i]] == (hashes[i] ^ Long.MIN_VALUE) ? -1 : 0;
    }
  }

  private int placeOf(int segment, long hash) {
    int line = (int) (((hash >>> Integer.SIZE) * segmentLines) >>> Integer.SIZE);
    int word = (((int) hash >>> 24) * FrozenWords.PER_LINE) >>> Byte.SIZE;
    return FrozenWords.place(segment * segmentLines + line, word);
  }

  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }

  @Override
  public void close() {
    words.close();
  }
}
