package org.accrete.runtime.pass;

import java.util.Arrays;
import org.accrete.core.table.Part;

/**
 * Where each partition's rows lie in a file. It lists only the partitions that have some, so a
 * small file costs little however many there are.
 */
final class Ranges {
  final Part file;

  /** A partition in the high half, and its range's place in {@link #starts} in the low. */
  private long[] entries = new long[4];

  private int[] starts = new int[5];
  private int size;
  private int lastPartition = -1;
  private boolean rises = true;

  Ranges(Part file) {
    this.file = file;
  }

  private Ranges(Part file, Ranges noted) {
    this.file = file;
    size = noted.size;
    entries = Arrays.copyOf(noted.entries, size);
    starts = Arrays.copyOf(noted.starts, size + 1);
    Arrays.sort(entries);
  }

  /** Notes the partition of the next row. */
  void add(int partition) {
    if (partition != lastPartition) {
      if (size == entries.length) {
        entries = Arrays.copyOf(entries, 2 * size);
        starts = Arrays.copyOf(starts, 2 * size + 1);
      }
      rises &= partition > lastPartition;
      lastPartition = partition;
      entries[size] = (long) partition << Integer.SIZE | size;
      size++;
      starts[size] = starts[size - 1];
    }
    starts[size]++;
  }

  /** Whether the partitions have come in order, which shows that none has two ranges. */
  boolean rises() {
    return rises;
  }

  /** The ranges so far, which can be looked up, as those of this file. */
  Ranges finishedIn(Part written) {
    return new Ranges(written, this);
  }

  int start(int partition) {
    int at = find(partition);
    return at < 0 ? 0 : starts[at];
  }

  int length(int partition) {
    int at = find(partition);
    return at < 0 ? 0 : starts[at + 1] - starts[at];
  }

  private int find(int partition) {
    int found = Arrays.binarySearch(entries, (long) partition << Integer.SIZE);
    int at = found < 0 ? -1 - found : found;
    return at < size && entries[at] >>> Integer.SIZE == partition ? (int) entries[at] : -1;
  }
}
