package org.accrete.core.table;

import org.accrete.core.columns.SelectionVectors;
import org.accrete.core.columns.SymbolDictionary;
import org.jspecify.annotations.Nullable;

/**
 * Finds keys and hashes among the groups of a run that has a key and some rows. It is an
 * interpolation search: the directory gives a hash's bucket, and how far into the bucket it lies.
 * That is the right group two times in three, and otherwise nearly always its neighbour.
 */
final class KeySearch {
  private static final int PIECE = 1024;

  private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

  /** For each key that is still sought: its number, the groups that it may be, and one of those. */
  private static final class Scratch {
    final int[] sought = new int[PIECE];
    final int[] lows = new int[PIECE];
    final int[] ends = new int[PIECE];
    final int[] candidates = new int[PIECE];
    final int[] missed = new int[PIECE];
    final long[] hashes = new long[PIECE];
    final long[] firsts = new long[PIECE];
    final long[] seconds = new long[PIECE];
    long[][] columns = {};
  }

  private final Run run;
  private final KeyDirectory directory;
  private final @Nullable CachedKeys cached;
  private final int[] key;
  private final RowOrder order;
  private final boolean hashesMayRepeat;
  private final MergeSearch merging;

  KeySearch(
      Run run, KeyDirectory directory, @Nullable CachedKeys cached, SymbolDictionary symbols) {
    this.cached = cached;
    this.run = run;
    this.directory = directory;
    key = run.schema().key().stream().mapToInt(Integer::intValue).toArray();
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
    if (scratch.columns.length < key.length) {
      scratch.columns = new long[key.length][PIECE];
    }
    for (int first = 0; first < count; first += PIECE) {
      int some = Math.min(PIECE, count - first);
      if (cached != null && cached.find(hashes, first, some, groups)) {
        findListed(keys, hashes, listUnknown(groups, first, some, scratch.sought), groups, false);
      } else {
        for (int i = 0; i < some; i++) {
          scratch.sought[i] = first + i;
        }
        findListed(keys, hashes, some, groups, true);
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

  /**
   * The scratch lists the keys. Each round tries one group for every key that is left. Those that a
   * {@link KeyTable} leaves over are too few to be worth caching anything for.
   */
  private void findListed(long[][] keys, long[] hashes, int count, int[] groups, boolean caches) {
    Scratch scratch = SCRATCH.get();
    SelectionVectors.gather(hashes, scratch.sought, count, scratch.hashes);
    directory.bucketsOf(scratch.hashes, count, scratch.candidates);
    (caches ? run.series(RunHeader.Extra.BUCKETS) : run.extra(RunHeader.Extra.BUCKETS))
        .gatherPairs(scratch.candidates, count, scratch.firsts, scratch.seconds);
    for (int left = begin(count, groups, scratch); left > 0; ) {
      if (caches) {
        gatherKeys(left, scratch);
      } else {
        run.packed(key[0]).gather(scratch.candidates, left, scratch.columns[0]);
      }
      order.key.hashAll(scratch.columns, left, scratch.hashes);
      if (hashesMayRepeat) {
        settleTies(keys, hashes, left, scratch);
      }
      left = narrow(hashes, listMissed(hashes, left, groups, scratch), scratch);
    }
  }

  private void gatherKeys(int count, Scratch scratch) {
    for (int k = 0; k < key.length; k++) {
      run.gather(key[k], scratch.candidates, count, scratch.columns[k]);
    }
  }

  /** The scratch has each bucket's bounds, and in place of the hash its fraction of the bucket. */
  private static int begin(int count, int[] groups, Scratch scratch) {
    int left = 0;
    for (int i = 0; i < count; i++) {
      int row = scratch.sought[i];
      int low = (int) scratch.firsts[i];
      int end = (int) scratch.seconds[i];
      groups[row] = TableFile.ABSENT;
      scratch.sought[left] = row;
      scratch.lows[left] = low;
      scratch.ends[left] = end;
      scratch.candidates[left] =
          low + (int) Math.unsignedMultiplyHigh(scratch.hashes[i], end - low);
      left += (low - end) >>> 31;
    }
    return left;
  }

  /**
   * Replaces each candidate that has the right hash and another key by the answer. Groups of one
   * hash may go on past their bucket. Halving them keeps keys that were chosen to collide cheap.
   */
  private void settleTies(long[][] keys, long[] hashes, int count, Scratch scratch) {
    for (int k = 0; k < key.length; k++) {
      long[] tried = scratch.columns[k];
      for (int i = 0; i < count; i++) {
        int row = scratch.sought[i];
        long difference = k == 0 ? 0 : scratch.firsts[i];
        scratch.firsts[i] = difference | (tried[i] ^ keys[k][row]);
      }
    }
    for (int i = 0; i < count; i++) {
      int row = scratch.sought[i];
      if (isNotZero(scratch.firsts[i]) > isNotZero(scratch.hashes[i] ^ hashes[row])) {
        scratch.candidates[i] = search(keys, hashes[row], row, scratch.lows[i], run.groups());
      }
    }
  }

  /** Gives the keys whose candidates have their hashes those groups, and lists the others. */
  private static int listMissed(long[] hashes, int count, int[] groups, Scratch scratch) {
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int row = scratch.sought[i];
      int isMissed = isNotZero(scratch.hashes[i] ^ hashes[row]);
      groups[row] = scratch.candidates[i] | -isMissed;
      scratch.missed[listed] = i;
      listed += isMissed;
    }
    return listed;
  }

  /** The next candidate is the neighbour, or among many groups a quarter of the way on. */
  private static int narrow(long[] hashes, int count, Scratch scratch) {
    int left = 0;
    for (int at = 0; at < count; at++) {
      int i = scratch.missed[at];
      int row = scratch.sought[i];
      int tried = scratch.candidates[i];
      int goesUp = Long.compareUnsigned(scratch.hashes[i], hashes[row]) >> 31;
      int low = ((tried + 1) & goesUp) | (scratch.lows[i] & ~goesUp);
      int end = (scratch.ends[i] & goesUp) | (tried & ~goesUp);
      int step = 1 + ((end - low) >> 2);
      scratch.sought[left] = row;
      scratch.lows[left] = low;
      scratch.ends[left] = end;
      scratch.candidates[left] = tried - ((step ^ goesUp) - goesUp);
      left += (low - end) >>> 31;
    }
    return left;
  }

  private static int isNotZero(long value) {
    return (int) ((value | -value) >>> 63);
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
