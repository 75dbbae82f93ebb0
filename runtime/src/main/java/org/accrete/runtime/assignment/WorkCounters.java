package org.accrete.runtime.assignment;

import java.util.Arrays;
import java.util.List;
import org.accrete.core.plan.Hub;
import org.accrete.runtime.progress.WaveReport;

/** What one worker has done for one stage, over all epochs. */
public final class WorkCounters {
  public final long[] joinedByPipeline;
  public long merged;
  public long effort;
  public long busyNanos;
  public long bytesSent;

  public WorkCounters(int pipelines) {
    joinedByPipeline = new long[pipelines];
  }

  public long work() {
    return Arrays.stream(joinedByPipeline).sum() + merged;
  }

  public WaveReport.NodeUsage usage(long pending, List<Hub> hubs) {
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
