package org.accrete.core.table;

import java.util.Arrays;

/** Lists each bucket's first group, given the groups' hashes in order, a window at a time. */
final class BucketDirectoryWriter {
  private static final int WINDOW_BUCKETS = 1024;

  private final PackedRows firstGroups;
  private final int bucketBits;
  private final int entries;
  private final long[][] window;
  private long groupsBefore;

  /** The list gets one more entry than there are buckets, which says where the last one ends. */
  BucketDirectoryWriter(PackedRows firstGroups, int bucketBits) {
    this.firstGroups = firstGroups;
    this.bucketBits = bucketBits;
    entries = (1 << bucketBits) + 1;
    window = new long[1][Math.min(WINDOW_BUCKETS, entries)];
  }

  void add(long[] hashes, int count) {
    long[] sizes = window[0];
    for (int i = 0; i < count; i++) {
      int bucket = KeyColumns.bucket(hashes[i], bucketBits);
      while (bucket >= firstGroups.size() + sizes.length) {
        writeWindow();
      }
      sizes[bucket - firstGroups.size()]++;
    }
  }

  void finish() {
    while (firstGroups.size() < entries) {
      writeWindow();
    }
  }

  private void writeWindow() {
    long[] sizes = window[0];
    for (int i = 0; i < sizes.length; i++) {
      long groups = sizes[i];
      KeyColumns.checkBucket(groups);
      sizes[i] = groupsBefore;
      groupsBefore += groups;
    }
    firstGroups.append(window, Math.min(sizes.length, entries - firstGroups.size()));
    Arrays.fill(sizes, 0);
  }
}
