package org.accrete.core.usage;

import org.accrete.core.wire.Tag;

/**
 * What one node, or several together, have used.
 *
 * @param networkBytes sent to other nodes, for any purpose
 * @param diskBytes written to any file but the coordinators' log
 * @param cpuNanos of all threads, in the process and in the kernel
 */
public record ResourceUsage(
    @Tag(1) long networkBytes, @Tag(2) long diskBytes, @Tag(3) long cpuNanos) {
  public static final ResourceUsage NONE = new ResourceUsage(0, 0, 0);

  public ResourceUsage plus(ResourceUsage other) {
    return new ResourceUsage(
        networkBytes + other.networkBytes, diskBytes + other.diskBytes, cpuNanos + other.cpuNanos);
  }

  /** No count falls below zero. */
  public ResourceUsage less(ResourceUsage other) {
    return new ResourceUsage(
        Math.max(0, networkBytes - other.networkBytes),
        Math.max(0, diskBytes - other.diskBytes),
        Math.max(0, cpuNanos - other.cpuNanos));
  }

  /** The larger of each count. */
  public ResourceUsage max(ResourceUsage other) {
    return plus(other.less(this));
  }

  public ResourceUsage times(double share) {
    return new ResourceUsage(
        Math.round(share * networkBytes),
        Math.round(share * diskBytes),
        Math.round(share * cpuNanos));
  }

  public double cpuSeconds() {
    return cpuNanos / 1e9;
  }
}
