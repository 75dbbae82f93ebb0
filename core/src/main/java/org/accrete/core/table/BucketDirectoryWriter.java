package org.accrete.core.table;

import java.util.Arrays;

/** Writes each bucket's first group, given the groups' hashes in order, a window at a time. */
final class BucketDirectoryWriter {
  private static final int WINDOW_BUCKETS = 1024;

  private final PackedField.Accessor field;
  private final int bucketBits;
  private final int buckets;
  private final long[] window;
  private int windowStart;
  private long groupsBefore;

  BucketDirectoryWriter(PackedField.Accessor field, TableHeader header) {
    this.field = field;
    bucketBits = header.bucketBits();
    buckets = header.buckets().count();
    window = new long[Math.min(WINDOW_BUCKETS, buckets)];
  }

  void add(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      int bucket = KeyColumns.bucket(hashes[i], bucketBits);
      while (bucket >= windowStart + window.length) {
        writeWindow();
      }
      window[bucket - windowStart]++;
    }
  }

  void finish() {
    while (windowStart < buckets) {
      writeWindow();
    }
  }

  private void writeWindow() {
    for (int i = 0; i < window.length; i++) {
      long groups = window[i];
      window[i] = groupsBefore;
      groupsBefore += groups;
    }
    field.write(windowStart, window, Math.min(window.length, buckets - windowStart));
    windowStart += window.length;
    Arrays.fill(window, 0);
  }
}
