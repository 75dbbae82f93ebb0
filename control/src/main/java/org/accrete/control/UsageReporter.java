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
  /** An idle node takes minutes to send this much. */
  private static final long BYTES_WORTH_A_REPORT = 256 << 10;

  private final UsageMeter meter;
  private final Scheduler clock;
  private final HeartbeatSettings timings;
  private long lookAtNanos = Long.MIN_VALUE;
  private long reportedBytes;

  UsageReporter(UsageMeter meter, Scheduler clock, HeartbeatSettings timings) {
    this.meter = meter;
    this.clock = clock;
    this.timings = timings;
  }

  void follow(Catalogue state) {
    meter.track(
        state.stagesAndRebuilds().stream().map(RunningStage::id).toList(),
        state.all(LoadEntry.class).stream()
            .filter(LoadEntry::isCounted)
            .map(LoadEntry::id)
            .toList());
  }

  /** True once a heartbeat at most, and only while loads are moving rows here. */
  boolean hasNews() {
    if (clock.nanos() < lookAtNanos) {
      return false;
    }
    lookAtNanos = clock.nanos() + timings.heartbeatNanos();
    return Math.abs(bytes(meter.usageOfLoads()) - reportedBytes) >= BYTES_WORTH_A_REPORT;
  }

  /** For a report that is about to be sent. */
  Map<Long, ResourceUsage> takeUsageOfLoads() {
    Map<Long, ResourceUsage> usage = meter.usageOfLoads();
    reportedBytes = bytes(usage);
    return usage;
  }

  private static long bytes(Map<Long, ResourceUsage> usage) {
    return usage.values().stream().mapToLong(each -> each.networkBytes() + each.diskBytes()).sum();
  }
}
