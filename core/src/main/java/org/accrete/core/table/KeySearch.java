package org.accrete.core.table;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;

/** Finds keys and hashes among the groups of a run that has a key and some rows. */
final class KeySearch {
  private static final int PIECE = 512;

  /** A fuller bucket is searched by halving, so keys that were chosen to collide cost little. */
  private static final int MOST_TRIED = 16;

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  /** For each key that is still sought: its number, its next candidate, and its bucket's end. */
  private static final class Scratch {
    final int[] sought = new int[PIECE];
    final int[] candidates = new int[PIECE];
    final int[] ends = new int[PIECE];
    final long[] values = new long[PIECE];
    final long[] differences = new long[PIECE];
  }

  private final Run run;
  private final KeyDirectory directory;
  private final int[] key;

  /** Which key column is compared first: the widest that is no symbol, or else -1. */
  private final int lead;

  private final RowOrder order;
  private final boolean hashesMayRepeat;
  private final MergeSearch merging;

  KeySearch(Run run, KeyDirectory directory, SymbolDictionary symbols) {
    this.run = run;
    this.directory = directory;
    key = run.schema().key().stream().mapToInt(Integer::intValue).toArray();
    lead =
        IntStream.range(0, key.length)
            .filter(k -> run.types().get(key[k]) != Type.SYMBOL)
            .boxed()
            .max(Comparator.comparingInt(k -> run.width(key[k])))
            .orElse(-1);
    order = new RowOrder(run.schema().ofKey(), symbols);
    hashesMayRepeat = !run.schema().hashIdentifiesKey();
    merging = new MergeSearch(run, directory);
  }

  /** As {@link TableFile#find}. Each round tries the next groups of every bucket that is left. */
  void find(long[][] keys, long[] hashes, int count, int[] groups) {
    if (!hashesMayRepeat && merging.find(hashes, count, groups)) {
      return;
    }
    Scratch scratch = SCRATCH.get();
    for (int first = 0; first < count; first += PIECE) {
      int some = Math.min(PIECE, count - first);
      directory.bucketsOf(hashes, first, some, scratch.candidates);
      run.series(RunHeader.Extra.BUCKETS)
          .gatherPairs(scratch.candidates, some, scratch.values, scratch.differences);
      for (int left = begin(keys, hashes, first, some, groups, scratch); left > 0; ) {
        tryCandidates(keys, left, scratch);
        left = advance(left, groups, scratch);
      }
    }
  }

  private void tryCandidates(long[][] keys, int count, Scratch scratch) {
    if (lead < 0) {
      Arrays.fill(scratch.differences, 0, count, 0);
    } else {
      SelectionVectors.gather(keys[lead], scratch.sought, count, scratch.differences);
      run.series(key[lead]).seek(scratch.candidates, scratch.ends, count, scratch.differences);
    }
    for (int k = 0; k < key.length; k++) {
      if (k != lead) {
        run.gather(key[k], scratch.candidates, count, scratch.values);
        compare(keys[k], count, scratch);
      }
    }
  }

  /** The buckets' starts are in the scratch's values, and their ends in its differences. */
  private int begin(
      long[][] keys, long[] hashes, int first, int count, int[] groups, Scratch scratch) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int start = (int) scratch.values[i];
      int end = (int) scratch.differences[i];
      groups[first + i] = TableFile.ABSENT;
      if (hashesMayRepeat && directory.endsBlock(hashes[first + i])) {
        end = run.groups();
      }
      if (end - start > MOST_TRIED) {
        groups[first + i] = search(keys, hashes[first + i], first + i, start, end);
        end = start;
      }
      scratch.sought[left] = first + i;
      scratch.candidates[left] = start;
      scratch.ends[left] = end;
      left += (start - end) >>> 31;
    }
    return left;
  }

  private static void compare(long[] wanted, int count, Scratch scratch) {
    for (int i = 0; i < count; i++) {
      scratch.differences[i] |= scratch.values[i] ^ wanted[scratch.sought[i]];
    }
  }

  private static int advance(int count, int[] groups, Scratch scratch) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int missed = (int) ((scratch.differences[i] | -scratch.differences[i]) >> 63);
      int next = scratch.candidates[i] + 1;
      int end = scratch.ends[i];
      groups[scratch.sought[i]] = scratch.candidates[i] | missed;
      scratch.sought[left] = scratch.sought[i];
      scratch.candidates[left] = next;
      scratch.ends[left] = end;
      left += ((next - end) & missed) >>> 31;
    }
    return left;
  }

  private int search(long[][] keys, long hash, int row, int start, int end) {
    RowBatch pair = new RowBatch(key.length, 2);
    for (int k = 0; k < key.length; k++) {
      pair.columns[k][1] = keys[k][row];
    }
    pair.hashes[1] = hash;
    for (int low = start, high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      int side = order.compare(0, load(middle, pair), 0, pair, 1);
      if (side == 0) {
        return middle;
      }
      low = side < 0 ? middle + 1 : low;
      high = side < 0 ? high : middle;
    }
    return TableFile.ABSENT;
  }

  /** The first group whose hash is not below this one, or the number of groups. */
  int firstFrom(long hash) {
    RowBatch one = new RowBatch(key.length, 1);
    Series buckets = run.series(RunHeader.Extra.BUCKETS);
    int bucket = directory.bucketOf(hash);
    return BinarySearch.first(
        (int) buckets.get(bucket),
        (int) buckets.get(bucket + 1L),
        group -> Long.compareUnsigned(load(group, one).hashes[0], hash) >= 0);
  }

  HashRange hashes() {
    return new HashRange(load(0, new RowBatch(key.length, 1)).hashes[0], directory.lastHash());
  }

  /** Makes a group's key the batch's first row. */
  private RowBatch load(int group, RowBatch batch) {
    for (int k = 0; k < key.length; k++) {
      run.readStored(key[k], group, 1, batch.columns[k], 0);
    }
    order.key.hashAll(batch.columns, 1, batch.hashes);
    return batch;
  }
}
