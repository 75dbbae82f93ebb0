package org.accrete.runtime.worker;

import java.util.Arrays;
import java.util.List;
import org.accrete.core.plan.Hub;
import org.accrete.runtime.progress.WaveReport;

/** What one worker has done for one stage, over all epochs. */
final class WorkCounters {
  final long[] joinedByPipeline;
  long merged;
  long effort;
  long busyNanos;
  long bytesSent;

  WorkCounters(int pipelines) {
    joinedByPipeline = new long[pipelines];
  }

  long work() {
    return Arrays.stream(joinedByPipeline).sum() + merged;
  }

  WaveReport.NodeUsage usage(long pending, List<Hub> hubs) {
    return new WaveReport.NodeUsage(
        Arrays.stream(joinedByPipeline).boxed().toList(),
        merged,
        work(),
        busyNanos,
        bytesSent,
        pending,
        hubs);
  }
}
