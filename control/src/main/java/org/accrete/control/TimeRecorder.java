package org.accrete.control;

import org.accrete.core.env.Network.Traffic;
import org.accrete.core.env.NodeId;
import org.accrete.core.env.Scheduler;
import org.accrete.core.time.Tally;
import org.accrete.core.time.TimeHistory;
import org.accrete.core.time.TimeMeter;
import org.accrete.core.usage.UsageMeter;

/** Counts this node's frames, and keeps the history of its time. */
final class TimeRecorder {
  private static final int HISTORIES_PER_HEAP = 128;
  private static final int LEAST_READINGS = 256;

  /** Eleven hours of long stages. */
  private static final int MOST_READINGS = 40_000;

  private final NodeId self;
  private final TimeMeter time;
  private final UsageMeter usage;
  private final Scheduler clock;
  private final TimeHistory history;

  TimeRecorder(NodeId self, TimeMeter time, UsageMeter usage, Scheduler clock, long heapBytes) {
    this.self = self;
    this.time = time;
    this.usage = usage;
    this.clock = clock;
    long readings = heapBytes / HISTORIES_PER_HEAP / TimeHistory.READING_BYTES;
    history = new TimeHistory(time, Math.clamp(readings, LEAST_READINGS, MOST_READINGS));
  }

  TimeHistory history() {
    return history;
  }

  void step() {
    history.step(usage.running(), clock.nanos());
  }

  /** Safe for any thread. */
  void sent(NodeId to, Traffic traffic, int bytes) {
    if (!to.equals(self)) {
      time.add(Tally.FRAMES, 1);
      if (traffic == Traffic.RELAYED) {
        time.add(Tally.RELAYED_BYTES, bytes);
      } else if (traffic == Traffic.CHECKPOINTS) {
        time.add(Tally.CHECKPOINT_BYTES, bytes);
      }
    }
  }
}
