package org.accrete.core.table;

import java.util.Objects;

/** The routing hashes from {@code first} to {@code last}, both included, as unsigned numbers. */
public record HashRange(long first, long last) {
  public static final HashRange ALL = new HashRange(0, -1);

  public HashRange {
    if (Long.compareUnsigned(first, last) > 0) {
      throw new IllegalArgumentException("a range of hashes cannot be empty");
    }
  }

  /** The hashes that {@link Hashing#partition} sends to this partition. */
  public static HashRange ofPartition(int partition, int partitions) {
    Objects.checkIndex(partition, partitions);
    return new HashRange(start(partition, partitions), start(partition + 1, partitions) - 1);
  }

  private static long start(long partition, int partitions) {
    return Math.ceilDiv(partition << Integer.SIZE, partitions) << Integer.SIZE;
  }

  boolean overlaps(HashRange other) {
    return Long.compareUnsigned(first, other.last) <= 0
        && Long.compareUnsigned(other.first, last) <= 0;
  }
}
