package org.accrete.control;

import java.util.Map;
import org.accrete.control.port.HeartbeatSettings;
import org.accrete.control.state.Catalogue;
import org.accrete.control.state.LoadEntry;
import org.accrete.control.state.RunningStage;
import org.accrete.core.env.Scheduler;
import org.accrete.core.usage.ResourceUsage;
import org.accrete.core.usage.UsageMeter;

/**
 * Tells this node's meter what is running, and says when the leader should hear what loads have
 * cost. What stages have cost travels in their waves.
 */
final class UsageReporter {
  private final UsageMeter meter;
  private final Scheduler clock;
  private final HeartbeatSettings timings;
  private long lookAtNanos = Long.MIN_VALUE;
  private long reportedDiskBytes;

  UsageReporter(UsageMeter meter, Scheduler clock, HeartbeatSettings timings) {
    this.meter = meter;
    this.clock = clock;
    this.timings = timings;
  }

  void follow(Catalogue state) {
    meter.track(
        state.all(RunningStage.class).stream().map(RunningStage::id).toList(),
        state.all(LoadEntry.class).stream()
            .filter(load -> load.phase() != LoadEntry.Phase.COMMITTED)
            .map(LoadEntry::id)
            .toList());
  }

  /** True once a heartbeat at most, and only while loads are writing here. */
  boolean hasNews() {
    if (clock.nanos() < lookAtNanos) {
      return false;
    }
    lookAtNanos = clock.nanos() + timings.heartbeatNanos();
    return diskBytes(meter.usageOfLoads()) != reportedDiskBytes;
  }

  /** For a report that is about to be sent. */
  Map<Long, ResourceUsage> takeUsageOfLoads() {
    Map<Long, ResourceUsage> usage = meter.usageOfLoads();
    reportedDiskBytes = diskBytes(usage);
    return usage;
  }

  private static long diskBytes(Map<Long, ResourceUsage> usage) {
    return usage.values().stream().mapToLong(ResourceUsage::diskBytes).sum();
  }
}
