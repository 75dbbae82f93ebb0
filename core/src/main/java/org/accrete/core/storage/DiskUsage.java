package org.accrete.core.storage;

import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * One node's disk.
 *
 * @param usedBytes by the node's own files: parts, checkpoints and spills
 * @param refusal why the disk has just refused a write
 * @param isOverLimit whether the coordinators' log has grown into the margin of {@code --disk}
 */
public record DiskUsage(
    long usedBytes, long freeBytes, Optional<String> refusal, boolean isOverLimit) {
  /** Stands for a disk without a limit, and can be summed over any cluster. */
  public static final long UNLIMITED_BYTES = 1L << 50;

  public static final DiskUsage UNLIMITED = new DiskUsage(0, UNLIMITED_BYTES, Optional.empty());

  private static final double SMALL = 0.75;
  private static final int RESERVE_DIVISOR = 10;

  public DiskUsage(long usedBytes, long freeBytes, Optional<String> refusal) {
    this(usedBytes, freeBytes, refusal, false);
  }

  /** The most that the node could hold. Queries do not change it, but other programs do. */
  public long capacityBytes() {
    return usedBytes + freeBytes;
  }

  /**
   * Whether it takes copies that nobody waits for. Its last tenth is kept for loads and queries.
   */
  public boolean hasRoomToSpare() {
    return refusal.isEmpty() && freeBytes > capacityBytes() / RESERVE_DIVISOR;
  }

  /** Whether it has refused a write, and little has been freed since. */
  public boolean isFull() {
    return refusal.isPresent() && freeBytes <= capacityBytes() / RESERVE_DIVISOR;
  }

  /** Whether it has well under the usual capacity of those disks. */
  public boolean isSmallAmong(List<DiskUsage> disks) {
    return capacityBytes() < SMALL * median(disks, DiskUsage::capacityBytes);
  }

  /** 0 if there are no disks. */
  public static long median(List<DiskUsage> disks, ToLongFunction<DiskUsage> measure) {
    return disks.stream().mapToLong(measure).sorted().skip(disks.size() / 2).findFirst().orElse(0);
  }
}
