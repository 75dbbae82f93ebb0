package org.accrete.core.table;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;
import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.accrete.core.columns.Type;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable CachedKeys cached;
  private final int[] key;

  /** Which key column is compared first: the widest that is no symbol, or else -1. */
  private final int lead;

  private final RowOrder order;
  private final boolean hashesMayRepeat;
  private final MergeSearch merging;

  KeySearch(
      Run run, KeyDirectory directory, @Nullable CachedKeys cached, SymbolDictionary symbols) {
    this.cached = cached;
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

  /** As {@link TableFile#find}. */
  void find(long[][] keys, long[] hashes, int count, int[] groups) {
    if (!hashesMayRepeat && merging.find(hashes, count, groups)) {
      return;
    }
    Scratch scratch = SCRATCH.get();
    for (int first = 0; first < count; first += PIECE) {
      int some = Math.min(PIECE, count - first);
      if (cached != null && cached.find(hashes, first, some, groups)) {
        // These are too few to be worth unpacking anything for.
        int unknown = listUnknown(groups, first, some, scratch.sought);
        findListed(
            keys, hashes, unknown, groups, run.extra(RunHeader.Extra.BUCKETS), cached.packed);
      } else {
        for (int i = 0; i < some; i++) {
          scratch.sought[i] = first + i;
        }
        Series leading = run.series(key[Math.max(0, lead)]);
        findListed(keys, hashes, some, groups, run.series(RunHeader.Extra.BUCKETS), leading);
      }
    }
  }

  private static int listUnknown(int[] groups, int first, int count, int[] sought) {
    int unknown = 0;
    for (int i = first; i < first + count; i++) {
      sought[unknown] = i;
      unknown += (groups[i] - KeyTable.UNKNOWN - 1) >>> 31;
    }
    return unknown;
  }

  /** The scratch lists the keys. Each round tries the next groups of every bucket that is left. */
  private void findListed(
      long[][] keys, long[] hashes, int count, int[] groups, Series buckets, Series leading) {
    Scratch scratch = SCRATCH.get();
    SelectionVectors.gather(hashes, scratch.sought, count, scratch.values);
    directory.bucketsOf(scratch.values, 0, count, scratch.candidates);
    buckets.gatherPairs(scratch.candidates, count, scratch.values, scratch.differences);
    for (int left = begin(keys, hashes, count, groups, scratch); left > 0; ) {
      tryCandidates(keys, leading, left, scratch);
      left = advance(left, groups, scratch);
    }
  }

  private void tryCandidates(long[][] keys, Series leading, int count, Scratch scratch) {
    if (lead < 0) {
      Arrays.fill(scratch.differences, 0, count, 0);
    } else {
      SelectionVectors.gather(keys[lead], scratch.sought, count, scratch.differences);
      leading.seek(scratch.candidates, scratch.ends, count, scratch.differences);
    }
    for (int k = 0; k < key.length; k++) {
      if (k != lead) {
        run.gather(key[k], scratch.candidates, count, scratch.values);
        compare(keys[k], count, scratch);
      }
    }
  }

  /** The buckets' starts are in the scratch's values, and their ends in its differences. */
  private int begin(long[][] keys, long[] hashes, int count, int[] groups, Scratch scratch) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = scratch.sought[i];
      int start = (int) scratch.values[i];
      int end = (int) scratch.differences[i];
      groups[row] = TableFile.ABSENT;
      if (hashesMayRepeat && directory.endsBlock(hashes[row])) {
        end = run.groups();
      }
      if (end - start > MOST_TRIED) {
        groups[row] = search(keys, hashes[row], row, start, end);
        end = start;
      }
      scratch.sought[left] = row;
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
