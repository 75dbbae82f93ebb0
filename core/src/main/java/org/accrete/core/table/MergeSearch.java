package org.accrete.core.table;

import java.util.Arrays;
import org.accrete.core.columns.Hashing;

/**
 * Finds keys that come in a run's own order, and close together, by walking through its keys: a
 * merge join. That is how a scan meets a table that has the same key.
 */
final class MergeSearch {
  private static final int PIECE = 512;

  /** For fewer keys, finding where to start costs too much. */
  private static final int FEWEST_KEYS = 32;

  /** Passing more groups than this for each key takes longer than looking it up. */
  private static final int MOST_GROUPS_PER_KEY = 2;

  private static final ThreadLocal<long[]> SCRATCH = ThreadLocal.withInitial(() -> new long[PIECE]);

  private final Run run;
  private final KeyDirectory directory;

  /** The run's hashes must identify its keys. */
  MergeSearch(Run run, KeyDirectory directory) {
    this.run = run;
    this.directory = directory;
  }

  /** As {@link TableFile#find}, or else says false. */
  boolean find(long[] hashes, int count, int[] groups) {
    if (count < FEWEST_KEYS || !rise(hashes, count)) {
      return false;
    }
    Series buckets = run.series(RunHeader.Extra.BUCKETS);
    int first = (int) buckets.get(directory.bucketOf(hashes[0]));
    int end = (int) buckets.get(directory.bucketOf(hashes[count - 1]) + 1L);
    if (end - first > MOST_GROUPS_PER_KEY * count) {
      return false;
    }
    long[] own = SCRATCH.get();
    int done = 0;
    for (int group = first; group < end; group += PIECE) {
      int some = Math.min(PIECE, end - group);
      run.readStored(run.schema().key().getFirst(), group, some, own, 0);
      Hashing.hashEach(own, 0, some);
      done = merge(hashes, done, count, own, some, group, groups);
    }
    Arrays.fill(groups, done, count, TableFile.ABSENT);
    return true;
  }

  private static boolean rise(long[] hashes, int count) {
    for (int i = 1; i < count; i++) {
      if (Long.compareUnsigned(hashes[i], hashes[i - 1]) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first key that lies beyond these groups. */
  private static int merge(
      long[] hashes, int from, int to, long[] own, int size, int firstGroup, int[] groups) {
    int key = from;
    for (int at = 0; key < to && at < size; ) {
      long sought = hashes[key] + Long.MIN_VALUE;
      long here = own[at] + Long.MIN_VALUE;
      groups[key] = sought == here ? firstGroup + at : TableFile.ABSENT;
      key += sought <= here ? 1 : 0;
      at += sought > here ? 1 : 0;
    }
    return key;
  }
}
